package updatelog

import "norvale.example/fabric/internal/wire/flowtable"

// A Delta refers to the updates of one call of Registry.CutDelta. It copies and encodes nothing, and needs no lock.
type Delta struct {
	// Digest is that of the resulting table.
	Digest flowtable.Digest
	// Size is about the number of bytes that ListUpdates returns.
	Size int
	// ReplacementCount is the number of segments that are sent whole, because the host lags further than their logs reach.
	ReplacementCount int

	updates  [][]byte
	segments []*Log // To be added, after updates.
}

func (d *Delta) addUpdates(updates []byte) {
	if len(updates) > 0 {
		d.updates, d.Size = append(d.updates, updates), d.Size+len(updates)
	}
}

func (d *Delta) addRemoval(networkID uint64) {
	d.addUpdates(flowtable.EncodeRemoval(flowtable.SegmentDigest{NetworkID: networkID}).Encoded)
}

func (d *Delta) addSegment(log *Log) {
	d.segments, d.Size = append(d.segments, log), d.Size+log.segment.Size()
}

func (d *Delta) addUpdatesAfter(log *Log, position Position) {
	if updates, isFound := log.listUpdatesAfter(position); isFound {
		d.addUpdates(updates)
		return
	}
	d.ReplacementCount++
	d.addRemoval(log.segment.NetworkID())
	d.addSegment(log)
}

// ListUpdates returns the parts of the delta's updates, which are shared and read-only. It may have to encode a segment.
// The result is valid until Reset.
func (d *Delta) ListUpdates() [][]byte {
	for _, log := range d.segments {
		d.updates = append(d.updates, log.ListAddition()...)
	}
	clear(d.segments)
	d.segments = d.segments[:0]
	return d.updates
}

// Reset empties d for another cut, and keeps its arrays.
func (d *Delta) Reset() {
	clear(d.updates)
	clear(d.segments)
	*d = Delta{updates: d.updates[:0], segments: d.segments[:0]}
}
