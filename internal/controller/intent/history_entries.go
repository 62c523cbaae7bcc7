package intent

import (
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// maxSummaryCount bounds the operations that a history entry stores for each tenant, and that a reply lists.
const maxSummaryCount = 1000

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
	scopes                  []tenantScope
	departureVersion        uint64
	hasPeeringRequestScopes bool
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
	message.OperationCount, message.HasPeeringRequestScopes = uint32(e.operationCount), e.hasPeeringRequestScopes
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
		collection.SetMapValue(&b.laterParts, tenantID, part)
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
