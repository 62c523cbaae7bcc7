package history

import (
	"iter"
	"slices"
	"sort"

	"norvale.example/fabric/internal/controller/intent/collection"
)

const (
	chunkSize  = 128 << 10
	offsetSize = 4
	format1    = 1
	format2    = 2
)

// A History has two tiers. The window holds every entry of the latest versions. At feature levels 2 and 3, an entry that leaves it
// is split by tenant into the archive, where tenants compete for space on equal terms. From level 4 it moves to disk (tail.go).
type History struct {
	format        uint32 // Of new entries.
	chunks        []chunk
	windowSize    int
	maxWindowSize int
	archive       archive
	symbols       []string // The strings that entries of format 1 refer to by index. Append-only.
	// The window had the versions from capturedStart up to, but excluding, capturedEnd at the last call of CaptureChanges.
	capturedStart, capturedEnd uint64
}

// A Range selects the versions above After in ascending order, or, if Before is not 0, those below it in descending order.
type Range struct{ After, Before uint64 }

// New returns an empty history with limits in bytes.
func New(usesFormat1 bool, maxWindowSize, maxArchiveSize int) History {
	h := History{format: format2}
	h.SetLimits(maxWindowSize, maxArchiveSize)
	if usesFormat1 {
		h.format = format1
	}
	return h
}

// SetLimits takes effect at the next append.
func (h *History) SetLimits(maxWindowSize, maxArchiveSize int) {
	h.maxWindowSize, h.archive.maxSize = maxWindowSize, maxArchiveSize
}

// GetSizes returns the bytes of both tiers.
func (h *History) GetSizes() (windowSize, archiveSize int) { return h.windowSize, h.archive.size }

// GetExpiredVersion returns the last version of which anything has expired.
func (h *History) GetExpiredVersion() uint64 { return h.archive.expiredVersion }

// GetTenantExpiredVersion returns the last version that has expired for an existing tenant, apart from the requests of others.
func (h *History) GetTenantExpiredVersion(tenantID uint64) uint64 {
	return h.archive.getOwnerExpiredVersion(GetTenantOwner(tenantID))
}

// GetRequestExpiredVersion is GetTenantExpiredVersion for the peering requests that others have sent to the tenant.
func (h *History) GetRequestExpiredVersion(tenantID uint64) uint64 {
	return h.archive.getOwnerExpiredVersion(GetRequestOwner(tenantID))
}

// CopyForTenant returns a history for reads of one tenant, which later appends to h do not change.
func (h *History) CopyForTenant(tenantID uint64) History {
	copied := *h
	copied.chunks, copied.archive.queues, copied.archive.queuesBySize = slices.Clone(h.chunks), nil, nil
	for _, owner := range []uint64{GetTenantOwner(tenantID), GetRequestOwner(tenantID)} {
		if queue := h.archive.queues[owner]; queue != nil {
			collection.SetMapValue(&copied.archive.queues, owner, new(*queue))
		}
	}
	return copied
}

// CopyAfter returns a history for reads of the versions above after, which later appends to h do not change. If those begin before the
// window, it takes time in proportion to the tenants.
func (h *History) CopyAfter(after uint64) History {
	copied := *h
	copied.chunks, copied.archive.queues, copied.archive.queuesBySize = slices.Clone(h.chunks), nil, nil
	if !h.hasWindowAfter(after) {
		copied.archive.queuesBySize = collection.MapSlice(h.archive.queuesBySize, func(queue *fragmentQueue) *fragmentQueue { return new(*queue) })
	}
	return copied
}

// hasWindowAfter reports whether the window has every retained version above after.
func (h *History) hasWindowAfter(after uint64) bool {
	return len(h.chunks) > 0 && after >= h.chunks[0].firstVersion-1
}

// FindFormerTenantVersion returns the last version before the window that may concern a deleted tenant and a record that
// matches. Only the window serves such a tenant's entries. The result is exact only if it exceeds after.
func (h *History) FindFormerTenantVersion(after uint64, hasTenant func(uint64) bool, matches func(Record) bool) (version uint64) {
	for owner, queue := range h.archive.queues {
		if hasTenant(GetOwnerTenantID(owner)) {
			continue
		}
		version = max(version, queue.expiredVersion)
		for _, fragment := range slices.Backward(queue.selectFragments(Range{After: after})) {
			if matches(queue.getRecord(fragment)) {
				version = max(version, fragment.version)
				break
			}
		}
	}
	return version
}

// A chunk holds the encoded entries of one or more consecutive versions. Its elements are never overwritten,
// so a snapshot shares its arrays, and it has no pointers for the garbage collector to follow.
type chunk struct {
	format       uint32
	firstVersion uint64
	offsets      []uint32
	data         []byte
}

func (c *chunk) getSize() int {
	return len(c.data) - int(c.offsets[0]) + offsetSize*len(c.offsets)
}

func (c *chunk) getEndVersion() uint64 { return c.firstVersion + uint64(len(c.offsets)) }

func (c *chunk) getRecord(version uint64) Record {
	index, end := version-c.firstVersion, len(c.data)
	if version+1 < c.getEndVersion() {
		end = int(c.offsets[index+1])
	}
	return Record{Version: version, format: c.format, Data: c.data[c.offsets[index]:end]}
}

// AppendEntry requires that builder has the summaries of entry.
func (h *History) AppendEntry(entry *Entry, builder *EntryBuilder) {
	if h.format == format1 {
		h.appendFormat1Entry(entry)
	} else {
		h.AppendEncoding(entry.Version, func(data []byte) []byte { return entry.AppendEncoding(data, builder) })
	}
}

// AppendEncoding adds a version whose storedpb.HistoryEntry encode appends to its argument.
func (h *History) AppendEncoding(version uint64, encode func([]byte) []byte) {
	for h.windowSize > h.maxWindowSize {
		h.archiveOldestEntry()
	}
	h.appendRecord(version, encode)
}

func (h *History) needsNewChunk(format uint32, version uint64) bool {
	const typicalEntryLimit = 512 // Leaves room for the last entry, so that data is rarely reallocated.
	if len(h.chunks) == 0 {
		return true
	}
	last := &h.chunks[len(h.chunks)-1]
	return last.format != format || last.getEndVersion() != version || len(last.data) >= chunkSize-typicalEntryLimit
}

func (h *History) appendRecord(version uint64, appendEncoding func([]byte) []byte) Record {
	if h.needsNewChunk(h.format, version) {
		h.chunks = append(h.chunks, chunk{format: h.format, firstVersion: version, data: make([]byte, 0, chunkSize)})
	}
	chunk := &h.chunks[len(h.chunks)-1]
	offset := len(chunk.data)
	chunk.data = slices.Grow(chunk.data, max(chunkSize-offset, 0)) // A loaded chunk has no spare capacity.
	chunk.offsets = append(chunk.offsets, uint32(offset))
	chunk.data = appendEncoding(chunk.data)
	h.windowSize += len(chunk.data) - offset + offsetSize
	return Record{Version: version, format: h.format, Data: chunk.data[offset:]}
}

func (h *History) archiveOldestEntry() {
	chunk := &h.chunks[0]
	record := chunk.getRecord(chunk.firstVersion)
	if h.archive.maxSize == 0 {
		h.archive.setDiscardedVersion(record.Version)
	} else if tenantID := record.getOnlyTenantID(); tenantID != 0 {
		h.archive.insertFragment(GetTenantOwner(tenantID), record.Version, record.Data)
		h.archive.evictExcess()
	} else {
		h.archive.addEntry(record.Version, h.DecodeRecord(record))
	}
	h.windowSize -= len(record.Data) + offsetSize
	chunk.firstVersion++
	chunk.offsets = chunk.offsets[1:]
	if len(chunk.offsets) == 0 {
		h.chunks = slices.Delete(h.chunks, 0, 1)
	}
}

// FindRecord returns what is retained of a version's entry. If TenantID is not 0, the parts of other tenants may be missing.
// Otherwise a version before the window takes time in proportion to the tenants.
func (h *History) FindRecord(version, tenantID uint64) (record Record, exists bool) {
	index := sort.Search(len(h.chunks), func(index int) bool { return h.chunks[index].getEndVersion() > version })
	if index < len(h.chunks) && h.chunks[index].firstVersion <= version {
		return h.chunks[index].getRecord(version), true
	}
	queues := slices.DeleteFunc(slices.Clone(h.archive.selectQueues(tenantID)), func(queue *fragmentQueue) bool {
		fragments := queue.selectFragments(Range{After: version - 1})
		return len(fragments) == 0 || fragments[0].version != version
	})
	for record := range joinFragments(queues, Range{After: version - 1}) {
		return record, true
	}
	return Record{}, false
}

// IterateRecords yields the retained records in the range and direction of query. If TenantID is not 0, it omits the
// archived records of other tenants.
func (h *History) IterateRecords(query Range, tenantID uint64) iter.Seq[Record] {
	switch {
	case query.Before != 0:
		return collection.ConcatenateSequences(h.descendWindow(query.Before), h.archive.iterateRecords(query, tenantID))
	case h.hasWindowAfter(query.After):
		return h.AscendWindow(query.After)
	default:
		return collection.ConcatenateSequences(h.archive.iterateRecords(query, tenantID), h.AscendWindow(query.After))
	}
}

// AscendWindow yields the records of the window above after.
func (h *History) AscendWindow(after uint64) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		first := sort.Search(len(h.chunks), func(index int) bool { return h.chunks[index].getEndVersion()-1 > after })
		for _, chunk := range h.chunks[first:] {
			for version := max(after+1, chunk.firstVersion); version < chunk.getEndVersion(); version++ {
				if !yield(chunk.getRecord(version)) {
					return
				}
			}
		}
	}
}

func (h *History) descendWindow(before uint64) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for _, chunk := range slices.Backward(h.chunks) {
			for end := min(before, chunk.getEndVersion()); end > chunk.firstVersion; end-- {
				if !yield(chunk.getRecord(end - 1)) {
					return
				}
			}
		}
	}
}
