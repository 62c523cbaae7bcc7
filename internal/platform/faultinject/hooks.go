//go:build !faultinject

package faultinject

import "context"

// WaitBeforeRead is called before a switch reads from its controller stream.
func WaitBeforeRead(context.Context) {}
