package intent

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// A stored scope cannot change, because it is a result of Apply. So reads correct it from the history.

// maxNarrowingWork bounds the scans of the history for one scope.
const maxNarrowingWork Work = 4_000_000

// A narrowingGroup holds the earlier versions of a scope that have one tenant and one version, by network id.
type narrowingGroup struct {
	tenantID, version uint64
	earlierVersions   map[uint64]*span.NetworkVersion
}

// A NarrowingCache keeps the reads of many versions from scanning the same records again. The zero value is empty.
type NarrowingCache struct {
	// byNetwork holds disjoint intervals in ascending order.
	byNetwork map[uint64][]unchangedInterval
}

// An unchangedInterval states that a network has no change above first and up to last.
type unchangedInterval struct{ first, last uint64 }

// findInterval returns the index of the first interval that ends at or above version, and whether it contains version.
func findInterval(intervals []unchangedInterval, version uint64) (index int, contains bool) {
	index, _ = slices.BinarySearchFunc(intervals, version, func(i unchangedInterval, version uint64) int { return cmp.Compare(i.last, version) })
	return index, index < len(intervals) && intervals[index].first <= version
}

// resolveGroup sets, and removes from group, each earlier version whose network has an interval that contains version. The records
// above version must be ruled out. It returns the next lower version at which an interval ends, or 0.
func (c *NarrowingCache) resolveGroup(group *narrowingGroup, version uint64) (nextVersion uint64) {
	if c == nil {
		return 0
	}
	for networkID, earlier := range group.earlierVersions {
		intervals := c.byNetwork[networkID]
		if index, contains := findInterval(intervals, version); contains {
			earlier.Version = intervals[index].first
			delete(group.earlierVersions, networkID)
		} else if index > 0 {
			nextVersion = max(nextVersion, intervals[index-1].last)
		}
	}
	return nextVersion
}

func (c *NarrowingCache) addInterval(networkID uint64, added unchangedInterval) {
	if c == nil {
		return
	}
	intervals := c.byNetwork[networkID]
	start, _ := findInterval(intervals, added.first)
	end := start
	for ; end < len(intervals) && intervals[end].first <= added.last; end++ {
		added = unchangedInterval{min(added.first, intervals[end].first), max(added.last, intervals[end].last)}
	}
	collection.SetMapValue(&c.byNetwork, networkID, slices.Replace(intervals, start, end, added))
}

// narrowEarlierVersions lowers each version to its network's last change at or below it. addEarlierVersions knows only the latest
// change, so for a network that changed later it gives a version that may not have affected that network.
func (r *scopeReader) narrowEarlierVersions(earlierVersions []span.NetworkVersion) {
	var groups []*narrowingGroup
	var groupsByKey map[[2]uint64]*narrowingGroup
	for index := range earlierVersions {
		earlier := &earlierVersions[index]
		if r.GetSpan(earlier.NetworkID).CountIntervals() == 0 {
			continue
		}
		tenantID := cmp.Or(r.networksByID[earlier.NetworkID].getTenantID(), r.lastChanges.deletedNetworks[earlier.NetworkID].tenantID)
		last, _ := r.lastChanges.networks.Get(networkVersion{tenantID: tenantID, networkID: earlier.NetworkID})
		if tenantID == 0 || last.version <= earlier.Version {
			continue
		}
		key := [2]uint64{tenantID, earlier.Version}
		if groupsByKey[key] == nil {
			groups = append(groups, &narrowingGroup{tenantID: tenantID, version: earlier.Version})
			collection.SetMapValue(&groupsByKey, key, groups[len(groups)-1])
		}
		collection.SetMapValue(&groupsByKey[key].earlierVersions, earlier.NetworkID, earlier)
	}
	maxWork := r.readWork + maxNarrowingWork
	for _, group := range groups {
		narrowed := slices.Collect(maps.Values(group.earlierVersions))
		unscannedVersion := r.findLastChanges(group, maxWork)
		for _, earlier := range group.earlierVersions {
			earlier.Version = min(earlier.Version, unscannedVersion)
		}
		for _, earlier := range narrowed {
			r.cache.addInterval(earlier.NetworkID, unchangedInterval{earlier.Version, group.version})
		}
	}
}

// findLastChanges sets, and removes from group, each earlier version for which it finds a change. It returns the highest version
// that it has not ruled out for the others.
func (r *scopeReader) findLastChanges(group *narrowingGroup, maxWork Work) (unscannedVersion uint64) {
	expiredVersion := r.getScopeHistory().GetExpiredVersion() // The archive has no queues of a deleted tenant.
	if r.tenantsByID[group.tenantID] != nil {
		expiredVersion = max(r.getScopeHistory().GetTenantExpiredVersion(group.tenantID), r.getScopeHistory().GetRequestExpiredVersion(group.tenantID))
	}
	cachedVersion := r.cache.resolveGroup(group, group.version)
	if len(group.earlierVersions) == 0 {
		return 0
	}
	for record := range r.getScopeHistory().IterateRecords(history.Range{Before: group.version + 1}, group.tenantID) {
		if cachedVersion >= max(record.Version, expiredVersion, 1) {
			cachedVersion = r.cache.resolveGroup(group, cachedVersion)
		}
		if len(group.earlierVersions) == 0 || r.readWork >= maxWork || record.Version <= expiredVersion {
			return max(record.Version, expiredVersion)
		}
		r.readWork += workPerSkippedRecord
		if !record.HasTenant(group.tenantID) {
			continue
		}
		entry := r.decodeScopes(record, group.tenantID)
		part := history.FindPart(entry, group.tenantID)
		if part == nil { // The record is malformed.
			return record.Version
		}
		for _, networkID := range cmp.Or(part.Scope, entry.WholeScope).GetNetworkIds() {
			if earlier := group.earlierVersions[networkID]; earlier != nil {
				earlier.Version = record.Version
				delete(group.earlierVersions, networkID)
			}
		}
	}
	return expiredVersion
}

// addPeeringDeletions makes scope await the earlier changes of each network for which record has a peering_delete. Below Level3, the
// deletion of a request did not affect its network, although the end of a peering with the same names may be pending.
// TenantID 0 selects all parts of record.
func (r *scopeReader) addPeeringDeletions(scope *storedpb.Scope, record history.Record, tenantID uint64) {
	r.readWork += Work(len(record.Data) / searchedBytesPerWork)
	if !record.MayHaveOperation(apitypes.OperationPeeringDelete) {
		return
	}
	r.readWork += workPerHistoryByte * Work(len(record.Data))
	scope.NetworkIds = collection.SortUnique(scope.NetworkIds)
	for _, part := range r.getScopeHistory().DecodeRecord(record).Parts {
		if part.TenantId == 0 || tenantID != 0 && part.TenantId != tenantID {
			continue
		}
		missingIDs, isIncomplete := r.listUnaffectedPeeringNetworks(part, scope), part.OmittedCount > 0
		if len(missingIDs) == 0 && !isIncomplete {
			continue
		}
		candidates := &storedpb.Scope{NetworkIds: scope.NetworkIds}
		r.addEarlierVersions(candidates, part.TenantId, record.Version)
		for _, earlier := range candidates.EarlierVersions {
			// A deleted network may have had the name.
			if isIncomplete || missingIDs[earlier.NetworkId] || r.networksByID[earlier.NetworkId] == nil {
				scope.EarlierVersions = append(scope.EarlierVersions, earlier)
			}
		}
	}
}

// listUnaffectedPeeringNetworks returns the ids of the networks that part names as side a of a peering_delete, and that scope lacks.
// A name that no network has now gives 0.
func (s *State) listUnaffectedPeeringNetworks(part *storedpb.HistoryPart, scope *storedpb.Scope) (networkIDs map[uint64]bool) {
	for _, summary := range part.Summaries {
		if summary.Type != apitypes.OperationPeeringDelete || summary.Origin != storedpb.Origin_ORIGIN_OPERATION {
			continue
		}
		name, _, _ := strings.Cut(strings.TrimPrefix(summary.Name, part.TenantName+"/"), " ")
		var networkID uint64
		if tenant := s.tenantsByID[part.TenantId]; tenant != nil {
			if network, exists := tenant.networks.Get(name); exists {
				networkID = network.ID
			}
		}
		if _, isAffected := slices.BinarySearch(scope.NetworkIds, networkID); !isAffected {
			collection.SetMapValue(&networkIDs, networkID, true)
		}
	}
	return networkIDs
}
