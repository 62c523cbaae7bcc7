package durable

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const updateLockPollInterval = 10 * time.Millisecond

// RunExclusively calls run while no other call for the directory at path does, in any process. Unlike LockDirectory, it
// waits for the other call and writes nothing. A directory that cannot be locked, such as a missing one, has no other caller.
func RunExclusively(ctx context.Context, path string, run func() error) error {
	directory, err := os.Open(path)
	if err != nil {
		return run()
	}
	defer directory.Close()
	for errors.Is(unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(updateLockPollInterval):
		}
	}
	return run()
}
