// Package durable provides crash-safe file operations: synchronization, atomic replacement, versioned
// JSON files, directory locking and detection of restored copies.
package durable
