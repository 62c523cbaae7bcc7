package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func FuzzDecodeEntry(f *testing.F) {
	for _, entryType := range []raftpb.EntryType{raftpb.EntryNormal, raftpb.EntryConfChange} {
		entry, err := encodeEntry(entryType, entryContent{nonce: 1, sequence: 2, body: []byte("body")})
		require.NoError(f, err)
		f.Add(int32(entryType), entry.Data)
	}
	f.Fuzz(func(t *testing.T, typeNumber int32, data []byte) {
		entryType := raftpb.EntryType(typeNumber)
		expected, err := decodeEntry(&raftpb.Entry{Type: &entryType, Data: data})
		if err != nil {
			return
		}
		entry, err := encodeEntry(entryType, expected)
		require.NoError(t, err)
		actual, err := decodeEntry(entry)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
