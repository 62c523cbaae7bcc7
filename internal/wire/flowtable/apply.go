package flowtable

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"norvale.example/fabric/internal/wire/packed"
)

// Errors of Table.Apply, besides ErrMalformed.
var (
	ErrVersionMismatch = errors.New("delta does not follow the table's version")
	ErrDigestMismatch  = errors.New("table digest mismatch")
)

var errInvalidInstruction = fmt.Errorf("%w: an instruction is truncated or has an invalid operand", ErrMalformed)

const (
	// updatePartSize is how many bytes of a large sequence of updates are copied at a time.
	updatePartSize = 64 << 10
	// maxInstructionSize is far above the size of any entry that a request can create.
	maxInstructionSize = 16 << 20
)

// Apply returns the table that results from delta. It does not retain delta.Updates.
func (t *Table) Apply(delta Delta) (*Table, error) { return t.BeginDelta().Finish(delta) }

// A DeltaApplier applies a delta whose updates arrive in parts, without retaining them.
type DeltaApplier struct {
	next *Table
	// builder is set by the first update, so a delta without updates keeps the table's revision.
	builder tableBuilder
	// partial is the start of an instruction that continues in the next part.
	partial string
	// openBlock replaces partial if the table has a SegmentCache.
	openBlock []byte
	// lastBlock, unless it is nil, has produced the selected segment.
	lastBlock *cachedBlock
	err       error
}

// BeginDelta returns a DeltaApplier for a delta that follows t.
func (t *Table) BeginDelta() *DeltaApplier { return &DeltaApplier{next: new(*t)} }

// AddUpdates applies the next part of the updates, which may end anywhere. Finish reports any error.
func (a *DeltaApplier) AddUpdates(updates []byte) { a.addUpdates(updates, false) }

func (a *DeltaApplier) addUpdates(updates []byte, isLast bool) {
	if a.next.cache != nil {
		a.addSharedUpdates(updates, isLast)
		return
	}
	for len(updates) > 0 && a.err == nil {
		if a.builder.table == nil {
			a.builder = newTableBuilder(a.next)
		}
		size := min(len(updates), updatePartSize)
		var part strings.Builder
		part.Grow(len(a.partial) + size)
		part.WriteString(a.partial)
		part.Write(updates[:size])
		a.partial, a.err = a.builder.executeUpdates(part.String())
		updates = updates[size:]
	}
}

// Finish returns the resulting table. delta.Updates is the last part of the updates. The applier is unusable afterwards.
func (a *DeltaApplier) Finish(delta Delta) (*Table, error) {
	next := a.next
	if delta.BaseVersion != next.version || delta.Version < next.version {
		return nil, fmt.Errorf("%w: table version=%d, delta base_version=%d version=%d",
			ErrVersionMismatch, next.version, delta.BaseVersion, delta.Version)
	}
	a.addUpdates(delta.Updates, true)
	if a.err == nil && a.partial != "" {
		a.err = errInvalidInstruction
	}
	if a.err != nil {
		return nil, fmt.Errorf("delta to version %d: %w", delta.Version, a.err)
	}
	if next.digest != delta.Digest {
		return nil, fmt.Errorf("%w at version %d: computed %s, expected %s", ErrDigestMismatch, delta.Version, next.digest, delta.Digest)
	}
	a.builder.buildIndexes()
	next.version = delta.Version
	return next, nil
}

// BuildTable returns the table of hostID that consists of sets. It omits malformed entries.
func BuildTable(hostID, version uint64, sets ...*EntrySet) *Table {
	table := NewTable(hostID)
	table.version = version
	builder := newTableBuilder(table)
	for _, set := range sets {
		builder.selectSegment(set.networkID)
		for entry := range set.All() {
			if entry.validate() == nil {
				builder.putEntry(entry)
			}
		}
	}
	builder.buildIndexes()
	return table
}

// A tableBuilder modifies an unpublished table. A segment that has the table's
// revision is already private to it and is modified in place.
type tableBuilder struct {
	table    *Table
	selected *segment
	modified []*segment
	// newPages has the entries of selected for as long as that is new and their keys ascend, as in a whole segment. Otherwise it is nil.
	newPages *packed.Builder
	lastKey  Key
}

var pageBuilders = sync.Pool{New: func() any { return new(packed.Builder) }}

// finishNewPages precedes any use of the selected segment's entries.
func (b *tableBuilder) finishNewPages() {
	if b.newPages != nil {
		b.selected.entries = b.newPages.Finish()
		pageBuilders.Put(b.newPages)
		b.newPages = nil
	}
}

// storeEntry is EntrySet.put on the selected segment.
func (b *tableBuilder) storeEntry(key Key, entry Entry) (previous Entry) {
	if b.newPages == nil || key.compare(b.lastKey) <= 0 {
		b.finishNewPages()
		return b.selected.put(entry)
	}
	b.newPages.Append(string(key.store(new(storedKey))), []byte(entry))
	b.selected.addToDigest(entry)
	b.lastKey = key
	return ""
}

func newTableBuilder(table *Table) tableBuilder {
	table.revision = lastRevision.Add(1)
	table.segments.cloneForWrite()
	table.localEndpoints.cloneForWrite()
	return tableBuilder{table: table}
}

// executeUpdates returns the rest of updates from the first instruction that it cannot decode.
func (b *tableBuilder) executeUpdates(updates string) (rest string, err error) {
	for updates != "" {
		input := decoder{input: updates}
		next := input.readInstruction()
		if input.failure != "" {
			break
		}
		if err := b.executeInstruction(next); err != nil {
			return "", err
		}
		updates = input.input
	}
	if len(updates) > maxInstructionSize {
		return "", errInvalidInstruction
	}
	return updates, nil
}

func (b *tableBuilder) executeInstruction(next instruction) error {
	switch {
	case next.opcode == opcodeSelectSegment:
		b.selectSegment(next.networkID)
	case next.opcode == opcodeRemoveSegment:
		b.removeSegment(next.networkID)
	case next.opcode == opcodeDeleteEntry && b.selected != nil:
		b.deleteEntry(next.key)
	case next.opcode == opcodePutEntry && b.selected != nil:
		if err := next.entry.validate(); err != nil {
			return fmt.Errorf("network %d: %w", b.selected.networkID, err)
		}
		b.putEntry(next.entry)
	default:
		return fmt.Errorf("%w: unexpected opcode %d", ErrMalformed, next.opcode)
	}
	return nil
}

func (b *tableBuilder) selectSegment(networkID uint64) {
	b.finishNewPages()
	installed, found := b.table.segments.Get(networkID)
	switch {
	case !found:
		b.selected, b.newPages, b.lastKey = newSegment(networkID, b.table.revision), pageBuilders.Get().(*packed.Builder), Key{}
	case installed.revision != b.table.revision:
		b.selected = installed.clone(b.table.revision)
	default:
		b.selected = installed
		return
	}
	b.modified = append(b.modified, b.selected)
	b.table.segments.Set(networkID, b.selected)
}

func (b *tableBuilder) buildIndexes() {
	b.finishNewPages()
	for _, modified := range b.modified {
		modified.finishClassifiers()
	}
}

func (b *tableBuilder) removeSegment(networkID uint64) {
	b.finishNewPages()
	b.selected = nil
	removed, found := b.table.segments.Delete(networkID)
	if !found {
		return
	}
	b.table.digest = b.table.digest.Subtract(removed.digest)
	b.table.virtualIPCount -= removed.virtualIPCount
	// Either the host or the segment may have thousands of ports.
	if removed.Len() >= b.table.localEndpoints.Len() {
		for _, id := range b.table.localEndpoints.Keys() {
			b.removeLocalEndpoint(networkID, id)
		}
		return
	}
	for _, kind := range endpointKinds {
		for id := range removed.iterateKind(kind) {
			b.removeLocalEndpoint(networkID, id)
		}
	}
}

func (b *tableBuilder) putEntry(entry Entry) {
	entry = Entry(strings.Clone(string(entry))) // An index must not retain the whole part or page.
	key, previousDigest := entry.Key(), b.selected.digest
	b.recordChange(b.storeEntry(key, entry), entry, previousDigest)
	if !key.Kind.IsEndpoint() {
		return
	}
	if endpoint := entry.decodeEndpoint(b.selected.networkID); endpoint.isBoundTo(b.table.hostID) {
		b.table.localEndpoints.Set(endpoint.ID, localEntry{networkID: endpoint.NetworkID, entry: entry})
		b.table.localRevision = b.table.revision
	}
}

func (b *tableBuilder) deleteEntry(key Key) {
	b.finishNewPages()
	previousDigest := b.selected.digest
	b.recordChange(b.selected.delete(key), "", previousDigest)
}

// recordChange completes a put or delete on the selected segment, which had previousDigest before it. Either entry may be "".
func (b *tableBuilder) recordChange(removed, added Entry, previousDigest Digest) {
	b.table.digest = b.table.digest.Subtract(previousDigest).Add(b.selected.digest)
	b.table.virtualIPCount -= b.selected.virtualIPCount
	b.selected.updateIndexes(removed, added)
	b.table.virtualIPCount += b.selected.virtualIPCount
	if removed != "" && removed.Key().Kind.IsEndpoint() {
		b.removeLocalEndpoint(b.selected.networkID, removed.Key().ID)
	}
}

func (b *tableBuilder) removeLocalEndpoint(networkID, id uint64) {
	if local, found := b.table.localEndpoints.Get(id); found && local.networkID == networkID {
		b.table.localEndpoints.Delete(id)
		b.table.localRevision = b.table.revision
	}
}
