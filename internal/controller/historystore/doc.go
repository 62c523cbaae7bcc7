// Package historystore keeps a replica's history on disk, in a Pebble database.
//
// A Store follows the state: it appends the versions in the state's tail, and fetches from other replicas those that the tail lacks.
//
// Invariants:
//   - The database is a cache. After damage, or if its hashes contradict the state, it is deleted and fetched again.
//   - Its extents cover every version up to the last without a gap, and each lost fragment is covered by the bounds or by a marker.
//   - A read gets an answer only from a database that has been verified against the state that the read started from.
//   - The state discards a version only after the database has synced it.
package historystore
