//go:build !faultinject

package faultinject

import "context"

// WaitBeforeRead is called before a switch reads from its controller stream.
func WaitBeforeRead(context.Context) {}

// OverrideIDSeed lets a test give two clusters the same ids, as earlier releases did.
func OverrideIDSeed(seed uint64) uint64 { return seed }
