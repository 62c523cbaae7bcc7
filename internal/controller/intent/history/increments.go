package history

import (
	"iter"
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// CaptureChanges returns the elements with which LoadElement turns the history of the previous call into h. Later appends do not
// change them. The first call only starts the tracking.
//
// They repeat the archive's results instead of its input, because choosing the fragments to evict takes ten times as long as loading them.
func (h *History) CaptureChanges() iter.Seq[*storedpb.HistoryElement] {
	header := &storedpb.HistoryHeader{ExpiredVersion: h.archive.expiredVersion, DiscardedVersion: h.archive.discardedVersion}
	elements := []*storedpb.HistoryElement{{Element: &storedpb.HistoryElement_Header{Header: header}}}
	var chunks []chunk
	var queues []fragmentQueue
	if h.archive.changedOwners != nil && len(h.chunks) > 0 {
		elements = append(elements, encodeHistoryChunk(chunk{format: format2, firstVersion: h.chunks[0].firstVersion}))
		chunks = slices.DeleteFunc(slices.Clone(h.chunks), func(c chunk) bool { return c.getEndVersion() <= h.capturedEnd })
	}
	for owner, change := range h.archive.changedOwners {
		if change.wasDeleted {
			deletion := &storedpb.ArchivedFragment{Owner: owner}
			elements = append(elements, &storedpb.HistoryElement{Element: &storedpb.HistoryElement_Fragment{Fragment: deletion}})
		}
		if queue := h.archive.queues[owner]; queue != nil {
			queues = append(queues, *queue)
		}
	}
	previousStart, previousEnd := h.capturedStart, h.capturedEnd
	h.archive.changedOwners = make(map[uint64]ownerChange, len(queues))
	if len(h.chunks) > 0 {
		h.capturedStart, h.capturedEnd = h.chunks[0].firstVersion, h.chunks[len(h.chunks)-1].getEndVersion()
	}
	return collection.ConcatenateSequences(
		slices.Values(elements),
		collection.MapSequence(slices.Values(chunks), func(c chunk) *storedpb.HistoryElement { return encodeHistoryChunk(c.cutBefore(previousEnd)) }),
		encodeFragments(queues, max(previousStart, 1)-1),
	)
}

// An ownerChange marks a queue of the archive that has changed since CaptureChanges.
type ownerChange struct{ wasDeleted bool }

func (a *archive) recordChange(owner uint64, isDeletion bool) {
	if a.changedOwners != nil {
		a.changedOwners[owner] = ownerChange{isDeletion || a.changedOwners[owner].wasDeleted}
	}
}

// cutBefore returns the entries of c from version on, which must include its last.
func (c chunk) cutBefore(version uint64) chunk {
	version = max(version, c.firstVersion)
	offsets := c.offsets[version-c.firstVersion:]
	rebased := collection.MapSlice(offsets, func(offset uint32) uint32 { return offset - offsets[0] })
	return chunk{c.format, version, rebased, c.data[offsets[0]:]}
}

// trimWindow drops the entries before version, without archiving them.
func (h *History) trimWindow(version uint64) {
	for len(h.chunks) > 0 && h.chunks[0].firstVersion < version {
		first := &h.chunks[0]
		h.windowSize -= first.getSize()
		if first.getEndVersion() <= version {
			h.chunks = slices.Delete(h.chunks, 0, 1)
			continue
		}
		first.offsets, first.firstVersion = first.offsets[version-first.firstVersion:], version
		h.windowSize += first.getSize()
	}
}
