package intent

import (
	"iter"
	"slices"

	"norvale.example/fabric/client"
)

// maxHistoryScanCost bounds the time for which one ListHistory call delays Apply to about a millisecond.
// Skipping a record costs 1, and decoding an operation costs operationDecodeCost.
const (
	maxHistoryScanCost  = 50_000
	operationDecodeCost = 10
)

// A HistoryQuery selects history entries.
type HistoryQuery struct {
	After  uint64 // Ascend from After+1. 0 starts at the oldest retained version.
	Before uint64 // If nonzero, descend from Before-1 and ignore After.
	Tenant string // Optional. A tenant token always gets its own tenant.
	Limit  int    // Optional.
}

// ListHistory returns some of the selected entries, and in next the last version that it scanned. The work
// per call is bounded, so fewer than Limit entries do not mean the end: an ascending query is complete when
// next is at least Version(), and a descending query when next is 0.
func (s *State) ListHistory(actor Actor, query HistoryQuery) (entries []client.HistoryEntry, next uint64, err error) {
	tenantID, rejection := s.resolveHistoryTenant(actor, query.Tenant)
	if rejection != nil {
		return nil, 0, rejection
	}
	records, end := s.history.descendRecords(query.Before), uint64(0)
	if query.Before == 0 {
		if rejection := s.checkHistoryRetained(query.After); rejection != nil {
			return nil, 0, rejection
		}
		records, end = s.history.ascendRecords(min(query.After, s.Version())), max(query.After, s.Version())
	}
	entries = []client.HistoryEntry{}
	cost := 0
	for version, record := range records {
		cost++
		if tenantID == 0 || record.hasTenant(tenantID) {
			entry := s.history.decodeEntry(version, record, actor, tenantID)
			entries = append(entries, entry)
			cost += operationDecodeCost * (1 + len(entry.Operations))
		}
		if cost >= maxHistoryScanCost || (query.Limit > 0 && len(entries) == query.Limit) {
			return entries, version, nil
		}
	}
	return entries, end, nil
}

// resolveHistoryTenant returns the tenant id to filter by, or 0 for the history of the whole fabric.
func (s *State) resolveHistoryTenant(actor Actor, name string) (uint64, *Error) {
	if name == "" && !actor.isTenant() {
		return 0, checkProviderRead(actor)
	}
	if name == "" {
		name = actor.TenantName
	}
	tenant, err := s.resolveTenant(actor, name)
	if err != nil {
		return 0, err
	}
	return tenant.ID, nil
}

func (s *State) checkHistoryRetained(after uint64) *Error {
	if after == 0 || after >= s.Version() {
		return nil
	}
	if oldest := s.history.chunks[0].FirstVersion; after+1 < oldest {
		return newError(CodeGone, "", "the history after version %d has expired: the oldest retained version is %d", after, oldest)
	}
	return s.checkVersionExists(after)
}

// CheckVersionAccess returns an error unless actor may ask about version. For a tenant token, the versions
// outside its tenant's retained history do not exist, except that of the tenant's last change.
func (s *State) CheckVersionAccess(actor Actor, version uint64) error {
	if !actor.isTenant() {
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
	if record, retained := s.history.findRecord(version); !retained || !record.hasTenant(actor.TenantID) {
		return newVersionNotFoundError(version)
	}
	return nil
}

func (h *history) ascendRecords(after uint64) iter.Seq2[uint64, historyRecord] {
	return func(yield func(uint64, historyRecord) bool) {
		for _, chunk := range h.chunks {
			for version := max(after+1, chunk.FirstVersion); version < chunk.getEndVersion(); version++ {
				if !yield(version, chunk.getRecord(version)) {
					return
				}
			}
		}
	}
}

func (h *history) descendRecords(before uint64) iter.Seq2[uint64, historyRecord] {
	return func(yield func(uint64, historyRecord) bool) {
		for _, chunk := range slices.Backward(h.chunks) {
			for end := min(before, chunk.getEndVersion()); end > chunk.FirstVersion; end-- {
				if !yield(end-1, chunk.getRecord(end-1)) {
					return
				}
			}
		}
	}
}
