package historystore

import (
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// A key is one of these bytes and its fields. Numbers have 8 bytes and are big-endian.
const (
	prefixBounds   = 'b' // No field: the storedpb.HistoryBounds.
	prefixDeletion = 'd' // Tenant name, a zero byte, version, tenant id: an index of the deletions of tenants.
	prefixExpiry   = 'e' // Owner: the version of its last evicted fragment.
	prefixOwner    = 'o' // Owner, version: an index of the fragments, without markers.
	prefixFragment = 'v' // Version, owner: a storedpb.StoredFragment.
	prefixExtent   = 'x' // Last version: a storedpb.HistoryExtent.
)

const numberSize = 8

func newKey(prefix byte, numbers ...uint64) []byte {
	return appendNumbers(append(make([]byte, 0, 1+2*numberSize), prefix), numbers...)
}

func appendNumbers(key []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

func newDeletionKey(tenantName []byte, numbers ...uint64) []byte {
	return appendNumbers(append(append([]byte{prefixDeletion}, tenantName...), 0), numbers...)
}

// getTrailingNumber returns the number that precedes the last skippedCount numbers of encoded, or 0 if that is too short.
func getTrailingNumber(encoded []byte, skippedCount int) uint64 {
	if start := len(encoded) - (skippedCount+1)*numberSize; start >= 0 {
		return binary.BigEndian.Uint64(encoded[start:])
	}
	return 0
}

// A batch is an atomic write. The methods of an unindexed pebble.Batch that add to it cannot fail.
type batch struct {
	*pebble.Batch
	buffer []byte
}

func (b *batch) setMessage(key []byte, message record.Message) {
	b.buffer = record.AppendMessage(b.buffer[:0], message)
	_ = b.Set(key, b.buffer, nil)
}

func (b *batch) deleteKey(key []byte) { _ = b.Delete(key, nil) }

func (b *batch) addFragment(fragment *storedpb.StoredFragment) {
	b.setMessage(newKey(prefixFragment, fragment.Version, fragment.Owner), fragment)
	if isMarker(fragment) {
		_ = b.Set(newKey(prefixExpiry, fragment.Owner), appendNumbers(nil, fragment.Version), nil)
	}
	visitIndexKeys(fragment, func(key []byte) { _ = b.Set(key, nil, nil) })
}

func (b *batch) deleteFragment(fragment *storedpb.StoredFragment) {
	b.deleteKey(newKey(prefixFragment, fragment.Version, fragment.Owner))
	visitIndexKeys(fragment, b.deleteKey)
}

func visitIndexKeys(fragment *storedpb.StoredFragment, visit func(key []byte)) {
	if isMarker(fragment) {
		return
	}
	visit(newKey(prefixOwner, fragment.Owner, fragment.Version))
	for _, part := range history.ListDeletedTenants(fragment) {
		visit(newDeletionKey([]byte(part.TenantName), fragment.Version, part.TenantId))
	}
}

// isMarker reports whether fragment stands for the evicted fragments of its owner.
func isMarker(fragment *storedpb.StoredFragment) bool { return fragment.FragmentCount == 0 }
