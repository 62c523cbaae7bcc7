// Package injection causes the faults that act on a node's files: damaged disks, and the control
// files that only programs built with the tag "faultinject" read.
package injection

import (
	"debug/buildinfo"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/platform/faultinject"
)

// Paths within a node's directory.
const (
	clockOffsetFile   = "clock-offset"
	syncDelayFile     = "sync-delay"
	diskCopyDirectory = "disk-copy"
	imageDirectory    = "synced-images"
	// While stallSyncFile exists, syncs block and their data stays out of the images.
	stallSyncFile = "stall-sync"
)

// GetEnvironment returns the variables that name a node's control files.
func GetEnvironment(nodeDirectory string) []string {
	return []string{"FABRIC_CLOCK_OFFSET_FILE=" + filepath.Join(nodeDirectory, clockOffsetFile), faultinject.DirectoryVariable + "=" + nodeDirectory}
}

// CheckPrograms returns an error if one of events needs a build tag that the daemons lack.
func CheckPrograms(programDirectory string, events []workload.Event) error {
	hookedTypes := []string{workload.EventHostClockJump, workload.EventReplicaClockJump, workload.EventHostStopReading}
	index := slices.IndexFunc(events, func(event workload.Event) bool {
		return slices.Contains(hookedTypes, event.Type)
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

// SetSyncDelay makes each sync of a node under ObserveSyncs take longer, including those in progress.
func SetSyncDelay(nodeDirectory string, delay time.Duration) error {
	return renameio.WriteFile(filepath.Join(nodeDirectory, syncDelayFile), []byte(delay.String()), 0o644)
}

func waitForSyncDelay(nodeDirectory string) {
	const pollInterval = 50 * time.Millisecond
	for start := time.Now(); ; {
		text, _ := os.ReadFile(filepath.Join(nodeDirectory, syncDelayFile))
		delay, _ := time.ParseDuration(string(text)) // Without the file it is 0.
		remaining := delay - time.Since(start)
		if remaining <= 0 {
			return
		}
		time.Sleep(min(remaining, pollInterval))
	}
}

// SetReading starts or stops a switch's reading of its controller streams.
func SetReading(nodeDirectory string, isReading bool) error {
	path := filepath.Join(nodeDirectory, faultinject.StopReadingFile)
	if isReading {
		return os.RemoveAll(path)
	}
	return os.WriteFile(path, nil, 0o644)
}
