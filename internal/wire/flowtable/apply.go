package flowtable

import (
	"errors"
	"fmt"
	"strings"
)

// Errors of Table.Apply, besides ErrMalformed.
var (
	ErrVersionMismatch = errors.New("delta does not follow the table's version")
	ErrDigestMismatch  = errors.New("table digest mismatch")
)

// Apply returns the table that results from delta. It does not retain delta.Updates.
func (t *Table) Apply(delta Delta) (*Table, error) {
	if delta.BaseVersion != t.version || delta.Version < t.version {
		return nil, fmt.Errorf("%w: table version=%d, delta base_version=%d version=%d",
			ErrVersionMismatch, t.version, delta.BaseVersion, delta.Version)
	}
	next := *t
	next.version = delta.Version
	if len(delta.Updates) > 0 {
		builder := newTableBuilder(&next)
		if err := builder.executeUpdates(string(delta.Updates)); err != nil {
			return nil, fmt.Errorf("delta to version %d: %w", delta.Version, err)
		}
		builder.buildIndexes()
	}
	if next.digest != delta.Digest {
		return nil, fmt.Errorf("%w at version %d: computed %s, expected %s", ErrDigestMismatch, delta.Version, next.digest, delta.Digest)
	}
	return &next, nil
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
}

func newTableBuilder(table *Table) tableBuilder {
	table.revision = lastRevision.Add(1)
	table.segments.cloneForWrite()
	table.localPorts.cloneForWrite()
	return tableBuilder{table: table}
}

func (b *tableBuilder) executeUpdates(updates string) error {
	instructions := decoder{input: updates}
	for instructions.input != "" {
		switch opcode := instructions.readUvarint(); {
		case opcode == opcodeSelectSegment:
			b.selectSegment(instructions.readUvarint())
		case opcode == opcodeRemoveSegment:
			b.removeSegment(instructions.readUvarint())
		case opcode == opcodeDeleteEntry && b.selected != nil:
			b.deleteEntry(instructions.readKey())
		case opcode == opcodePutEntry && b.selected != nil:
			// The copy keeps one long-lived entry from retaining the whole delta.
			entry := Entry(strings.Clone(instructions.readString()))
			if err := entry.validate(); err != nil {
				return fmt.Errorf("network %d: %w", b.selected.networkID, err)
			}
			b.putEntry(entry)
		default:
			return fmt.Errorf("%w: unexpected opcode %d", ErrMalformed, opcode)
		}
	}
	return instructions.finish()
}

func (b *tableBuilder) selectSegment(networkID uint64) {
	installed, found := b.table.segments.Get(networkID)
	switch {
	case !found:
		installed = newSegment(networkID, b.table.revision)
	case installed.revision != b.table.revision:
		installed = installed.clone(b.table.revision)
	}
	b.modified = append(b.modified, installed)
	b.table.segments.Set(networkID, installed)
	b.selected = installed
}

func (b *tableBuilder) buildIndexes() {
	for _, modified := range b.modified {
		modified.classifiers[Ingress].buildIndexes()
		modified.classifiers[Egress].buildIndexes()
	}
}

func (b *tableBuilder) removeSegment(networkID uint64) {
	b.selected = nil
	removed, found := b.table.segments.Delete(networkID)
	if !found {
		return
	}
	b.table.digest = b.table.digest.Subtract(removed.digest)
	// Either the host or the segment may have thousands of ports.
	listPortIDs := b.table.localPorts.Keys
	if ports := &removed.entries[KindPort]; ports.Len() < b.table.localPorts.Len() {
		listPortIDs = ports.Keys
	}
	for _, portID := range listPortIDs() {
		b.removeLocalPort(networkID, portID)
	}
}

func (b *tableBuilder) putEntry(entry Entry) {
	previousDigest := b.selected.digest
	b.retireEntry(b.selected.put(entry), previousDigest)
	b.selected.addToIndexes(entry)
	if entry.Key().Kind != KindPort {
		return
	}
	if endpoint := entry.decodeEndpoint(b.selected.networkID); endpoint.isBoundTo(b.table.hostID) {
		b.table.localPorts.Set(endpoint.PortID, localPortEntry{networkID: endpoint.NetworkID, entry: entry})
		b.table.localPortRevision = b.table.revision
	}
}

func (b *tableBuilder) deleteEntry(key Key) {
	previousDigest := b.selected.digest
	b.retireEntry(b.selected.delete(key), previousDigest)
}

// retireEntry completes a put or delete on the selected segment, which had
// previousDigest before it and has lost entry (or "").
func (b *tableBuilder) retireEntry(entry Entry, previousDigest Digest) {
	b.table.digest = b.table.digest.Subtract(previousDigest).Add(b.selected.digest)
	if entry == "" {
		return
	}
	b.selected.removeFromIndexes(entry)
	if key := entry.Key(); key.Kind == KindPort {
		b.removeLocalPort(b.selected.networkID, key.ID)
	}
}

func (b *tableBuilder) removeLocalPort(networkID, portID uint64) {
	if local, found := b.table.localPorts.Get(portID); found && local.networkID == networkID {
		b.table.localPorts.Delete(portID)
		b.table.localPortRevision = b.table.revision
	}
}
