package daemon

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"time"
)

// threadCheckInterval bounds how long a thread keeps a timer slack that it inherited from the monitor thread.
const threadCheckInterval = 5 * time.Second

// SetMonitorTimerSlack lets the kernel extend each sleep of the Go runtime's monitor thread (sysmon) by slack.
// It needs CAP_SYS_NICE. Until ctx ends, it restores the timer slack of threads that the monitor creates.
//
// In an idle process, every system call wakes the monitor, which then polls every 20 µs until the process is idle again.
// With a slack it wakes at most twice in that time. In return it takes up to three times slack to preempt a goroutine
// or to take the processor of a blocked system call, so the process needs spare processors.
func SetMonitorTimerSlack(ctx context.Context, slack time.Duration) error {
	threadIDs, err := listThreadIDs()
	if err != nil {
		return err
	}
	monitorID := threadIDs[1] // runtime.main creates it before any other thread.
	defaultSlack, err := os.ReadFile(getTimerSlackPath(monitorID))
	if err == nil {
		err = os.WriteFile(getTimerSlackPath(monitorID), strconv.AppendInt(nil, slack.Nanoseconds(), 10), 0)
	}
	if err != nil {
		return fmt.Errorf("set the timer slack of the monitor thread, which needs CAP_SYS_NICE: %w", err)
	}
	go watchThreadCount(ctx, func() { restoreTimerSlack(monitorID, defaultSlack) })
	return nil
}

// watchThreadCount calls onChange after the runtime has created threads.
func watchThreadCount(ctx context.Context, onChange func()) {
	ticks := time.Tick(threadCheckInterval)
	previousCount := 0
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if count, _ := runtime.ThreadCreateProfile(nil); count != previousCount {
			previousCount = count
			onChange()
		}
	}
}

func restoreTimerSlack(monitorID string, defaultSlack []byte) {
	threadIDs, _ := listThreadIDs()
	for _, threadID := range threadIDs {
		if threadID != monitorID {
			_ = os.WriteFile(getTimerSlackPath(threadID), defaultSlack, 0) // The thread may have exited.
		}
	}
}

// listThreadIDs returns the threads of this process in the order of their creation.
func listThreadIDs() ([]string, error) {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Readdirnames(0)
}

func getTimerSlackPath(threadID string) string { return "/proc/" + threadID + "/timerslack_ns" }
