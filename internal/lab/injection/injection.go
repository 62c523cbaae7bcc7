// Package injection causes the faults that act on a node's files: damaged disks, and the control
// files that only programs built with the tag "faultinject" read.
package injection

import (
	"debug/buildinfo"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"norvale.example/fabric/internal/lab/workload"
)

// Paths within a node's directory.
const (
	clockOffsetFile   = "clock-offset"
	diskCopyDirectory = "disk-copy"
)

// GetEnvironment returns the variables that name a node's control files.
func GetEnvironment(nodeDirectory string) []string {
	return []string{"FABRIC_CLOCK_OFFSET_FILE=" + filepath.Join(nodeDirectory, clockOffsetFile)}
}

// CheckPrograms returns an error if one of events needs a build tag that the daemons lack.
func CheckPrograms(programDirectory string, events []workload.Event) error {
	index := slices.IndexFunc(events, func(event workload.Event) bool {
		return event.Type == workload.EventHostClockJump || event.Type == workload.EventReplicaClockJump
	})
	if index < 0 {
		return nil
	}
	for _, program := range []string{"fabric-controller", "fabric-switch"} {
		build, err := buildinfo.ReadFile(filepath.Join(programDirectory, program))
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(build.Settings, func(s debug.BuildSetting) bool { return s.Key == "-tags" && strings.Contains(s.Value, "faultinject") }) {
			return fmt.Errorf("event %d (%s) needs %s built with -tags faultinject", index+1, events[index].Type, program)
		}
	}
	return nil
}

// SetClockOffset sets the difference between a node's wall clock and real time.
func SetClockOffset(nodeDirectory string, offset time.Duration) error {
	return renameio.WriteFile(filepath.Join(nodeDirectory, clockOffsetFile), []byte(offset.String()), 0o644)
}

// SetReading is not supported yet.
func SetReading(nodeDirectory string, isReading bool) error {
	return fmt.Errorf("set reading=%t in %s: %w", isReading, nodeDirectory, errors.ErrUnsupported)
}

// CopyDisk saves the copy that workload.DiskRestored restores.
func CopyDisk(nodeDirectory, diskDirectory string) error {
	return replaceDirectory(filepath.Join(nodeDirectory, diskCopyDirectory), diskDirectory)
}

// DamageDisk applies a value of workload.Event.Disk to the disk of a stopped node.
func DamageDisk(nodeDirectory, diskDirectory, disk string, _ uint64) error {
	switch disk {
	case workload.DiskKept:
		return nil
	case workload.DiskErased:
		return os.RemoveAll(diskDirectory)
	case workload.DiskRestored:
		return replaceDirectory(diskDirectory, filepath.Join(nodeDirectory, diskCopyDirectory))
	}
	return fmt.Errorf("disk=%q: %w", disk, errors.ErrUnsupported)
}

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}
