package history

import (
	"container/heap"
	"errors"
	"fmt"
	"iter"
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// CaptureElements returns the snapshot section of h, which later appends do not change.
func (h *History) CaptureElements() iter.Seq[*storedpb.HistoryElement] {
	header := &storedpb.HistoryHeader{
		Symbols: h.symbols, ExpiredVersion: h.archive.expiredVersion, DiscardedVersion: h.archive.discardedVersion,
	}
	queues := collection.MapSlice(h.archive.queuesBySize, func(queue *fragmentQueue) fragmentQueue { return *queue })
	return collection.ConcatenateSequences(
		slices.Values([]*storedpb.HistoryElement{{Element: &storedpb.HistoryElement_Header{Header: header}}}),
		collection.MapSequence(slices.Values(slices.Clone(h.chunks)), encodeHistoryChunk),
		encodeFragments(queues, 0),
	)
}

// encodeFragments yields, in owner order, each queue's last evicted fragment without its entry, and then its fragments
// above the version after.
func encodeFragments(queues []fragmentQueue, after uint64) iter.Seq[*storedpb.HistoryElement] {
	return func(yield func(*storedpb.HistoryElement) bool) {
		fragment := new(storedpb.ArchivedFragment)
		element := &storedpb.HistoryElement{Element: &storedpb.HistoryElement_Fragment{Fragment: fragment}}
		for queue := range collection.SortLater(slices.Values(queues), func(queue fragmentQueue) uint64 { return queue.owner }) {
			fragment.Owner, fragment.Version, fragment.Entry = queue.owner, queue.expiredVersion, nil
			if fragment.Version != 0 && !yield(element) {
				return
			}
			for _, position := range queue.selectFragments(Range{After: after}) {
				fragment.Version, fragment.Entry = position.version, queue.getRecord(position).Data
				if !yield(element) {
					return
				}
			}
		}
	}
}

func encodeHistoryChunk(chunk chunk) *storedpb.HistoryElement {
	message := &storedpb.HistoryChunk{Format: chunk.format, FirstVersion: chunk.firstVersion, Offsets: chunk.offsets, Data: chunk.data}
	return &storedpb.HistoryElement{Element: &storedpb.HistoryElement_Chunk{Chunk: message}}
}

// LoadElement adds an element of CaptureElements or CaptureChanges. FinishLoad must follow the last one.
func (h *History) LoadElement(element *storedpb.HistoryElement) error {
	if header := element.GetHeader(); header != nil {
		h.symbols = append(h.symbols, header.Symbols...)
		h.archive.expiredVersion, h.archive.discardedVersion = header.ExpiredVersion, header.DiscardedVersion
		return nil
	}
	if stored := element.GetChunk(); stored != nil {
		if len(stored.Offsets) == 0 {
			h.trimWindow(stored.FirstVersion)
			return nil
		}
		return h.loadChunk(chunk{stored.Format, stored.FirstVersion, stored.Offsets, stored.Data})
	}
	if element.GetFragment() == nil {
		return errors.New("history element is empty")
	}
	return h.archive.loadFragment(element.GetFragment())
}

// FinishLoad orders the archive's queues by size.
func (h *History) FinishLoad() { heap.Init(&h.archive.queuesBySize) }

// loadFragment leaves the order of queuesBySize to FinishLoad.
func (a *archive) loadFragment(fragment *storedpb.ArchivedFragment) error {
	if fragment.Version == 0 {
		a.deleteOwner(fragment.Owner)
		return nil
	}
	queue := a.getOrAddQueue(fragment.Owner)
	if len(fragment.Entry) == 0 {
		for len(queue.Items) > 0 && queue.Items[0].version <= fragment.Version {
			a.size -= queue.popFragment().GetWeight()
		}
		queue.expiredVersion = fragment.Version
		return nil
	}
	if count := len(queue.Items); count > 0 && queue.Items[count-1].version >= fragment.Version {
		return fmt.Errorf("history fragment of version %d is out of order", fragment.Version)
	}
	a.size += queue.pushFragment(fragment.Version, fragment.Entry).GetWeight()
	return nil
}

func (h *History) loadChunk(loaded chunk) error {
	if loaded.format != format1 && loaded.format != format2 {
		return fmt.Errorf("history format %d, expected %d or %d", loaded.format, format1, format2)
	}
	if len(loaded.offsets) == 0 || !slices.IsSorted(loaded.offsets) || int(slices.Max(loaded.offsets)) > len(loaded.data) {
		return fmt.Errorf("history chunk of version %d has invalid offsets", loaded.firstVersion)
	}
	h.windowSize += loaded.getSize()
	if h.needsNewChunk(loaded.format, loaded.firstVersion) {
		h.chunks = append(h.chunks, loaded)
		return nil
	}
	last := &h.chunks[len(h.chunks)-1] // An increment continues it.
	for _, offset := range loaded.offsets {
		last.offsets = append(last.offsets, uint32(len(last.data))+offset-loaded.offsets[0])
	}
	last.data = append(last.data, loaded.data[loaded.offsets[0]:]...)
	return nil
}
