// Package flowtable defines the entries that the controller compiles and the
// table by which a switch forwards. It does no I/O and reads no clock.
//
// A segment is the set of entries of one network. The controller holds each
// segment as an EntrySet and encodes its changes as Updates. A switch applies
// them to a Table, which adds the lookup indexes and decides packets.
//
// Invariants:
//   - An EntrySet or a Table is immutable once returned, and shares unchanged
//     B-tree nodes with its predecessor, so a change costs O(change * log size).
//   - An entry is stored only in its canonical encoding. Lookups read the same
//     bytes that digests cover.
//   - A segment's digest is the sum of its entry hashes, and a table's digest is
//     the sum of its segment digests.
//   - An entry with an unknown kind, value or field is refused, because ignoring
//     a match field would widen a rule.
//   - A revision is never reused within a process.
package flowtable

// FormatVersion identifies the base encoding of entries, updates and entry hashes. The extensions of an entry
// do not change it: the feature level says which of them a switch can decode.
const FormatVersion = 1
