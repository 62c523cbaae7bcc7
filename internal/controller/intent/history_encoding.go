package intent

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"norvale.example/fabric/internal/controller/intent/storedpb"
)

func defineHistorySection(name protoreflect.Name, getHistory func(*State) *history) snapshotSection {
	return defineSection(name,
		func(s *State) iter.Seq[*storedpb.HistoryElement] { return getHistory(s).captureElements() },
		func(s *State, element *storedpb.HistoryElement) error { return getHistory(s).loadElement(element) })
}

func (h *history) captureElements() iter.Seq[*storedpb.HistoryElement] {
	header := &storedpb.HistoryHeader{
		Symbols: h.symbols, ExpiredVersion: h.archive.expiredVersion, DiscardedVersion: h.archive.discardedVersion,
	}
	queues := mapSlice(h.archive.queuesBySize, func(queue *fragmentQueue) fragmentQueue { return *queue })
	return concatenateSequences(
		slices.Values([]*storedpb.HistoryElement{{Element: &storedpb.HistoryElement_Header{Header: header}}}),
		mapSequence(slices.Values(slices.Clone(h.chunks)), encodeHistoryChunk),
		mapSequence(iterateStoredFragments(queues), encodeArchivedFragment),
	)
}

// iterateStoredFragments yields, in owner order, each queue's last evicted fragment without its entry, and then its fragments.
func iterateStoredFragments(queues []fragmentQueue) iter.Seq[archivedFragment] {
	return func(yield func(archivedFragment) bool) {
		compareOwners := func(a, b fragmentQueue) int { return cmp.Compare(a.owner, b.owner) }
		for _, queue := range slices.SortedFunc(slices.Values(queues), compareOwners) {
			for _, fragment := range append([]archivedFragment{{owner: queue.owner, version: queue.expiredVersion}}, queue.items...) {
				if fragment.version != 0 && !yield(fragment) {
					return
				}
			}
		}
	}
}

func encodeHistoryChunk(chunk historyChunk) *storedpb.HistoryElement {
	message := &storedpb.HistoryChunk{Format: chunk.format, FirstVersion: chunk.firstVersion, Offsets: chunk.offsets, Data: chunk.data}
	return &storedpb.HistoryElement{Element: &storedpb.HistoryElement_Chunk{Chunk: message}}
}

func encodeArchivedFragment(fragment archivedFragment) *storedpb.HistoryElement {
	message := &storedpb.ArchivedFragment{Owner: fragment.owner, Version: fragment.version, Entry: fragment.entry}
	return &storedpb.HistoryElement{Element: &storedpb.HistoryElement_Fragment{Fragment: message}}
}

func (h *history) loadElement(element *storedpb.HistoryElement) error {
	if header := element.GetHeader(); header != nil {
		h.symbols = header.Symbols
		h.archive.expiredVersion, h.archive.discardedVersion = header.ExpiredVersion, header.DiscardedVersion
		return nil
	}
	if chunk := element.GetChunk(); chunk != nil {
		return h.loadChunk(historyChunk{chunk.Format, chunk.FirstVersion, chunk.Offsets, chunk.Data})
	}
	message := element.GetFragment()
	fragment := archivedFragment{message.GetOwner(), message.GetVersion(), message.GetEntry()}
	queue := h.archive.getOrAddQueue(fragment.owner)
	switch {
	case fragment.version == 0 || len(queue.selectFragments(HistoryQuery{After: fragment.version - 1})) > 0:
		return errors.New("history element is empty or out of order")
	case len(fragment.entry) == 0:
		queue.expiredVersion = fragment.version
	default:
		h.archive.insertFragment(fragment)
	}
	return nil
}

func (h *history) loadChunk(chunk historyChunk) error {
	if chunk.format != historyFormat1 && chunk.format != historyFormat2 {
		return fmt.Errorf("history format %d, expected %d or %d", chunk.format, historyFormat1, historyFormat2)
	}
	if len(chunk.offsets) == 0 || !slices.IsSorted(chunk.offsets) || int(slices.Max(chunk.offsets)) > len(chunk.data) {
		return fmt.Errorf("history chunk of version %d has invalid offsets", chunk.firstVersion)
	}
	h.chunks = append(h.chunks, chunk)
	h.windowSize += chunk.getSize()
	return nil
}
