package emulator

import (
	"time"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// An accountant gives the controller the most work that real switches could: every port has new usage in every report. Its bytes are
// the microseconds since the switch started.
type accountant struct{ startTime time.Time }

// ReportUsage implements protocol.Accountant.
func (a accountant) ReportUsage(table *flowtable.Table, _ uint64) *protocol.UsageReport {
	byteCount := uint64(time.Since(a.startTime).Microseconds())
	report := &protocol.UsageReport{Id: byteCount}
	for _, portID := range table.ListChangedLocalPorts(nil) {
		endpoint, _ := table.GetLocalEndpoint(portID)
		report.Records = append(report.Records, &protocol.UsageRecord{
			TenantId: table.GetTenantID(endpoint.NetworkID), PortId: portID, CounterId: uint64(a.startTime.UnixNano()),
			InternalSentBytes: byteCount, OutsideSentBytes: byteCount / 4, OutsideReceivedBytes: byteCount / 8,
		})
	}
	return report
}

// ReportPort implements protocol.Accountant.
func (accountant) ReportPort(table *flowtable.Table, portID uint64) (*protocol.PortReport, error) {
	_, isBound := table.GetLocalEndpoint(portID)
	return &protocol.PortReport{IsBound: isBound, HasDevice: isBound, HasGuest: isBound}, nil
}

// ReportRuleHits implements protocol.Accountant.
func (accountant) ReportRuleHits(uint64) *protocol.RuleHitReport { return new(protocol.RuleHitReport) }
