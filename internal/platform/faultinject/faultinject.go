// Package faultinject holds the hooks for faults that cannot be caused from outside a process. They
// are empty unless the program is built with the tag "faultinject", which shipped programs are not.
package faultinject

import (
	"context"
	"os"
	"path/filepath"
	"time"
)

// DirectoryVariable names the environment variable that holds a node's control directory.
const DirectoryVariable = "FABRIC_FAULT_DIRECTORY"

// IDSeedVariable names the environment variable that replaces the random seed of a new cluster's ids.
const IDSeedVariable = "FABRIC_ID_SEED"

// StopReadingFile names the file in a control directory that makes WaitBeforeRead block.
const StopReadingFile = "stop-reading"

// WaitForRemoval blocks while controlDirectory has a file with the given name.
func WaitForRemoval(ctx context.Context, controlDirectory, name string) {
	for controlDirectory != "" && ctx.Err() == nil {
		if _, err := os.Stat(filepath.Join(controlDirectory, name)); err != nil {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}
