package accounting

import (
	"math"
	"math/rand/v2"
	"slices"

	"norvale.example/fabric/internal/wire/protocol"
)

// The indexes of usageValues.bytes.
const (
	internalSent = iota
	outsideSent
	outsideReceived
	usageKindCount
)

// usageValues is the stored part of a record.
type usageValues struct {
	tenantID, portID, counterID uint64
	bytes                       [usageKindCount]uint64
}

func (v *usageValues) getTotal() uint64 {
	return v.bytes[internalSent] + v.bytes[outsideSent] + v.bytes[outsideReceived]
}

func (v *usageValues) toMessage() *protocol.UsageRecord {
	return &protocol.UsageRecord{
		TenantId: v.tenantID, PortId: v.portID, CounterId: v.counterID,
		InternalSentBytes: v.bytes[internalSent], OutsideSentBytes: v.bytes[outsideSent], OutsideReceivedBytes: v.bytes[outsideReceived],
	}
}

type usageRecord struct {
	usageValues
	// slotIndex is the record's index in the live file, or noSlot.
	slotIndex int
	// reportedTotal is getTotal at the last report that had the record, or 0 if that report may be lost.
	reportedTotal uint64
	isChanged     bool
}

// usageState is the part of a Ledger that outlives the process.
type usageState struct {
	records []*usageRecord
	// continuable has, by port id, the records that can still grow although their port has not used them in this process.
	continuable map[uint64]*usageRecord
	// changed lists the records that the current commit has increased.
	changed         []*usageRecord
	live            *liveFile
	lastReportID    uint64
	needsCheckpoint bool
}

func newRandomID() uint64 { return 1 + rand.Uint64N(math.MaxUint64) }

func (l *Ledger) addUsage(port *portCounts, tenantID, portID uint64, kind int, byteCount uint64) {
	if byteCount == 0 {
		return
	}
	if port.usage == nil {
		port.usage = l.openRecord(tenantID, portID)
	}
	port.usage.bytes[kind] += byteCount
	if !port.usage.isChanged {
		port.usage.isChanged, l.changed = true, append(l.changed, port.usage)
	}
}

func (l *Ledger) openRecord(tenantID, portID uint64) *usageRecord {
	record := l.continuable[portID]
	delete(l.continuable, portID)
	if record == nil {
		record = &usageRecord{usageValues: usageValues{tenantID: tenantID, portID: portID, counterID: newRandomID()}, slotIndex: l.live.allocateSlot()}
		l.records = append(l.records, record)
	}
	return record
}

func (l *Ledger) storeChangedRecords() {
	if len(l.changed) == 0 {
		return
	}
	l.live.storeRecords(l.changed)
	for _, record := range l.changed {
		record.isChanged = false
	}
	l.changed, l.needsCheckpoint = l.changed[:0], true
}

// ReportUsage returns the records that changed since the report with acknowledgedID. If that is not the last one, it returns all.
// isLocal reports whether a port is in the switch's table.
func (l *Ledger) ReportUsage(acknowledgedID uint64, isLocal func(portID uint64) bool) *protocol.UsageReport {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isAcknowledged := acknowledgedID != 0 && acknowledgedID == l.lastReportID
	l.lastReportID = newRandomID()
	report := &protocol.UsageReport{Id: l.lastReportID}
	l.records = slices.DeleteFunc(l.records, func(record *usageRecord) bool {
		if !isAcknowledged {
			record.reportedTotal = 0
		}
		if record.getTotal() != record.reportedTotal {
			if len(report.Records) < protocol.MaxUsageRecordCount {
				record.reportedTotal, report.Records = record.getTotal(), append(report.Records, record.toMessage())
			}
			return false
		}
		return l.releaseIfFinal(record, isLocal)
	})
	return report
}

// releaseIfFinal requires that the controller has the current value of record.
func (l *Ledger) releaseIfFinal(record *usageRecord, isLocal func(portID uint64) bool) (isFinal bool) {
	if port := l.ports[record.portID]; port != nil && port.usage == record {
		return false
	}
	if l.continuable[record.portID] == record {
		if isLocal(record.portID) {
			return false
		}
		delete(l.continuable, record.portID)
	}
	l.live.freeSlot(record.slotIndex)
	l.needsCheckpoint = true
	return true
}
