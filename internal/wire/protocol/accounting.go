package protocol

import (
	"errors"

	"norvale.example/fabric/internal/wire/flowtable"
)

// MaxUsageRecordCount bounds a UsageReport. The remaining records follow in the next one.
const MaxUsageRecordCount = 10_000

// An Accountant has a switch's counts by port and by rule.
type Accountant interface {
	// ReportUsage takes the subject_id of its request.
	ReportUsage(table *flowtable.Table, acknowledgedID uint64) *UsageReport
	ReportPort(table *flowtable.Table, portID uint64) (*PortReport, error)
	ReportRuleHits(networkID uint64) *RuleHitReport
}

// AnswerAccountingRequest returns the body of the response to a request of the kind USAGE, PORT or RULE_HITS. accountant may be nil.
func AnswerAccountingRequest(table *flowtable.Table, request *DiagnosticRequest, accountant Accountant) ([]byte, error) {
	switch {
	case accountant == nil:
		return nil, errors.New("the switch has no data path")
	case request.Kind == DiagnosticKind_DIAGNOSTIC_KIND_USAGE:
		return accountant.ReportUsage(table, request.SubjectId).MarshalVT()
	case request.Kind == DiagnosticKind_DIAGNOSTIC_KIND_RULE_HITS:
		return accountant.ReportRuleHits(request.SubjectId).MarshalVT()
	}
	report, err := accountant.ReportPort(table, request.SubjectId)
	if err != nil {
		return nil, err
	}
	return report.MarshalVT()
}
