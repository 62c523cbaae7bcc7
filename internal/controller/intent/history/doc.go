// Package history stores an encoded entry for each version, within a limit on bytes that tenants share fairly.
//
// Stored bytes are never overwritten, so a snapshot or a copy reads them without a lock.
package history
