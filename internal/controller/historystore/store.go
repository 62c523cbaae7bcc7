package historystore

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"norvale.example/fabric/internal/controller/intent/hashchain"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/pebbleguard"
)

const cacheSize = 32 << 20 // It includes the memory tables.

// A Capture is what a Store needs of the state at one version.
type Capture struct {
	*history.Tail
	Hashes hashchain.Chain
	// Generation changes whenever the state is replaced. It is 0 while the state keeps all of its history in memory.
	Generation uint64
}

// Config configures a Store.
type Config struct {
	Directory string
	// CaptureState returns a tail that may lack the versions up to after.
	CaptureState func(after uint64) Capture
	// ListPeers returns the other replicas that may have a Store, and CallPeer passes request to ServePage of one.
	ListPeers func() []string
	CallPeer  func(ctx context.Context, name string, request []byte) ([]byte, error)
	Logger    *slog.Logger

	// The remaining fields are optional.

	Retention  Retention
	FileSystem vfs.FS
	Registerer prometheus.Registerer
}

// A Store is safe for concurrent use.
type Store struct {
	config Config
	status atomic.Pointer[status]
	// wakeups makes the follower start its next step at once.
	wakeups chan struct{}
}

// A status is immutable.
type status struct {
	// database is nil unless it has been verified against the state of generation, and has the versions up to lastVersion.
	database                *database
	generation, lastVersion uint64
	// isVerifiable means that a restart could verify lastVersion.
	isVerifiable bool
	// err tells why versions are missing for longer than the next step takes.
	err  error
	size int64
	// replaced is closed when the next status is published.
	replaced chan struct{}
}

// New returns a Store that accesses no file before Run.
func New(config Config) *Store {
	config.Retention = cmp.Or(config.Retention, DefaultRetention)
	config.FileSystem = cmp.Or(config.FileSystem, vfs.Default)
	s := &Store{config: config, wakeups: make(chan struct{}, 1)}
	s.status.Store(&status{replaced: make(chan struct{})})
	factory := promauto.With(config.Registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fabric_history_stored_bytes", Help: "Size of the history on disk, before compression.",
	}, func() float64 { return float64(s.status.Load().size) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fabric_history_incomplete", Help: "1 while the history on disk is being fetched, or cannot be written.",
	}, func() float64 {
		if s.status.Load().err != nil {
			return 1
		}
		return 0
	})
	return s
}

func (s *Store) publishStatus(next status) {
	next.replaced = make(chan struct{})
	close(s.status.Swap(&next).replaced)
}

// GetDurableVersion returns the version up to which the state of generation may discard its history.
func (s *Store) GetDurableVersion(generation uint64) uint64 {
	if current := s.status.Load(); current.generation == generation && current.isVerifiable {
		return current.lastVersion
	}
	return 0
}

// Run follows the state until ctx ends. It outlasts every failure of the disk.
func (s *Store) Run(ctx context.Context) {
	cache := pebble.NewCache(cacheSize)
	defer cache.Unref()
	defer s.publishStatus(status{err: errors.New("the replica is stopping")})
	pebbleguard.Repeat(ctx, func() {
		err := s.runDatabase(ctx, cache)
		if ctx.Err() != nil {
			return
		}
		s.publishStatus(status{err: err})
		if pebbleguard.IsDamage(err) {
			s.config.Logger.Warn("deleting the stored history to fetch it again", "directory", s.config.Directory, "error", err)
			err = s.config.FileSystem.RemoveAll(s.config.Directory)
		}
		if err != nil {
			s.config.Logger.Error("cannot store the history", "directory", s.config.Directory, "error", err)
		}
	})
}

// runDatabase opens the directory and follows the state until ctx ends or an error occurs.
func (s *Store) runDatabase(ctx context.Context, cache *pebble.Cache) error {
	f := &follower{Store: s, database: newDatabase(), cache: cache}
	return f.database.guard.Run(ctx, func(ctx context.Context) error {
		err := f.followState(ctx)
		f.database.close()
		return err
	})
}
