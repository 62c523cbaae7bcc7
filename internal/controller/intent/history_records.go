package intent

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/internal/controller/intent/storedpb"
)

var (
	tenantIDsFieldNumber     = getFieldNumber(new(storedpb.HistoryEntry), "tenant_ids")
	partsFieldNumber         = getFieldNumber(new(storedpb.HistoryEntry), "parts")
	departureFieldNumber     = getFieldNumber(new(storedpb.HistoryEntry), "departure_version")
	partTenantFieldNumber    = getFieldNumber(new(storedpb.HistoryPart), "tenant_id")
	scopeFieldNumber         = getFieldNumber(new(storedpb.HistoryPart), "scope")
	deletesTenantFieldNumber = getFieldNumber(new(storedpb.HistoryPart), "deletes_tenant")
)

// A historyRecord is one encoded entry.
type historyRecord struct {
	version uint64
	format  uint32
	data    []byte
}

// hasTenant reads only the list of tenant ids, with which both formats start.
func (r historyRecord) hasTenant(tenantID uint64) bool {
	reader := fieldReader{data: r.data}
	if r.format == historyFormat1 {
		return slices.Contains(reader.readNumbers(make([]uint64, 0, 8)), tenantID)
	}
	if reader.readNumber() != protowire.EncodeTag(tenantIDsFieldNumber, protowire.BytesType) {
		return false
	}
	size := reader.readLength()
	reader.data = reader.data[:size]
	for len(reader.data) > 0 {
		if reader.readNumber() == tenantID {
			return true
		}
	}
	return false
}

// getOnlyTenantID returns the tenant of a record of the window that equals its own archived fragment, as most do: it has
// one part, which does not delete its tenant. It returns 0 for any other record.
func (r historyRecord) getOnlyTenantID() uint64 {
	if r.format != historyFormat2 {
		return 0
	}
	part, partCount := findField(r.data, partsFieldNumber)
	if _, deletionCount := findField(part, deletesTenantFieldNumber); partCount != 1 || deletionCount != 0 {
		return 0
	}
	return findNumber(r.data, tenantIDsFieldNumber)
}

// findField returns the encoding of the last value of a field, and how often the field occurs, or -1 if message is malformed.
func findField(message []byte, fieldNumber protowire.Number) (value []byte, count int) {
	for len(message) > 0 {
		number, wireType, size := protowire.ConsumeField(message)
		if size < 0 {
			return nil, -1
		}
		if number == fieldNumber {
			count++
			_, _, tagSize := protowire.ConsumeTag(message)
			value = message[tagSize:size]
			if wireType == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
		}
		message = message[size:]
	}
	return value, count
}

// decodeRecord returns a partial entry without parts for a malformed record, so that its version awaits every host.
func (h *history) decodeRecord(record historyRecord) *storedpb.HistoryEntry {
	if record.format == historyFormat1 {
		return h.decodeFormat1Entry(record.data)
	}
	entry := new(storedpb.HistoryEntry)
	if entry.UnmarshalVT(record.data) != nil {
		return &storedpb.HistoryEntry{IsPartial: true}
	}
	return entry
}

// appendScopeFields appends the fields of an entry of format 2 that determine its requirements. tenantID 0 selects all parts.
// A malformed rest is kept, so that decoding fails.
func appendScopeFields(buffer, entry []byte, tenantID uint64) []byte {
	for len(entry) > 0 {
		number, wireType, size := protowire.ConsumeField(entry)
		switch {
		case size < 0:
			return append(buffer, entry...)
		case number == partsFieldNumber && wireType == protowire.BytesType:
			part, _ := findField(entry[:size], number)
			part = truncateAfterField(part, scopeFieldNumber)
			if tenantID == 0 || findNumber(part, partTenantFieldNumber) == tenantID {
				buffer = protowire.AppendBytes(protowire.AppendTag(buffer, number, wireType), part)
			}
		case number == partsFieldNumber || number >= departureFieldNumber:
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

// findNumber returns the first varint in the last value of a field, or 0.
func findNumber(message []byte, fieldNumber protowire.Number) uint64 {
	value, _ := findField(message, fieldNumber)
	number, _ := protowire.ConsumeVarint(value)
	return number
}
