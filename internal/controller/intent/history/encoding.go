package history

import (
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
		encodeFragments(queues),
	)
}

// encodeFragments yields, in owner order, each queue's last evicted fragment without its entry, and then its fragments.
func encodeFragments(queues []fragmentQueue) iter.Seq[*storedpb.HistoryElement] {
	return func(yield func(*storedpb.HistoryElement) bool) {
		fragment := new(storedpb.ArchivedFragment)
		element := &storedpb.HistoryElement{Element: &storedpb.HistoryElement_Fragment{Fragment: fragment}}
		for queue := range collection.SortLater(slices.Values(queues), func(queue fragmentQueue) uint64 { return queue.owner }) {
			fragment.Owner, fragment.Version, fragment.Entry = queue.owner, queue.expiredVersion, nil
			if fragment.Version != 0 && !yield(element) {
				return
			}
			for _, position := range queue.Items {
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

// LoadElement adds an element of CaptureElements.
func (h *History) LoadElement(element *storedpb.HistoryElement) error {
	if header := element.GetHeader(); header != nil {
		h.symbols = header.Symbols
		h.archive.expiredVersion, h.archive.discardedVersion = header.ExpiredVersion, header.DiscardedVersion
		return nil
	}
	if stored := element.GetChunk(); stored != nil {
		return h.loadChunk(chunk{stored.Format, stored.FirstVersion, stored.Offsets, stored.Data})
	}
	fragment := element.GetFragment()
	queue := h.archive.getOrAddQueue(fragment.GetOwner())
	switch version := fragment.GetVersion(); {
	case version == 0 || len(queue.selectFragments(Range{After: version - 1})) > 0:
		return errors.New("history element is empty or out of order")
	case len(fragment.Entry) == 0:
		queue.expiredVersion = version
	default:
		h.archive.insertFragment(fragment.Owner, version, fragment.Entry)
	}
	return nil
}

func (h *History) loadChunk(chunk chunk) error {
	if chunk.format != format1 && chunk.format != format2 {
		return fmt.Errorf("history format %d, expected %d or %d", chunk.format, format1, format2)
	}
	if len(chunk.offsets) == 0 || !slices.IsSorted(chunk.offsets) || int(slices.Max(chunk.offsets)) > len(chunk.data) {
		return fmt.Errorf("history chunk of version %d has invalid offsets", chunk.firstVersion)
	}
	h.chunks = append(h.chunks, chunk)
	h.windowSize += chunk.getSize()
	return nil
}
