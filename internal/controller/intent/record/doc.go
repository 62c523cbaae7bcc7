// Package record defines the resources of the state, and their stored form (storedpb/records.proto).
//
// Invariants:
//   - A record is immutable once stored.
//   - Its Version is that of the last transaction that wrote it.
package record
