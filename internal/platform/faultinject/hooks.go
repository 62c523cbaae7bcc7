//go:build !faultinject

package faultinject

import "context"

// RecordSync is called after the file at path has been synced.
func RecordSync(string) error { return nil }

// RecordAppendSync is RecordSync for a preallocated file that is only appended to.
func RecordAppendSync(string) error { return nil }

// WaitBeforeRead is called before a switch reads from its controller stream.
func WaitBeforeRead(context.Context) {}
