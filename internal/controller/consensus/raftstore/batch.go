package raftstore

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// State is what a replica stores beside its entries. Every log record holds all of it.
type State struct {
	ID                 uint64
	Term, Vote, Commit uint64
	// PeerAcknowledgments has at most one element for each peer.
	PeerAcknowledgments []Acknowledgment
}

// An Acknowledgment is the latest state that the replica with ID declared durable: its Term, and in
// that term its Vote and the entry with Index and LogTerm. Zero means not observed.
type Acknowledgment struct {
	ID      uint64 `json:"id"`
	Term    uint64 `json:"term"`
	Vote    uint64 `json:"vote"`
	Index   uint64 `json:"index"`
	LogTerm uint64 `json:"log_term"`
}

// A batch is one log record: the format version, then a raftpb.Message as the container of the fields.
type batch struct {
	State
	// resetIndex is the index of the last snapshot that superseded the whole log.
	resetIndex uint64
	// requiresEndMark is set in every record that this release writes. The previous release ignores its field.
	requiresEndMark bool
	// Each entry replaces the earlier ones with an equal or greater index.
	entries []*raftpb.Entry
}

func encodeBatch(b batch) ([]byte, error) {
	message := &raftpb.Message{
		From: &b.ID, Term: &b.Term, Vote: &b.Vote, Commit: &b.Commit,
		Index: &b.resetIndex, Reject: &b.requiresEndMark, Entries: b.entries,
	}
	for _, a := range b.PeerAcknowledgments {
		response := &raftpb.Message{From: &a.ID, Term: &a.Term, Vote: &a.Vote, Index: &a.Index, LogTerm: &a.LogTerm}
		message.Responses = append(message.Responses, response)
	}
	return proto.MarshalOptions{}.MarshalAppend([]byte{formatVersion}, message)
}

func decodeBatch(record []byte) (batch, error) {
	if len(record) == 0 {
		return batch{}, fmt.Errorf("%w: empty record", ErrCorrupt)
	}
	if err := checkFormatVersion(int(record[0])); err != nil {
		return batch{}, err
	}
	var m raftpb.Message
	if err := proto.Unmarshal(record[1:], &m); err != nil {
		return batch{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	state := State{ID: m.GetFrom(), Term: m.GetTerm(), Vote: m.GetVote(), Commit: m.GetCommit()}
	for _, a := range m.Responses {
		acknowledgment := Acknowledgment{a.GetFrom(), a.GetTerm(), a.GetVote(), a.GetIndex(), a.GetLogTerm()}
		state.PeerAcknowledgments = append(state.PeerAcknowledgments, acknowledgment)
	}
	return batch{State: state, resetIndex: m.GetIndex(), requiresEndMark: m.GetReject(), entries: m.Entries}, nil
}

// mergeBatch applies next to b, whose entries are consecutive and stay so.
func (b *batch) mergeBatch(next batch) error {
	if next.resetIndex != b.resetIndex {
		b.entries = nil
	}
	b.State, b.resetIndex = next.State, next.resetIndex
	b.requiresEndMark = b.requiresEndMark || next.requiresEndMark
	for _, entry := range next.entries {
		if len(b.entries) > 0 {
			keptCount := max(entry.GetIndex(), b.entries[0].GetIndex()) - b.entries[0].GetIndex()
			if keptCount > uint64(len(b.entries)) {
				return fmt.Errorf("%w: entries before index %d are missing", ErrCorrupt, entry.GetIndex())
			}
			b.entries = b.entries[:keptCount]
		}
		b.entries = append(b.entries, entry)
	}
	return nil
}

// alignWithSnapshot reduces the merged log to the entries after snapshot. The snapshot can be newer
// than the log, because the two files are not written atomically.
func (b *batch) alignWithSnapshot(snapshot Header) error {
	if len(b.entries) > 0 && b.entries[0].GetIndex() > snapshot.Index+1 {
		return fmt.Errorf("%w: log starts at index %d, snapshot ends at %d", ErrCorrupt, b.entries[0].GetIndex(), snapshot.Index)
	}
	if len(b.entries) > 0 && b.entries[0].GetIndex() <= snapshot.Index {
		offset := snapshot.Index - b.entries[0].GetIndex()
		if offset < uint64(len(b.entries)) && b.entries[offset].GetTerm() == snapshot.Term {
			b.entries = slices.Clone(b.entries[offset+1:])
		} else {
			b.entries, b.resetIndex = nil, snapshot.Index
		}
	}
	if lastIndex := snapshot.Index + uint64(len(b.entries)); b.ID == 0 || b.Commit > lastIndex {
		return fmt.Errorf("%w: log of id %d ends at index %d and has commit index %d", ErrCorrupt, b.ID, lastIndex, b.Commit)
	}
	if b.Term < snapshot.Term {
		b.Term, b.Vote = snapshot.Term, 0
	}
	b.Commit = max(b.Commit, snapshot.Index)
	return nil
}

func checkFormatVersion(version int) error {
	if version != formatVersion {
		return fmt.Errorf("%w %d, expected %d", ErrUnsupportedFormat, version, formatVersion)
	}
	return nil
}
