//go:build faultinject

package faultinject

import (
	"context"
	"os"
	"strconv"
)

var controlDirectory = os.Getenv(DirectoryVariable)

// WaitBeforeRead blocks while StopReadingFile exists.
func WaitBeforeRead(ctx context.Context) { WaitForRemoval(ctx, controlDirectory, StopReadingFile) }

// OverrideIDSeed returns the number in IDSeedVariable, or else seed.
func OverrideIDSeed(seed uint64) uint64 {
	if override, err := strconv.ParseUint(os.Getenv(IDSeedVariable), 10, 64); err == nil {
		return override
	}
	return seed
}
