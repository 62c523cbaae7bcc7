package agent

import (
	"slices"
	"time"

	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// minRetainedSize is the size up to which a delta is retained for the store, however small the table is.
	minRetainedSize = 1 << 20
	// progressReportInterval separates the answers to the chunks of one delta. An answer costs half as much as a chunk.
	progressReportInterval = 100 * time.Millisecond
)

// A deltaAssembler applies the update chunks of one stream as they arrive, so that building a table overlaps its
// transfer and needs little memory besides that table.
type deltaAssembler struct {
	// applier is nil unless a delta from base is partly received.
	applier *flowtable.DeltaApplier
	base    *flowtable.Table
	// chunks are retained while size <= maxRetainedSize.
	chunks                [][]byte
	size, maxRetainedSize int
	progressReportTime    time.Time
}

func (a *deltaAssembler) hasChunks() bool { return a.applier != nil }

// isProgressReportDue reports whether the latest chunk must be answered, and if so records that.
func (a *deltaAssembler) isProgressReportDue(now time.Time) bool {
	if now.Sub(a.progressReportTime) < progressReportInterval {
		return false
	}
	a.progressReportTime = now
	return true
}

// addChunk takes the next chunk of a delta from base. It does not retain chunk. needsDelta is the result of Store.NeedsDeltas.
func (a *deltaAssembler) addChunk(base *flowtable.Table, chunk []byte, needsDelta bool) {
	if !a.hasChunks() {
		*a = deltaAssembler{applier: base.BeginDelta(), base: base}
		if needsDelta { // Beyond this size, the new table costs the store at most twice as much as the delta.
			a.maxRetainedSize = max(minRetainedSize, base.Size())
		}
	}
	a.applier.AddUpdates(chunk)
	a.size += len(chunk)
	if a.size > a.maxRetainedSize {
		a.chunks = nil
	} else {
		a.chunks = append(a.chunks, slices.Clone(chunk))
	}
}

// finish returns the table after the chunks and last. wholeDelta includes the chunks, and is nil if they were not retained.
func (a *deltaAssembler) finish(base *flowtable.Table, last flowtable.Delta) (_ *flowtable.Table, wholeDelta *flowtable.Delta, _ error) {
	if !a.hasChunks() {
		table, err := base.Apply(last)
		return table, &last, err
	}
	received := *a
	*a = deltaAssembler{}
	if received.base != base {
		return nil, nil, errTableChanged
	}
	table, err := received.applier.Finish(last)
	if err != nil || received.chunks == nil {
		return table, nil, err
	}
	last.Updates = slices.Concat(append(received.chunks, last.Updates)...)
	return table, &last, nil
}
