package intent

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// maxHistoryScanCost bounds the time of one HistoryScan to about a millisecond.
// Skipping a record costs 1, and so does decoding bytesPerScanCost bytes. Allocating a part costs scanCostPerPart.
const (
	maxHistoryScanCost = 50_000
	bytesPerScanCost   = 3
	scanCostPerPart    = 15
	// These are added for a record from disk.
	scanCostPerStoredRecord = 100
	storedBytesPerScanCost  = 16
	workPerScanCost         = Work(time.Millisecond / maxHistoryScanCost)
)

// A HistoryQuery selects history entries.
type HistoryQuery struct {
	// After ascends from After+1, and fails with CodeGone if a selected entry has expired. 0 starts after the last
	// expired one.
	After  uint64
	Before uint64 // If nonzero, descend from Before-1 through all that is retained, and ignore After.
	// Tenant is optional, and a tenant token always gets its own. With a nonzero After, it also selects every former
	// tenant that had the name after that version, so that a watch shows the deletion.
	Tenant string
	Limit  int // Optional.
	// Work, if not nil, increases by the work of the scan.
	Work *Work
	// NoticeWork, if not nil, increases by the part of Work for the entries that only notify the tenant of others' peering requests.
	NoticeWork *Work
}

// addNoticeWork takes the selected tenant's part of an entry, or nil.
func (q HistoryQuery) addNoticeWork(part *storedpb.HistoryPart, scanCost int) {
	if q.NoticeWork != nil && part != nil && history.IsRequestNotice(part) {
		*q.NoticeWork += Work(scanCost) * workPerScanCost
	}
}

// A historyFilter selects parts of entries. The zero value selects all.
type historyFilter struct {
	tenantID uint64 // 0 if no tenant has the name now.
	name     []byte // If not nil, former tenants with this name are selected too.
}

func (f historyFilter) selectsAll() bool { return f.tenantID == 0 && f.name == nil }

// mayMatch returns false only if the record has no selected part.
func (f historyFilter) mayMatch(record history.Record) bool {
	return f.selectsAll() || record.HasTenant(f.tenantID) || (f.name != nil && bytes.Contains(record.Data, f.name))
}

func (f historyFilter) matches(part *storedpb.HistoryPart) bool {
	if part.TenantId == 0 {
		return f.selectsAll()
	}
	return f.selectsAll() || part.TenantId == f.tenantID || (f.name != nil && part.TenantName == string(f.name))
}

// A HistoryScan is one step of a query. It does not refer to its State, so it needs no lock.
type HistoryScan struct {
	actor                   Actor
	query                   HistoryQuery
	filter                  historyFilter
	memory                  history.History
	version, visibleVersion uint64
	createdVersion          uint64 // Of the selected tenant, or 0.
	formerTenantVersion     uint64 // See findFormerTenantVersion.
	startError              *Error // Set if query.After does not exist.
}

// NewHistoryScan authorizes query and captures what it reads from memory.
func (s *State) NewHistoryScan(actor Actor, query HistoryQuery) (*HistoryScan, error) {
	filter, rejection := s.resolveHistoryFilter(actor, query)
	if rejection != nil {
		return nil, rejection
	}
	after := min(query.After, s.Version())
	scan := &HistoryScan{
		actor: actor, query: query, filter: filter, version: s.Version(), visibleVersion: s.GetVisibleVersion(actor),
		startError: s.checkVersionExists(after),
	}
	if tenant := s.GetTenantByID(filter.tenantID); tenant != nil {
		scan.memory, scan.createdVersion = s.history.CopyForTenant(tenant.ID), tenant.CreatedVersion
		if filter.name != nil {
			scan.formerTenantVersion = s.findFormerTenantVersion(filter, after)
		}
	} else {
		scan.memory = s.history.CopyAfter(after)
	}
	return scan, nil
}

// GetVisibleVersion returns State.GetVisibleVersion for the actor of the scan.
func (s *HistoryScan) GetVisibleVersion() uint64 { return s.visibleVersion }

// ListEntries returns some of the selected entries, and in next the last version that it scanned. The work
// per call is bounded, so fewer than Limit entries do not mean the end: an ascending query is complete when
// next is at least the state's version, and a descending query when next is 0. stored may be nil.
func (s *HistoryScan) ListEntries(stored history.Stored) (entries []apitypes.HistoryEntry, next uint64, err error) {
	query, filter, view := s.query, s.filter, history.NewView(&s.memory, stored)
	// An operator who continued from before the tenant's first entry would also get former tenants of that name.
	needsFirstEntry := query.After == 0 && query.Before == 0 && !s.actor.IsTenant()
	selection := history.Selection{TenantID: filter.tenantID}
	end := uint64(0)
	if query.Before == 0 {
		end = max(query.After, s.version)
		selection = view.SelectTenants(filter.tenantID, filter.name, query.After)
		var rejection *Error
		if query.After, rejection = s.resolveStart(view, selection); rejection != nil {
			return nil, 0, rejection
		}
	}
	entries = []apitypes.HistoryEntry{}
	cost := 0
	if query.Work != nil {
		defer func() { *query.Work += Work(cost) * workPerScanCost }()
	}
	for record := range view.IterateRecords(history.Range{After: query.After, Before: query.Before}, selection) {
		cost += 1 + getLoadCost(record)
		if filter.mayMatch(record) {
			decoded := s.memory.DecodeRecord(record)
			decodingCost := len(record.Data)/bytesPerScanCost + len(decoded.Parts)*scanCostPerPart
			cost += decodingCost
			query.addNoticeWork(history.FindPart(decoded, filter.tenantID), decodingCost+getLoadCost(record))
			if entry, matches := formatHistoryEntry(record.Version, decoded, s.actor, filter); matches {
				entries = append(entries, entry)
			}
		}
		if query.Before == 0 && record.Version >= s.visibleVersion {
			break // Whether more follows must not depend on the records of other tenants.
		}
		if (cost >= maxHistoryScanCost && (len(entries) > 0 || !needsFirstEntry)) || (query.Limit > 0 && len(entries) == query.Limit) {
			return entries, record.Version, nil
		}
	}
	if len(entries) == 0 && filter.tenantID == 0 && !filter.selectsAll() {
		return nil, 0, syntax.NewNotFoundError("tenant", "tenant", query.Tenant)
	}
	return entries, end, nil
}

// getLoadCost returns the scan cost of reading record from disk.
func getLoadCost(record history.Record) int {
	if record.StoredSize == 0 {
		return 0
	}
	return scanCostPerStoredRecord + record.StoredSize/storedBytesPerScanCost
}

func (s *State) resolveHistoryFilter(actor Actor, query HistoryQuery) (filter historyFilter, err *Error) {
	if query.Tenant == "" && !actor.IsTenant() {
		return filter, checkProviderRead(actor)
	}
	tenant, err := s.resolveTenant(actor, cmp.Or(query.Tenant, actor.TenantName))
	followsName := checkProviderRead(actor) == nil && query.After != 0 && query.Before == 0
	if err != nil && !followsName {
		return filter, err
	}
	if tenant != nil {
		filter.tenantID = tenant.ID
	}
	if followsName && (tenant == nil || query.After < s.getCreatedVersionBound(tenant.Tenant)) {
		filter.name = []byte(query.Tenant)
	}
	return filter, nil
}

// resolveStart returns the version after which an ascending query starts, such that it skips no entry.
func (s *HistoryScan) resolveStart(view history.View, selection history.Selection) (uint64, *Error) {
	after := min(s.query.After, s.version)
	createdAfter := max(s.createdVersion, 1) - 1
	if after == 0 {
		return max(createdAfter, view.FindExpiredVersion(selection, createdAfter)), nil
	}
	if expiredVersion := max(view.FindExpiredVersion(selection, after), s.formerTenantVersion); after < expiredVersion {
		return 0, syntax.NewError(CodeGone, "", "the history after version %d has expired: the oldest retained version is %d",
			after, expiredVersion+1)
	}
	return after, s.startError
}

// findFormerTenantVersion returns the last version before the window that may concern a deleted tenant with the name of filter.
func (s *State) findFormerTenantVersion(filter historyFilter, after uint64) uint64 {
	hasTenant := func(tenantID uint64) bool { return s.tenantsByID[tenantID] != nil }
	return s.history.FindFormerTenantVersion(after, hasTenant, func(record history.Record) bool {
		return bytes.Contains(record.Data, filter.name) && slices.ContainsFunc(s.history.DecodeRecord(record).Parts, filter.matches)
	})
}

// formatHistoryEntry returns the selected parts of an entry as viewer may see them, and whether there are any.
func formatHistoryEntry(version uint64, stored *storedpb.HistoryEntry, viewer Actor, filter historyFilter) (apitypes.HistoryEntry, bool) {
	entry := apitypes.HistoryEntry{Version: version, Time: time.UnixMilli(stored.UnixMilliseconds).UTC(), Actor: stored.ActorName}
	if viewer.IsTenant() && viewer.TenantID != stored.ActorTenantId {
		entry.Actor = stored.ActorRole
	}
	parts := slices.DeleteFunc(stored.Parts, func(part *storedpb.HistoryPart) bool { return !filter.matches(part) })
	if !filter.selectsAll() {
		for _, part := range parts {
			entry.OperationCount += len(part.Summaries) + int(part.OmittedCount)
		}
		entry.Operations = formatSummaries(parts)
		return entry, len(parts) > 0
	}
	for _, part := range parts {
		// A peering operation is listed once, for the tenant that it was applied to.
		part.Summaries = slices.DeleteFunc(part.Summaries, func(summary *storedpb.OperationSummary) bool {
			return summary.Origin == storedpb.Origin_ORIGIN_PEER_OPERATION || summary.Origin == storedpb.Origin_ORIGIN_PEER_REQUEST
		})
		if part.TenantName != "" {
			entry.Tenants = append(entry.Tenants, part.TenantName)
		}
	}
	entry.Tenants = collection.SortUnique(entry.Tenants)
	entry.Operations = formatSummaries(parts)
	entry.OperationCount = max(int(stored.OperationCount), len(entry.Operations))
	return entry, true
}

// formatSummaries returns the first history.MaxSummaryCount summaries of parts, in the order of the transaction.
func formatSummaries(parts []*storedpb.HistoryPart) []apitypes.OperationSummary {
	type tenantSummary struct {
		*storedpb.OperationSummary
		tenantName string
	}
	var summaries []tenantSummary
	for _, part := range parts {
		for _, summary := range part.Summaries {
			summaries = append(summaries, tenantSummary{summary, part.TenantName})
		}
	}
	slices.SortFunc(summaries, func(a, b tenantSummary) int { return cmp.Compare(a.Index, b.Index) })
	results := make([]apitypes.OperationSummary, min(len(summaries), history.MaxSummaryCount))
	for index := range results {
		summary := summaries[index]
		results[index] = apitypes.OperationSummary{Type: summary.Type, Tenant: summary.tenantName, Name: summary.Name}
	}
	return results
}

// GetVisibleVersion returns the version of the state as actor sees it. For a tenant token it does not advance with
// the changes of other tenants, and the tenant's history has no later entry.
func (s *State) GetVisibleVersion(actor Actor) uint64 {
	tenant := s.tenantsByID[actor.TenantID]
	if tenant == nil {
		return s.Version()
	}
	restore, _ := s.GetLastRestore()
	return max(tenant.Version, tenant.NotifiedVersion, restore.Version, s.getLastLevel1Version())
}

// CheckVersionCommitted returns an error if version is in the future, or if a restore discarded it.
func (s *State) CheckVersionCommitted(version uint64) error {
	if err := s.checkVersionExists(version); err != nil {
		return err
	}
	return nil
}

// CheckVersionAccess returns an error unless actor may ask about version. For a tenant token, the versions
// outside its tenant's retained history do not exist, except that of the tenant's last change.
func (s *State) CheckVersionAccess(actor Actor, version uint64, stored StoredEntries) error {
	if actor.IsHost() {
		return nil
	}
	if !actor.IsTenant() {
		if err := checkProviderRead(actor); err != nil {
			return err
		}
		return nil
	}
	if err := s.checkVersionExists(version); err != nil {
		return err
	}
	if tenant := s.GetTenantByID(actor.TenantID); tenant != nil && tenant.Version == version {
		return nil
	}
	if record, exists := s.findScopeRecord(version, actor.TenantID, stored); !exists || !record.HasTenant(actor.TenantID) {
		return newVersionNotFoundError(version)
	}
	return nil
}
