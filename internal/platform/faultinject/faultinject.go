// Package faultinject holds the hooks for faults that cannot be caused from outside a process. They
// are empty unless the program is built with the tag "faultinject", which shipped programs are not.
//
// To simulate a power loss, the hooks keep an image of each file as of its last sync. After killing
// the process, the lab writes the images back over the files.
package faultinject

import (
	"fmt"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// DirectoryVariable names the environment variable that holds a node's control directory.
const DirectoryVariable = "FABRIC_FAULT_DIRECTORY"

// Names within a control directory.
const (
	StopReadingFile = "stop-reading" // While it exists, WaitBeforeRead blocks.
	StallSyncFile   = "stall-sync"   // While it exists, syncs block and their data stays out of the images.
	ImageDirectory  = "disk-images"
)

// GetImagePath returns the path of the image of the file at path. It does not change if the file is renamed.
func GetImagePath(controlDirectory, path string) (string, error) {
	var attributes unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &attributes); err != nil {
		return "", fmt.Errorf("statx %s: %w", path, err)
	}
	return filepath.Join(controlDirectory, ImageDirectory, fmt.Sprintf("%d-%d.%d", attributes.Ino, attributes.Btime.Sec, attributes.Btime.Nsec)), nil
}
