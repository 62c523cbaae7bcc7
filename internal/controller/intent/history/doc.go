// Package history holds an encoded entry for each version in memory, and reads it together with the entries that have moved to disk.
//
// The bytes of an entry are never overwritten, so a snapshot or a copy reads them without a lock.
package history
