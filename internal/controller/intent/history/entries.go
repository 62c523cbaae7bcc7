package history

import (
	"time"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// MaxSummaryCount bounds the operations that a history entry stores for each tenant, and that a reply lists.
const MaxSummaryCount = 1000

// A Summary describes one operation to one tenant.
type Summary struct {
	OperationType    string
	TenantID         uint64
	TenantName, Name string
	Origin           storedpb.Origin
}

// An Entry describes a version independently of the format that stores it.
type Entry struct {
	Version        uint64
	Time           time.Time
	Actor          record.Actor
	OperationCount int
	Summaries      []Summary
	NetworkIDs     []uint64 // The affected networks.

	// Format 1 does not store the following.
	Scopes                  []TenantScope
	DepartureVersion        uint64
	HasPeeringRequestScopes bool
}

// A TenantScope holds the networks of one tenant that a version awaits.
type TenantScope struct {
	TenantID uint64
	Scope    *storedpb.Scope
}

// toMessage completes a builder that has the summaries of e.
func (e *Entry) toMessage(builder *EntryBuilder) *storedpb.HistoryEntry {
	message := &builder.entry
	message.UnixMilliseconds, message.DepartureVersion = e.Time.UnixMilli(), e.DepartureVersion
	message.ActorName, message.ActorRole, message.ActorTenantId = e.Actor.Name, e.Actor.Role, e.Actor.TenantID
	message.OperationCount, message.HasPeeringRequestScopes = uint32(e.OperationCount), e.HasPeeringRequestScopes
	for _, scope := range e.Scopes {
		builder.GetPart(scope.TenantID).Scope = scope.Scope
	}
	return message
}

// AppendEncoding appends the storedpb.HistoryEntry of e to data. builder must have the summaries of e.
func (e *Entry) AppendEncoding(data []byte, builder *EntryBuilder) []byte {
	return record.AppendMessage(data, e.toMessage(builder))
}

// GetMessage returns the entry that b has built so far.
func (b *EntryBuilder) GetMessage() *storedpb.HistoryEntry { return &b.entry }

// AddRecordChange appends an empty change to a part of b, and returns it.
func (b *EntryBuilder) AddRecordChange(part *storedpb.HistoryPart) *storedpb.RecordChange {
	return b.changes.appendItem(&part.Changes)
}

// NewEntryBuilder returns a builder that has summaries.
func NewEntryBuilder(summaries []Summary) *EntryBuilder {
	builder := new(EntryBuilder)
	builder.AddSummaries(summaries)
	return builder
}

// AddSummaries takes those of all operations of a transaction, in order.
func (b *EntryBuilder) AddSummaries(summaries []Summary) {
	for index, summary := range summaries {
		part := b.GetPart(summary.TenantID)
		part.TenantName = summary.TenantName
		part.DeletesTenant = part.DeletesTenant || summary.OperationType == apitypes.OperationTenantDelete
		if len(part.Summaries) == MaxSummaryCount {
			part.OmittedCount++
			continue
		}
		stored := b.summaries.appendItem(&part.Summaries)
		stored.Index, stored.Type, stored.Name, stored.Origin = uint32(index), summary.OperationType, summary.Name, summary.Origin
	}
}

// An EntryBuilder adds one part for each tenant to an entry.
type EntryBuilder struct {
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

// GetPart adds the tenant's part on first use.
func (b *EntryBuilder) GetPart(tenantID uint64) *storedpb.HistoryPart {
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
		collection.SetMapValue(&b.laterParts, tenantID, part)
	}
	if tenantID != 0 {
		b.entry.TenantIds = append(b.entry.TenantIds, tenantID)
	}
	return part
}

// FindPart returns nil if entry is nil or has no part for the tenant.
func FindPart(entry *storedpb.HistoryEntry, tenantID uint64) *storedpb.HistoryPart {
	for _, part := range entry.GetParts() {
		if part.TenantId == tenantID {
			return part
		}
	}
	return nil
}

// GetWholeScope returns the union of the scopes of a version, or nil if entry is nil or does not determine it.
func GetWholeScope(entry *storedpb.HistoryEntry) *storedpb.Scope {
	if entry == nil || entry.IsPartial {
		return entry.GetWholeScope()
	}
	scope := &storedpb.Scope{}
	for _, part := range entry.Parts {
		scope.NetworkIds = append(scope.NetworkIds, part.Scope.GetNetworkIds()...)
		scope.EarlierVersions = append(scope.EarlierVersions, part.Scope.GetEarlierVersions()...)
	}
	return scope
}
