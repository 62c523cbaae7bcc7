package flowtable

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// EncodeSnapshot returns the delta that turns NewTable into t.
func (t *Table) EncodeSnapshot() Delta {
	delta := Delta{Version: t.version, Digest: t.digest}
	delta.Updates = slices.Grow(delta.Updates, t.ComputeSnapshotSize())
	t.VisitSnapshotParts(func(part []byte) { delta.Updates = append(delta.Updates, part...) })
	return delta
}

// VisitSnapshotParts calls visit with consecutive parts of the updates of EncodeSnapshot. A part is valid during its call.
func (t *Table) VisitSnapshotParts(visit func(part []byte)) {
	var encoder updateEncoder
	for set := range t.Segments() {
		encoder.networkID, encoder.entryCount = set.networkID, 0
		for entry := range set.All() {
			encoder.addPut(entry)
			visit(encoder.buffer)
			encoder.buffer = encoder.buffer[:0]
		}
	}
}

// ComputeSnapshotSize returns the length of the updates of EncodeSnapshot. It reads no entry's bytes.
func (t *Table) ComputeSnapshotSize() (size int) {
	const opcodeSize = 1
	for set := range t.Segments() {
		if set.Len() > 0 {
			size += opcodeSize + protowire.SizeVarint(set.networkID)
		}
		for entry := range set.All() {
			size += opcodeSize + protowire.SizeBytes(len(entry))
		}
	}
	return size
}
