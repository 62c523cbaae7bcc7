package intent

import (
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
	captured := *h
	captured.archive.ownerExpiredVersions = *h.archive.ownerExpiredVersions.Copy()
	return concatenateSequences(
		encodeLater(&captured, encodeHistoryHeader),
		mapSequence(slices.Values(slices.Clone(h.chunks)), encodeHistoryChunk),
		mapSequence(h.archive.byVersion.Copy().Scan, encodeArchivedFragment),
	)
}

func encodeHistoryHeader(h *history) *storedpb.HistoryElement {
	header := &storedpb.HistoryHeader{
		Symbols: h.symbols, ExpiredVersion: h.archive.expiredVersion, Level1ExpiredVersion: h.archive.level1ExpiredVersion,
	}
	for owner, version := range h.archive.ownerExpiredVersions.Scan {
		header.ExpiredFragments = append(header.ExpiredFragments, &storedpb.ArchivedFragment{Owner: owner, Version: version})
	}
	return &storedpb.HistoryElement{Element: &storedpb.HistoryElement_Header{Header: header}}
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
		h.archive.expiredVersion, h.archive.level1ExpiredVersion = header.ExpiredVersion, header.Level1ExpiredVersion
		for _, expired := range header.ExpiredFragments {
			h.archive.ownerExpiredVersions.Set(expired.Owner, expired.Version)
		}
		return nil
	}
	if chunk := element.GetChunk(); chunk != nil {
		return h.loadChunk(historyChunk{chunk.Format, chunk.FirstVersion, chunk.Offsets, chunk.Data})
	}
	message := element.GetFragment()
	fragment := archivedFragment{message.GetOwner(), message.GetVersion(), message.GetEntry()}
	if _, isDuplicate := h.archive.byOwner.Get(fragment); isDuplicate || fragment.version == 0 {
		return errors.New("history element is empty or a duplicate")
	}
	h.archive.insertFragment(fragment)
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
