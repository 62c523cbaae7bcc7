package consensus

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// An entry's content is the format version, the proposing engine's nonce, its sequence number and
// the body. A membership change is wrapped in a raftpb.ConfChange.
const (
	entryFormatVersion = 1
	entryHeaderSize    = 1 + 8 + 8
)

type entryContent struct {
	nonce, sequence uint64
	body            []byte
}

func isMembershipChange(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChange }

func encodeEntry(entryType raftpb.EntryType, content entryContent) (entry *raftpb.Entry, err error) {
	data := append(make([]byte, 0, entryHeaderSize+len(content.body)), entryFormatVersion)
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, content.nonce), content.sequence)
	data = append(data, content.body...)
	if entryType == raftpb.EntryConfChange {
		data, err = proto.Marshal(&raftpb.ConfChange{Context: data})
		return &raftpb.Entry{Type: &entryType, Data: data}, err
	}
	return &raftpb.Entry{Data: data}, nil
}

func decodeEntry(entry *raftpb.Entry) (entryContent, error) {
	data := entry.Data
	if isMembershipChange(entry) {
		var change raftpb.ConfChange
		if err := proto.Unmarshal(data, &change); err != nil {
			return entryContent{}, fmt.Errorf("decode log entry %d: %w", entry.GetIndex(), err)
		}
		data = change.Context
	}
	if len(data) < entryHeaderSize || data[0] != entryFormatVersion {
		return entryContent{}, fmt.Errorf("log entry %d does not have format version %d", entry.GetIndex(), entryFormatVersion)
	}
	return entryContent{binary.BigEndian.Uint64(data[1:]), binary.BigEndian.Uint64(data[9:]), data[entryHeaderSize:]}, nil
}
