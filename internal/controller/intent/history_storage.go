package intent

import (
	"io"
	"slices"

	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// No result of Apply depends on a history. From Level4, a replica moves entries and values to disk, and the State keeps only those
// that are not stored yet. A snapshot includes these, so each version is on disk, in the snapshot or in the log after it.

// The sizes are in bytes. A transaction of one operation takes about 100, its values about 170, and its scope about 45.
const (
	// These three apply below Level4, and to backups.
	operationWindowSize  = 48 << 20
	operationArchiveSize = 32 << 20
	valueWindowSize      = 16 << 20
	// maxTailSize bounds each history while the disk does not keep up. What it discards is fetched from other replicas.
	maxTailSize     = 96 << 20
	scopeWindowSize = 24 << 20
)

type histories struct {
	history      history.History // Of operations.
	valueHistory history.History // Of old and new values.
	// scopeHistory has, from Level4, the tenants, time and scope of the latest versions. Their enforcement status needs no disk.
	scopeHistory history.History
}

func newHistories(featureLevel int) histories {
	return histories{
		history:      history.New(featureLevel < Level2, operationWindowSize, operationArchiveSize),
		valueHistory: history.New(featureLevel < Level2, valueWindowSize, 0),
		scopeHistory: history.New(false, scopeWindowSize, 0),
	}
}

func (s *State) getScopeHistory() *history.History {
	if s.HasLevel(Level4) {
		return &s.scopeHistory
	}
	return &s.history
}

// appendHistoryEntry requires that builder has the summaries of entry.
func (s *State) appendHistoryEntry(entry *history.Entry, builder *history.EntryBuilder) {
	if !s.HasLevel(Level4) {
		s.history.AppendEntry(entry, builder)
		return
	}
	appended := s.history.AppendToTail(entry.Version, maxTailSize, func(data []byte) []byte { return entry.AppendEncoding(data, builder) })
	s.scopeHistory.AppendEncoding(entry.Version, appended.AppendScopeEntry)
}

func (t *transaction) appendValues() {
	encode := func(data []byte) []byte { return append(data, t.encodedValues...) }
	if t.HasLevel(Level4) {
		t.valueHistory.AppendToTail(t.version, maxTailSize, encode)
	} else if t.HasLevel(Level2) {
		t.valueHistory.AppendEncoding(t.version, encode)
	}
}

// CaptureHistoryTail returns the entries and values in memory. It may lack those up to after. Later writes do not change it.
func (s *State) CaptureHistoryTail(after uint64) *history.Tail {
	return &history.Tail{Operations: s.history.CopyAfter(after), Values: s.valueHistory.CopyAfter(after)}
}

// CaptureTenantHistoryTail is CaptureHistoryTail for reads with tenantID, which is 0 for those of all tenants.
func (s *State) CaptureTenantHistoryTail(after, tenantID uint64) *history.Tail {
	if tenantID == 0 {
		return s.CaptureHistoryTail(after)
	}
	return &history.Tail{Operations: s.history.CopyForTenant(tenantID), Values: s.valueHistory.CopyAfter(after)}
}

// DiscardHistoryThrough frees the entries and values up to version. It needs exclusive access, and does nothing below Level4.
func (s *State) DiscardHistoryThrough(version uint64) {
	if s.HasLevel(Level4) {
		s.history.DiscardThrough(version)
		s.valueHistory.DiscardThrough(version)
	}
}

// StoredEntries holds, by version, entries from disk whose scopes have left memory. It may be nil.
type StoredEntries map[uint64]history.Record

func (s *State) findScopeRecord(version, tenantID uint64, stored StoredEntries) (entry history.Record, exists bool) {
	if entry, exists = s.getScopeHistory().FindRecord(version, tenantID); !exists {
		entry, exists = stored[version]
	}
	return entry, exists
}

// GetLastEvictedScopeVersion returns the version up to which ResolveVersionScope and CheckVersionAccess need StoredEntries.
func (s *State) GetLastEvictedScopeVersion() uint64 { return s.scopeHistory.GetDiscardedVersion() }

// LoadStoredEntries returns the retained entries of versions. tail is from CaptureTenantHistoryTail with the same tenantID. If that is
// not 0, the entries may lack the parts of other tenants.
func LoadStoredEntries(tail *history.Tail, stored history.Stored, versions []uint64, tenantID uint64) StoredEntries {
	entries, view := StoredEntries{}, history.NewView(&tail.Operations, stored)
	for _, version := range versions {
		fragments := view.ListStoredFragments(version, tenantID)
		if len(fragments) == 0 {
			fragments = tail.ListFragments(version, tenantID)
		}
		if tenantID != 0 { // Only the first fragment of a record names its tenants.
			fragments = slices.DeleteFunc(fragments, func(fragment *storedpb.StoredFragment) bool {
				return history.GetOwnerTenantID(fragment.Owner) != tenantID
			})
		}
		if len(fragments) > 0 {
			if joined := history.JoinEntries(fragments); len(joined.Data) > 0 {
				if tail.Operations.DecodeRecord(joined).HasPeeringRequestScopes { // Otherwise its scope depends on its summaries.
					joined.Data = joined.AppendScopeEntry(nil)
				}
				entries[version] = joined
			}
		}
	}
	return entries
}

// CaptureBackup is Snapshot with as much history as a state below Level4 holds. loadHistory is called without exclusive access, and
// fills its argument from disk and from memory. If it returns false, the backup has only the history in memory.
func (s *State) CaptureBackup(loadHistory func(destination, memory *history.Tail) bool) *Snapshot {
	if !s.HasLevel(Level4) || s.history.GetDiscardedVersion() == 0 || s.history.HasArchive() {
		return s.Snapshot()
	}
	captured := s.captureSections()
	memory := s.CaptureHistoryTail(0)
	return &Snapshot{s.Version(), snapshotFormat2, func(writer io.Writer) error {
		empty := newHistories(Level4)
		if loaded := (history.Tail{Operations: empty.history, Values: empty.valueHistory}); loadHistory(&loaded, memory) {
			source := &State{metadata: metadata{FeatureLevel: Level4}, histories: histories{history: loaded.Operations, valueHistory: loaded.Values}}
			for index, section := range snapshotSections {
				if section.number == getSectionNumber("operation_history") || section.number == getSectionNumber("value_history") {
					captured[index] = section.capture(source)
				}
			}
		}
		return encodeSections(writer, captured)
	}}
}
