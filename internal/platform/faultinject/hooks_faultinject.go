//go:build faultinject

package faultinject

import (
	"context"
	"os"
)

var controlDirectory = os.Getenv(DirectoryVariable)

// WaitBeforeRead blocks while StopReadingFile exists.
func WaitBeforeRead(ctx context.Context) { WaitForRemoval(ctx, controlDirectory, StopReadingFile) }
