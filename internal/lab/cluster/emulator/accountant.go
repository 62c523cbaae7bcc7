package emulator

import (
	"time"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// An accountant gives the controller the most work that real switches could: new usage in every report. An emulated table has no index
// of local ports, so each segment stands for one, with the host's id. Its bytes are the microseconds since the switch started.
type accountant struct{ startTime time.Time }

// ReportUsage implements protocol.Accountant.
func (a accountant) ReportUsage(table *flowtable.Table, _ uint64) *protocol.UsageReport {
	byteCount := uint64(time.Since(a.startTime).Microseconds())
	report := &protocol.UsageReport{Id: byteCount}
	for segment := range table.Segments() {
		if tenantID := table.GetTenantID(segment.NetworkID()); tenantID != 0 {
			report.Records = append(report.Records, &protocol.UsageRecord{
				TenantId: tenantID, PortId: table.HostID(), CounterId: uint64(a.startTime.UnixNano()) + segment.NetworkID(),
				InternalSentBytes: byteCount, OutsideSentBytes: byteCount / 4, OutsideReceivedBytes: byteCount / 8,
			})
		}
	}
	return report
}

// ReportPort implements protocol.Accountant.
func (accountant) ReportPort(*flowtable.Table, uint64) (*protocol.PortReport, error) {
	return &protocol.PortReport{IsBound: true, HasDevice: true, HasGuest: true}, nil
}

// ReportRuleHits implements protocol.Accountant. The ids need not be those of rules.
func (accountant) ReportRuleHits(networkID uint64) *protocol.RuleHitReport {
	const ruleCount = 20
	report := new(protocol.RuleHitReport)
	for index := range uint64(ruleCount) {
		report.Rules = append(report.Rules, &protocol.RuleHits{RuleId: networkID + index, PacketCount: 1, ByteCount: 60})
	}
	return report
}
