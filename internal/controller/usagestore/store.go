// Package usagestore keeps a voter's copy of the usage records in a Pebble database.
//
// A record only grows, so two stores are merged by taking the larger value of each, in any order and any number of times.
//
// Invariants:
//   - No total of a store decreases, or exceeds what the switches have counted.
//   - A tenant's summary is the sum of its records.
//   - A write is synced before its response.
package usagestore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"norvale.example/fabric/internal/controller/pebbleguard"
	"norvale.example/fabric/internal/platform/wallclock"
)

const (
	cacheSize       = 64 << 20 // It includes the memory tables.
	memoryTableSize = 24 << 20
	maxOpenFiles    = 64
	// damagedSuffix names the last damaged directory. It may hold the only copy of some records.
	damagedSuffix = ".damaged"
)

var errDiskFull = errors.New("the disk is almost full")

// Config configures a Store.
type Config struct {
	Directory string
	// FileSystem is optional.
	FileSystem vfs.FS
	Logger     *slog.Logger
}

// A task runs on the store's goroutine. Without a write, its database is nil until one exists.
type task struct {
	hasWrite bool
	run      func(*pebbleguard.Guard, *pebble.DB) error
	result   chan error
}

// A Store is safe for concurrent use.
type Store struct {
	config Config
	tasks  chan task
	// failure is set while the database waits to be opened again.
	failure    atomic.Pointer[error]
	isComplete atomic.Bool
}

// New returns a Store that accesses no file before Run.
func New(config Config) *Store {
	config.FileSystem = cmp.Or(config.FileSystem, vfs.Default)
	return &Store{config: config, tasks: make(chan task)}
}

// Run serves the other methods until ctx ends. It outlasts every failure of the disk.
func (s *Store) Run(ctx context.Context) {
	pebbleguard.Repeat(ctx, func() {
		s.failure.Store(nil)
		guard := pebbleguard.New()
		err := guard.Run(ctx, func(ctx context.Context) error { return s.serveTasks(ctx, guard) })
		if ctx.Err() != nil {
			return
		}
		s.failure.Store(new(err))
		s.isComplete.Store(false)
		s.config.Logger.Error("cannot store the usage", "directory", s.config.Directory, "error", err)
		if files, damagedDirectory := s.config.FileSystem, s.config.Directory+damagedSuffix; pebbleguard.IsDamage(err) {
			err = cmp.Or(files.RemoveAll(damagedDirectory), files.Rename(s.config.Directory, damagedDirectory))
			s.config.Logger.Warn("moved the damaged usage aside, to fetch it from the other voters", "directory", damagedDirectory, "error", err)
		}
	})
}

func (s *Store) serveTasks(ctx context.Context, guard *pebbleguard.Guard) (err error) {
	var database *pebble.DB
	hasDatabase, err := s.inspectDirectory()
	for err == nil && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case err = <-guard.Failures:
		case current := <-s.tasks:
			if database == nil && (hasDatabase || current.hasWrite) {
				database, err = s.openDatabase(guard)
			}
			if err == nil {
				err = current.run(guard, database)
			}
			if current.result <- err; errors.Is(err, errDiskFull) {
				err = nil
			}
		}
	}
	if database != nil {
		_ = database.Close() // Every write has been synced.
	}
	return err
}

func (s *Store) openDatabase(guard *pebbleguard.Guard) (*pebble.DB, error) {
	options := &pebble.Options{CacheSize: cacheSize, MemTableSize: memoryTableSize, MaxOpenFiles: maxOpenFiles}
	// Most of the bytes are random ids and counts, and each record is a read of another block.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return guard.OpenDatabase(s.config.FileSystem, s.config.Directory, options)
}

// runTask may return before run does, if ctx ends.
func runTask[Result any](ctx context.Context, s *Store, writes *Request, read func(*cursor) Result) (zero Result, _ error) {
	var result Result
	current := task{hasWrite: len(writes.GetRecords())+len(writes.GetFloors()) > 0}
	current.run = func(guard *pebbleguard.Guard, database *pebble.DB) error {
		if current.hasWrite {
			if err := s.applyWrites(guard, database, writes); err != nil {
				return err
			}
		}
		reader := newCursor(database)
		result = read(reader)
		return reader.close()
	}
	if err := s.submitTask(ctx, current); err != nil {
		return zero, err
	}
	return result, nil
}

// submitTask returns the result of current, or earlier if ctx ends.
func (s *Store) submitTask(ctx context.Context, current task) error {
	if failure := s.failure.Load(); failure != nil {
		return fmt.Errorf("the usage store has failed: %w", *failure)
	}
	current.result = make(chan error, 1)
	select {
	case s.tasks <- current:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-current.result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Store) applyWrites(guard *pebbleguard.Guard, database *pebble.DB, request *Request) error {
	usage, err := s.config.FileSystem.GetDiskUsage(filepath.Clean(s.config.Directory))
	if err == nil && usage.AvailBytes < pebbleguard.MinFreeSize {
		return errDiskFull
	}
	return applyWrites(guard, database, request, wallclock.Now())
}

// Serve executes request, which it does not modify.
func (s *Store) Serve(ctx context.Context, request *Request) (*Response, error) {
	return runTask(ctx, s, request, func(c *cursor) *Response {
		response := c.answerReads(request)
		response.IsIncomplete = !s.IsComplete() && (request.DigestsAfter != nil || c.lacksFloor(request))
		return response
	})
}

// An IDPage is a part of a list of ids, in ascending order.
type IDPage struct {
	IDs     []uint64
	HasMore bool
}

// ListTenantIDs returns tenants that have a record.
func (s *Store) ListTenantIDs(ctx context.Context, afterTenantID uint64, limit int) (IDPage, error) {
	return runTask(ctx, s, nil, func(c *cursor) (page IDPage) {
		var digests []*TenantDigest
		digests, page.HasMore = c.listDigests(afterTenantID, limit)
		for _, digest := range digests {
			page.IDs = append(page.IDs, digest.TenantId)
		}
		return page
	})
}

// ListPortIDs returns ports of a tenant that have a record.
func (s *Store) ListPortIDs(ctx context.Context, tenantID, afterPortID uint64, limit int) (IDPage, error) {
	return runTask(ctx, s, nil, func(c *cursor) (page IDPage) {
		page.IDs, page.HasMore = c.listPortIDs(tenantID, afterPortID, limit)
		return page
	})
}

// ListSamples returns a tenant's usage in the intervals of Resolutions[resolutionIndex].
func (s *Store) ListSamples(ctx context.Context, tenantID uint64, resolutionIndex int) ([]Sample, error) {
	return runTask(ctx, s, nil, func(c *cursor) []Sample { return c.listSamples(tenantID, resolutionIndex, wallclock.Now()) })
}

// ListDifferingTenants returns the tenants of digests, which are in ascending order, whose records in s differ.
func (s *Store) ListDifferingTenants(ctx context.Context, digests []*TenantDigest) ([]uint64, error) {
	return runTask(ctx, s, nil, func(c *cursor) (tenantIDs []uint64) {
		for _, digest := range digests {
			var summary tenantSummary
			if c.readValue(newKey(prefixTenant, digest.TenantId), summary[:]); summary[digestIndex] != digest.Digest {
				tenantIDs = append(tenantIDs, digest.TenantId)
			}
		}
		return tenantIDs
	})
}
