package intent

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// A search has no index. It reads the stored records in steps, between which the applier may run (journal/search.md).
const (
	// searchStepSize is the number of records in one step, which takes about 0.1 ms.
	searchStepSize = 1500
	// searchCostPerTenant is the number of records that take as long as the cache misses on a tenant's tables.
	searchCostPerTenant = 8
	// searchCostPerSharedRecord is the same for encoding a record of a shared table.
	searchCostPerSharedRecord      = 5
	workPerSearchedRecord     Work = 60
	maxSearchQueryLength           = syntax.MaxNameLength + 1 + syntax.MaxLabelValueLength
)

// A Search finds every matching resource that exists from its first step to its last.
type Search struct {
	actor    Actor
	query    searchQuery
	limit    int
	tenantID uint64 // Of the only tenant to search, or 0.
	// The search reads the tenants whose name's hash modulo shardCount is shardIndex. Shard 0 also reads the provider's records.
	shardIndex, shardCount uint64

	exactItems, partialItems []apitypes.SearchItem // Each has at most limit+1 elements.

	// The next step starts at this record. The provider's records precede those of all tenants, and have the empty tenantName.
	tenantName string
	kindIndex  int
	recordName string

	budget   int // What remains of the current step.
	buffers  record.MessageBuffers
	encoding []byte
	// Work is an estimate for all steps.
	Work Work
}

// A searchableKind is a recordKind of any record type.
type searchableKind interface {
	// searchRecords continues search in the table of tenant, or of the provider if tenant is nil.
	searchRecords(s *State, tenant *tenantIndex, search *Search)
}

// NewSearch authorizes a search for at most limit resources. tenantName is optional, and a tenant token always gets its own.
func (s *State) NewSearch(actor Actor, text, tenantName string, limit int) (*Search, error) {
	if text = strings.TrimSpace(text); text == "" || len(text) > maxSearchQueryLength {
		return nil, syntax.NewError(CodeInvalid, "query", "query has %d bytes, expected 1 to %d", len(text), maxSearchQueryLength)
	}
	search := &Search{actor: actor, query: parseSearchQuery(text), limit: limit, shardCount: 1}
	if tenantName = cmp.Or(tenantName, actor.TenantName); tenantName != "" {
		tenant, err := s.resolveTenant(actor, tenantName)
		if err != nil {
			return nil, err
		}
		search.tenantID, search.tenantName, search.Work = tenant.ID, tenant.Name, Work(s.CountResources(tenant.Name))*workPerSearchedRecord
		return search, nil
	}
	if err := checkProviderRead(actor); err != nil {
		return nil, err
	}
	for _, count := range s.recordCounts {
		search.Work += Work(count) * workPerSearchedRecord
	}
	return search, nil
}

// SplitIntoShards returns at most shardCount searches that may run concurrently, and replace s before its first step.
func (s *Search) SplitIntoShards(shardCount uint64) (shards []*Search) {
	if s.tenantID != 0 {
		return []*Search{s}
	}
	for index := range shardCount {
		shards = append(shards, &Search{actor: s.actor, query: s.query, limit: s.limit, shardIndex: index, shardCount: shardCount})
	}
	return shards
}

// ContinueSearch takes one step, and reports whether another must follow.
func (s *State) ContinueSearch(search *Search) (hasMore bool) {
	search.budget = searchStepSize
	if search.tenantID != 0 {
		tenant := s.tenantsByID[search.tenantID]
		return tenant != nil && !search.searchOwner(s, tenant) && !search.isFull()
	}
	if hasMore = search.shardIndex == 0 && search.tenantName == "" && !search.searchOwner(s, nil); !hasMore {
		s.tenantsByName.Ordered.Ascend(search.tenantName, func(name string, tenant *tenantIndex) bool {
			if xxh3.HashString(name)%search.shardCount != search.shardIndex {
				return true
			}
			if name != search.tenantName {
				search.tenantName, search.kindIndex, search.recordName = name, 0, ""
			}
			search.budget -= searchCostPerTenant
			hasMore = !search.searchOwner(s, tenant)
			return !hasMore
		})
	}
	return hasMore && !search.isFull()
}

// isFull reports whether no further match can change the results.
func (s *Search) isFull() bool { return len(s.exactItems) > s.limit }

// searchOwner returns false if the step ends before the last record of tenant, which is nil for the provider.
func (s *Search) searchOwner(state *State, tenant *tenantIndex) (isComplete bool) {
	for ; s.kindIndex < len(recordKinds); s.kindIndex++ {
		if recordKinds[s.kindIndex].(searchableKind).searchRecords(state, tenant, s); s.recordName != "" {
			return false
		}
	}
	return true
}

// visitRecord returns false, and leaves the record to the next step, if the budget is spent.
func (s *Search) visitRecord(kindName, tenantName string, name, message []byte, subjects []string) bool {
	if s.budget--; s.budget < 0 {
		s.recordName = string(name)
		return false
	}
	match, items := s.query.matchRecord(name, message, subjects), &s.partialItems
	if match.isExact {
		items = &s.exactItems
	}
	if match.subject != "" && len(*items) <= s.limit {
		*items = append(*items, apitypes.SearchItem{Kind: kindName, Tenant: tenantName, Name: string(name), Match: match.subject})
	}
	return true
}

func (k *recordKind[R]) searchRecords(s *State, tenant *tenantIndex, search *Search) {
	first := search.recordName
	search.recordName = ""
	switch kind := kindDescriptor(k); {
	case kind == tokenKind && search.actor.Role != apitypes.RoleAdministrator:
	case tenant == nil && k.getSharedNameTable != nil:
		subjects := searchedFields[k.name]
		k.getSharedNameTable(s.shared).Ascend(first, func(name string, stored *R) bool {
			search.budget -= searchCostPerSharedRecord
			if k.identify(s, stored).tenantID != 0 && search.budget > 0 { // Its tenant's table has it too.
				return true
			}
			search.encoding = k.appendValue(search.encoding[:0], stored, &search.buffers)
			return search.visitRecord(k.name, "", []byte(name), search.encoding, subjects)
		})
	case tenant == nil:
	case kind == tenantKind:
		search.visitRecord(k.name, tenant.Name, []byte(tenant.Name), nil, nil)
	case kind == networkKind:
		tenant.networks.Ascend(first, func(name string, _ *networkIndex) bool {
			return search.visitRecord(k.name, tenant.Name, []byte(name), nil, nil)
		})
	case k.getTenantTable != nil && k.getTenantTable(tenant).Len() > 0:
		subjects := searchedFields[k.name]
		k.getTenantTable(tenant).AscendEncoded(first, func(name, message []byte) bool {
			return search.visitRecord(k.name, tenant.Name, name, message, subjects)
		})
	}
}

// MergeSearchResults returns what the shards of one search have found. The order does not depend on their number.
func MergeSearchResults(shards []*Search) apitypes.SearchResults {
	var exactItems, partialItems []apitypes.SearchItem
	for _, shard := range shards {
		exactItems, partialItems = append(exactItems, shard.exactItems...), append(partialItems, shard.partialItems...)
	}
	compareTenants := func(a, b apitypes.SearchItem) int { return strings.Compare(a.Tenant, b.Tenant) }
	slices.SortStableFunc(exactItems, compareTenants)
	slices.SortStableFunc(partialItems, compareTenants)
	items, limit := slices.Concat(exactItems, partialItems), shards[0].limit
	return apitypes.SearchResults{Items: append([]apitypes.SearchItem{}, items[:min(len(items), limit)]...), Truncated: len(items) > limit}
}
