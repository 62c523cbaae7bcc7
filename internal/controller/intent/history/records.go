package history

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

var (
	tenantIDsFieldNumber     = record.GetFieldNumber(new(storedpb.HistoryEntry), "tenant_ids")
	partsFieldNumber         = record.GetFieldNumber(new(storedpb.HistoryEntry), "parts")
	timeFieldNumber          = record.GetFieldNumber(new(storedpb.HistoryEntry), "unix_milliseconds")
	departureFieldNumber     = record.GetFieldNumber(new(storedpb.HistoryEntry), "departure_version")
	partTenantFieldNumber    = record.GetFieldNumber(new(storedpb.HistoryPart), "tenant_id")
	scopeFieldNumber         = record.GetFieldNumber(new(storedpb.HistoryPart), "scope")
	deletesTenantFieldNumber = record.GetFieldNumber(new(storedpb.HistoryPart), "deletes_tenant")
)

// A Record is one encoded entry.
type Record struct {
	Version uint64
	format  uint32
	Data    []byte
	// StoredSize is the number of bytes that were read from disk for the record.
	StoredSize int
}

// HasTenant reads only the list of tenant ids, with which both formats start.
func (r Record) HasTenant(tenantID uint64) bool {
	reader := record.FieldReader{Data: r.Data}
	if r.format == format1 {
		return slices.Contains(reader.ReadNumbers(make([]uint64, 0, 8)), tenantID)
	}
	if reader.ReadNumber() != protowire.EncodeTag(tenantIDsFieldNumber, protowire.BytesType) {
		return false
	}
	size := reader.ReadLength()
	reader.Data = reader.Data[:size]
	for len(reader.Data) > 0 {
		if reader.ReadNumber() == tenantID {
			return true
		}
	}
	return false
}

// getOnlyTenantID returns the tenant of a record of the window that equals its own archived fragment, as most do: it has
// one part, which does not delete its tenant. It returns 0 for any other record.
func (r Record) getOnlyTenantID() uint64 {
	if r.format != format2 {
		return 0
	}
	part, partCount := record.FindField(r.Data, partsFieldNumber)
	if _, deletionCount := record.FindField(part, deletesTenantFieldNumber); partCount != 1 || deletionCount != 0 {
		return 0
	}
	return record.FindNumber(r.Data, tenantIDsFieldNumber)
}

// DecodeRecord returns a partial entry without parts for a malformed record, so that its version awaits every host.
func (h *History) DecodeRecord(record Record) *storedpb.HistoryEntry {
	if record.format == format1 {
		return h.decodeFormat1Entry(record.Data)
	}
	entry := new(storedpb.HistoryEntry)
	if entry.UnmarshalVT(record.Data) != nil {
		return &storedpb.HistoryEntry{IsPartial: true}
	}
	return entry
}

// SelectScopeFields returns a record that lacks the summaries, unless it has format 1. If TenantID is not 0, the parts of
// other tenants may be missing too.
func (r Record) SelectScopeFields(tenantID uint64) Record {
	if r.format == format2 {
		r.Data = appendScopeFields(make([]byte, 0, 64), r.Data, tenantID)
	}
	return r
}

// MayHaveOperation returns false only if the record neither has nor omits a summary of OperationType.
func (r Record) MayHaveOperation(operationType string) bool {
	return r.format == format1 || len(r.Data) > MaxSummaryCount || bytes.Contains(r.Data, []byte(operationType))
}

// appendScopeFields appends the fields of an entry of format 2 that have its time and its scope. tenantID 0 selects all parts.
// A malformed rest is kept, so that decoding fails.
func appendScopeFields(buffer, entry []byte, tenantID uint64) []byte {
	for len(entry) > 0 {
		number, wireType, size := protowire.ConsumeField(entry)
		switch {
		case size < 0:
			return append(buffer, entry...)
		case number == partsFieldNumber && wireType == protowire.BytesType:
			part, _ := record.FindField(entry[:size], number)
			part = truncateAfterField(part, scopeFieldNumber)
			if tenantID == 0 || record.FindNumber(part, partTenantFieldNumber) == tenantID {
				buffer = protowire.AppendBytes(protowire.AppendTag(buffer, number, wireType), part)
			}
		case number == partsFieldNumber || number == timeFieldNumber || number >= departureFieldNumber:
			buffer = append(buffer, entry[:size]...)
		}
		entry = entry[size:]
	}
	return buffer
}

// AppendScopeEntry appends the entry of a record of format 2 without its names and summaries.
func (r Record) AppendScopeEntry(buffer []byte) []byte {
	for entry := r.Data; len(entry) > 0; {
		number, wireType, size := protowire.ConsumeField(entry)
		switch {
		case size < 0:
			return append(buffer, entry...)
		case number == partsFieldNumber:
			part, _ := record.FindField(entry[:size], number)
			part = truncateAfterField(part, scopeFieldNumber)
			tenantID, scope := truncateAfterField(part, partTenantFieldNumber), part[len(truncateAfterField(part, scopeFieldNumber-1)):]
			buffer = protowire.AppendVarint(protowire.AppendTag(buffer, number, wireType), uint64(len(tenantID)+len(scope)))
			buffer = append(append(buffer, tenantID...), scope...)
		case number <= timeFieldNumber || number >= departureFieldNumber:
			buffer = append(buffer, entry[:size]...)
		}
		entry = entry[size:]
	}
	return buffer
}

// truncateAfterField requires that the fields of message are in the order of their numbers.
func truncateAfterField(message []byte, lastNumber protowire.Number) []byte {
	for end := 0; end < len(message); {
		number, _, size := protowire.ConsumeField(message[end:])
		if size < 0 {
			break
		}
		if number > lastNumber {
			return message[:end]
		}
		end += size
	}
	return message
}
