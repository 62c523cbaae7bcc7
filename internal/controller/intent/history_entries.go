package intent

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// maxSummaryCount bounds the operations that a history entry stores for each tenant, and that a reply lists.
const maxSummaryCount = 1000

// Field numbers of storedpb.HistoryEntry, and of HistoryPart.deletes_tenant.
const tenantIDsFieldNumber, partsFieldNumber, deletesTenantFieldNumber = 1, 2, 6

type operationSummary struct {
	operationType    string
	tenantID         uint64
	tenantName, name string
	origin           storedpb.Origin
}

// A historyEntry describes a version independently of the format that stores it.
type historyEntry struct {
	version        uint64
	time           time.Time
	actor          Actor
	operationCount int
	summaries      []operationSummary
	networkIDs     []uint64 // The affected networks.

	// Format 1 does not store the following.
	scopes           []tenantScope
	departureVersion uint64
}

type tenantScope struct {
	tenantID uint64
	scope    *storedpb.Scope
}

// toMessage completes a builder that has the summaries of e.
func (e *historyEntry) toMessage(builder *entryBuilder) *storedpb.HistoryEntry {
	message := &builder.entry
	message.UnixMilliseconds, message.DepartureVersion = e.time.UnixMilli(), e.departureVersion
	message.ActorName, message.ActorRole, message.ActorTenantId = e.actor.Name, e.actor.Role, e.actor.TenantID
	message.OperationCount = uint32(e.operationCount)
	for _, scope := range e.scopes {
		builder.getPart(scope.tenantID).Scope = scope.scope
	}
	return message
}

func newEntryBuilder(summaries []operationSummary) *entryBuilder {
	builder := new(entryBuilder)
	builder.addSummaries(summaries)
	return builder
}

func (b *entryBuilder) addSummaries(summaries []operationSummary) {
	for index, summary := range summaries {
		part := b.getPart(summary.tenantID)
		part.TenantName = summary.tenantName
		part.DeletesTenant = part.DeletesTenant || summary.operationType == client.OperationTenantDelete
		if len(part.Summaries) == maxSummaryCount {
			part.OmittedCount++
			continue
		}
		stored := b.summaries.appendItem(&part.Summaries)
		stored.Index, stored.Type, stored.Name, stored.Origin = uint32(index), summary.operationType, summary.name, summary.origin
	}
}

// An entryBuilder adds one part for each tenant to an entry.
type entryBuilder struct {
	entry      storedpb.HistoryEntry
	laterParts map[uint64]*storedpb.HistoryPart // All but the first part, by tenant id. Most entries need no map.

	parts     firstItem[storedpb.HistoryPart]
	summaries firstItem[storedpb.OperationSummary]
	changes   firstItem[storedpb.RecordChange]
	tenantIDs [1]uint64
}

// A firstItem is the storage of one item and of a list of it. Most entries need no more.
type firstItem[T any] struct {
	item T
	list [1]*T
}

// appendItem appends a zero item to *list and returns it.
func (f *firstItem[T]) appendItem(list *[]*T) *T {
	if f.list[0] == nil && len(*list) == 0 {
		f.list[0], *list = &f.item, f.list[:]
		return &f.item
	}
	*list = append(*list, new(T))
	return (*list)[len(*list)-1]
}

func (b *entryBuilder) getPart(tenantID uint64) *storedpb.HistoryPart {
	if len(b.entry.Parts) > 0 && b.entry.Parts[0].TenantId == tenantID {
		return b.entry.Parts[0]
	}
	if part := b.laterParts[tenantID]; part != nil {
		return part
	}
	part := b.parts.appendItem(&b.entry.Parts)
	part.TenantId = tenantID
	if len(b.entry.Parts) == 1 {
		b.entry.TenantIds = b.tenantIDs[:0]
	} else {
		setMapValue(&b.laterParts, tenantID, part)
	}
	if tenantID != 0 {
		b.entry.TenantIds = append(b.entry.TenantIds, tenantID)
	}
	return part
}

// findPart returns nil if entry is nil or has no part for the tenant.
func findPart(entry *storedpb.HistoryEntry, tenantID uint64) *storedpb.HistoryPart {
	for _, part := range entry.GetParts() {
		if part.TenantId == tenantID {
			return part
		}
	}
	return nil
}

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
	tenantIDs, _ := findField(r.data, tenantIDsFieldNumber)
	tenantID, _ := protowire.ConsumeVarint(tenantIDs)
	return tenantID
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
