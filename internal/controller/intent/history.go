package intent

import (
	"iter"
	"slices"
	"sort"

	"norvale.example/fabric/internal/controller/intent/collection"
)

// The retention in bytes. A transaction of one operation takes about 100, and its values about 150.
const (
	operationWindowSize  = 48 << 20
	operationArchiveSize = 32 << 20
	valueWindowSize      = 16 << 20
	// Values are not archived while no route reads them. journal/history-retention.md has the cost of an archive.
	valueArchiveSize = 0

	historyChunkSize  = 128 << 10
	historyOffsetSize = 4
	historyFormat1    = 1
	historyFormat2    = 2
)

// A history has two tiers. The window holds every entry of the latest versions. An entry that leaves it is split by
// tenant into the archive, where tenants compete for space on equal terms. Feature level 1 has only the window.
type history struct {
	format        uint32 // Of new entries.
	chunks        []historyChunk
	windowSize    int
	maxWindowSize int
	archive       historyArchive
	symbols       []string // The strings that entries of format 1 refer to by index. Append-only.
}

func newHistory(featureLevel, maxWindowSize, maxArchiveSize int) history {
	h := history{format: historyFormat2, maxWindowSize: maxWindowSize, archive: historyArchive{maxSize: maxArchiveSize}}
	if featureLevel < Level2 {
		h.format = historyFormat1
	}
	return h
}

// A historyChunk holds the encoded entries of one or more consecutive versions. Its elements are never overwritten,
// so a snapshot shares its arrays, and it has no pointers for the garbage collector to follow.
type historyChunk struct {
	format       uint32
	firstVersion uint64
	offsets      []uint32
	data         []byte
}

func (c *historyChunk) getSize() int {
	return len(c.data) - int(c.offsets[0]) + historyOffsetSize*len(c.offsets)
}

func (c *historyChunk) getEndVersion() uint64 { return c.firstVersion + uint64(len(c.offsets)) }

func (c *historyChunk) getRecord(version uint64) historyRecord {
	index, end := version-c.firstVersion, len(c.data)
	if version+1 < c.getEndVersion() {
		end = int(c.offsets[index+1])
	}
	return historyRecord{version: version, format: c.format, data: c.data[c.offsets[index]:end]}
}

func (h *history) appendEntry(entry *historyEntry, builder *entryBuilder) {
	if h.format == historyFormat1 {
		h.appendFormat1Entry(entry)
	} else {
		h.appendEncoding(entry.version, func(data []byte) []byte { return appendMessage(data, entry.toMessage(builder)) })
	}
}

func (h *history) appendEncoding(version uint64, encode func([]byte) []byte) {
	for h.windowSize > h.maxWindowSize {
		h.archiveOldestEntry()
	}
	h.appendRecord(version, encode)
}

func (h *history) needsNewChunk(version uint64) bool {
	const typicalEntryLimit = 512 // Leaves room for the last entry, so that data is rarely reallocated.
	if len(h.chunks) == 0 {
		return true
	}
	last := &h.chunks[len(h.chunks)-1]
	return last.format != h.format || last.getEndVersion() != version || len(last.data) >= historyChunkSize-typicalEntryLimit
}

func (h *history) appendRecord(version uint64, appendEncoding func([]byte) []byte) {
	if h.needsNewChunk(version) {
		h.chunks = append(h.chunks, historyChunk{format: h.format, firstVersion: version, data: make([]byte, 0, historyChunkSize)})
	}
	chunk := &h.chunks[len(h.chunks)-1]
	offset := len(chunk.data)
	chunk.offsets = append(chunk.offsets, uint32(offset))
	chunk.data = appendEncoding(chunk.data)
	h.windowSize += len(chunk.data) - offset + historyOffsetSize
}

func (h *history) archiveOldestEntry() {
	chunk := &h.chunks[0]
	record := chunk.getRecord(chunk.firstVersion)
	if h.archive.maxSize == 0 {
		h.archive.setDiscardedVersion(record.version)
	} else if tenantID := record.getOnlyTenantID(); tenantID != 0 {
		h.archive.insertFragment(getTenantOwner(tenantID), record.version, record.data)
		h.archive.evictExcess()
	} else {
		h.archive.addEntry(record.version, h.decodeRecord(record))
	}
	h.windowSize -= len(record.data) + historyOffsetSize
	chunk.firstVersion++
	chunk.offsets = chunk.offsets[1:]
	if len(chunk.offsets) == 0 {
		h.chunks = slices.Delete(h.chunks, 0, 1)
	}
}

// findRecord returns what is retained of a version's entry. If tenantID is not 0, the parts of other tenants may be missing.
func (h *history) findRecord(version, tenantID uint64) (record historyRecord, exists bool) {
	index := sort.Search(len(h.chunks), func(index int) bool { return h.chunks[index].getEndVersion() > version })
	if index < len(h.chunks) && h.chunks[index].firstVersion <= version {
		return h.chunks[index].getRecord(version), true
	}
	for record := range h.archive.iterateRecords(HistoryQuery{After: version - 1}, tenantID) {
		return record, record.version == version
	}
	return historyRecord{}, false
}

// iterateRecords yields the retained records in the range and direction of query. If tenantID is not 0, it omits the
// archived records of other tenants.
func (h *history) iterateRecords(query HistoryQuery, tenantID uint64) iter.Seq[historyRecord] {
	switch {
	case query.Before != 0:
		return collection.ConcatenateSequences(h.descendWindow(query.Before), h.archive.iterateRecords(query, tenantID))
	case len(h.chunks) > 0 && query.After >= h.chunks[0].firstVersion-1:
		return h.ascendWindow(query.After)
	default:
		return collection.ConcatenateSequences(h.archive.iterateRecords(query, tenantID), h.ascendWindow(query.After))
	}
}

func (h *history) ascendWindow(after uint64) iter.Seq[historyRecord] {
	return func(yield func(historyRecord) bool) {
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

func (h *history) descendWindow(before uint64) iter.Seq[historyRecord] {
	return func(yield func(historyRecord) bool) {
		for _, chunk := range slices.Backward(h.chunks) {
			for end := min(before, chunk.getEndVersion()); end > chunk.firstVersion; end-- {
				if !yield(chunk.getRecord(end - 1)) {
					return
				}
			}
		}
	}
}
