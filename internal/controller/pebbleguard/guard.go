// Package pebbleguard keeps the failure of a Pebble database from ending the process.
//
// Pebble ends the process, panics or blocks after a failed write. A Guard abandons the database instead, so that it can be opened again.
package pebbleguard

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	// MinFreeSize is what a database must leave of its file system to the Raft log.
	MinFreeSize = 64 << 20
	// A failed database is opened again after minRetryInterval, which doubles with each further failure in a row.
	minRetryInterval = 100 * time.Millisecond
	maxRetryInterval = 5 * time.Minute
	// closeTimeout keeps a hung disk or a long compaction from delaying the end of the process.
	closeTimeout = 2 * time.Second
)

// ErrInconsistent means that the database must be replaced, although each of its blocks may be intact.
var ErrInconsistent = errors.New("the database is inconsistent")

// IsDamage reports whether err shows that the files are damaged, rather than that the disk is failing.
func IsDamage(err error) bool {
	return errors.Is(err, ErrInconsistent) || pebble.IsCorruptionError(err)
}

// A Guard belongs to one opening of a database. It is safe for concurrent use.
type Guard struct {
	// Failures receives the first error that a reader or a goroutine of Pebble has met.
	Failures chan error
	// abandoned is closed when Pebble has met an error after which it cannot be used or closed.
	abandoned chan struct{}
	abandon   func()
	// commitCount counts the calls of CommitBatch in progress.
	commitCount atomic.Int32
}

// New returns a Guard without a database.
func New() *Guard {
	g := &Guard{Failures: make(chan error, 1), abandoned: make(chan struct{})}
	g.abandon = sync.OnceFunc(func() { close(g.abandoned) })
	return g
}

// OpenDatabase completes options and opens directory. It must be called within Run.
func (g *Guard) OpenDatabase(fileSystem vfs.FS, directory string, options *pebble.Options) (*pebble.DB, error) {
	fileSystem = interceptingFileSystem{fileSystem, g}
	options.FS, options.Logger = errorfs.Wrap(unlockedFileSystem{fileSystem}, errorfs.InjectorFunc(g.blockIfAbandoned)), fatalLogger{g}
	options.FormatMajorVersion = pebble.FormatTableFormatV6
	options.EventListener = &pebble.EventListener{
		BackgroundError: g.handleBackgroundError,
		DataCorruption:  func(info pebble.DataCorruptionInfo) { g.ReportFailure(fmt.Errorf("%w: %v", ErrInconsistent, info)) },
	}
	database, err := pebble.Open(directory, options)
	if _, isSystemError := errors.AsType[syscall.Errno](err); err != nil && (!isSystemError || errors.Is(err, fs.ErrNotExist)) {
		err = fmt.Errorf("%w: %w", ErrInconsistent, err)
	}
	return database, err
}

// Run returns the result of useDatabase, or earlier if the database is abandoned. useDatabase must return when its context ends.
func (g *Guard) Run(ctx context.Context, useDatabase func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result := make(chan error, 1)
	go func() { // Pebble may block this goroutine for good, or panic.
		defer func() {
			if cause := recover(); cause != nil {
				g.ReportFailure(fmt.Errorf("pebble: %v", cause))
				g.abandon()
			}
		}()
		result <- useDatabase(ctx)
	}()
	stopTimer := context.AfterFunc(ctx, func() { time.AfterFunc(closeTimeout, g.abandon) })
	defer stopTimer()
	select {
	case err := <-result:
		return err
	case <-g.abandoned:
		select {
		case err := <-g.Failures:
			return err
		default: // useDatabase has taken the cause.
			return errors.New("pebble has met a fatal error")
		}
	}
}

// Repeat calls runDatabase, with a backoff, until ctx ends.
func Repeat(ctx context.Context, runDatabase func()) {
	for retryInterval := minRetryInterval; ctx.Err() == nil; retryInterval = min(2*retryInterval, maxRetryInterval) {
		startTime := time.Now()
		if runDatabase(); time.Since(startTime) > maxRetryInterval {
			retryInterval = minRetryInterval
		}
		select {
		case <-ctx.Done():
		case <-time.After(retryInterval):
		}
	}
}

// ReportFailure sends err to Failures, unless that has an earlier one.
func (g *Guard) ReportFailure(err error) {
	select {
	case g.Failures <- err:
	default:
	}
}

// IsAbandoned reports whether the database may have a successor.
func (g *Guard) IsAbandoned() bool {
	select {
	case <-g.abandoned:
		return true
	default:
		return false
	}
}

// blockIfAbandoned keeps the goroutines of an abandoned database away from the files of its successor.
func (g *Guard) blockIfAbandoned(operation errorfs.Op) error {
	if g.IsAbandoned() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		select {}
	}
	return nil
}

// A fatalLogger keeps a failed write from ending the process. Pebble requires that Fatalf does not return.
type fatalLogger struct{ guard *Guard }

func (fatalLogger) Infof(string, ...any)  {}
func (fatalLogger) Errorf(string, ...any) {}

func (l fatalLogger) Fatalf(format string, arguments ...any) {
	l.guard.abandonAndBlock(fmt.Errorf(format, arguments...))
}

func (g *Guard) abandonAndBlock(cause error) {
	g.ReportFailure(cause)
	g.abandon()
	select {}
}

// An unlockedFileSystem takes no lock, which an abandoned database would keep. The replica has locked its data directory.
type unlockedFileSystem struct{ vfs.FS }

func (unlockedFileSystem) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }
