package historystore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/platform/wallclock"
)

// errInconsistent means that the database must be deleted, although each of its blocks is intact.
var errInconsistent = errors.New("the stored history is inconsistent")

const (
	memoryTableSize = 8 << 20
	blockSize       = 16 << 10
	maxOpenFiles    = 128
)

// A database is one opening of the directory. Only the goroutine of its follower writes to it.
type database struct {
	*pebble.DB
	bounds *storedpb.HistoryBounds
	last   *storedpb.HistoryExtent // Empty while the database is.
	size   int64                   // Of all fragments.

	// closeMutex is held for reading by each Reader, and guards isClosed.
	closeMutex sync.RWMutex
	isClosed   bool
	// failures receives the first error that a reader or a goroutine of Pebble has met.
	failures chan error
	// abandoned is closed when Pebble has met an error after which it cannot be used or closed.
	abandoned chan struct{}
	abandon   func()
}

func newDatabase() *database {
	d := &database{
		bounds: new(storedpb.HistoryBounds), last: new(storedpb.HistoryExtent), failures: make(chan error, 1), abandoned: make(chan struct{}),
	}
	d.abandon = sync.OnceFunc(func() { close(d.abandoned) })
	return d
}

func (d *database) open(fileSystem vfs.FS, directory string, cache *pebble.Cache) (err error) {
	options := &pebble.Options{
		FS:    errorfs.Wrap(unlockedFileSystem{fileSystem}, errorfs.InjectorFunc(d.blockIfAbandoned)),
		Cache: cache, MemTableSize: memoryTableSize, MaxOpenFiles: maxOpenFiles, Logger: fatalLogger{d},
		FormatMajorVersion: pebble.FormatTableFormatV6,
		EventListener: &pebble.EventListener{
			BackgroundError: d.reportFailure,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { d.reportFailure(fmt.Errorf("%w: %v", errInconsistent, info)) },
		},
	}
	options.Levels[0].BlockSize, options.Experimental.SpanPolicyFunc = blockSize, splitTablesByPrefix
	if d.DB, err = pebble.Open(directory, options); err != nil {
		if _, isSystemError := errors.AsType[syscall.Errno](err); !isSystemError || errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w: %w", errInconsistent, err)
		}
		return err
	}
	return d.loadExtents()
}

// splitTablesByPrefix keeps the fragments, which arrive in order, out of the tables that compactions of the index rewrite.
func splitTablesByPrefix(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	if len(startKey) == 0 {
		return pebble.SpanPolicy{}, newKey(prefixBounds), nil
	}
	return pebble.SpanPolicy{}, newKey(startKey[0] + 1), nil
}

// isDamage reports whether err shows that the files are damaged, rather than that the disk is failing.
func isDamage(err error) bool {
	return errors.Is(err, errInconsistent) || pebble.IsCorruptionError(err)
}

func (d *database) reportFailure(err error) {
	select {
	case d.failures <- err:
	default:
	}
}

func (d *database) isAbandoned() bool {
	select {
	case <-d.abandoned:
		return true
	default:
		return false
	}
}

// blockIfAbandoned keeps the goroutines of an abandoned database away from the files of its successor.
func (d *database) blockIfAbandoned(operation errorfs.Op) error {
	if d.isAbandoned() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		select {}
	}
	return nil
}

func (d *database) close() {
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	if d.isClosed = true; d.DB != nil {
		_ = d.Close() // Every write has been synced.
	}
}

// A fatalLogger keeps a failed write of the history from ending the process. Pebble requires that Fatalf does not return.
type fatalLogger struct{ database *database }

func (fatalLogger) Infof(string, ...any)  {}
func (fatalLogger) Errorf(string, ...any) {}

func (l fatalLogger) Fatalf(format string, arguments ...any) {
	l.database.reportFailure(fmt.Errorf(format, arguments...))
	l.database.abandon()
	select {}
}

// An unlockedFileSystem takes no lock, which an abandoned database would keep. The replica has locked its data directory.
type unlockedFileSystem struct{ vfs.FS }

func (unlockedFileSystem) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// loadExtents detects a gap, which the loss of the end of Pebble's manifest can leave.
func (d *database) loadExtents() error {
	extents, err := d.listExtents()
	if err != nil {
		return err
	}
	d.last, d.size = new(storedpb.HistoryExtent), 0
	for _, extent := range extents {
		if extent.PreviousVersion != d.last.LastVersion {
			return fmt.Errorf("%w: versions %d to %d are missing", errInconsistent, d.last.LastVersion+1, extent.PreviousVersion)
		}
		d.last, d.size = extent, d.size+extent.Size
	}
	reader := newCursor(d.DB)
	defer reader.close()
	d.bounds = reader.GetBounds()
	return reader.err
}

func (d *database) listExtents() (extents []*storedpb.HistoryExtent, err error) {
	reader := newCursor(d.DB)
	defer reader.close()
	for _, value := range reader.iterateKeys(newKey(prefixExtent), newKey(prefixExtent+1), false) {
		extents = append(extents, new(storedpb.HistoryExtent))
		reader.decodeValue(value, extents[len(extents)-1])
	}
	return extents, reader.err
}

func (d *database) newBatch() *batch { return &batch{Batch: d.NewBatch()} }

// commitBatch also stores d.bounds.
func (d *database) commitBatch(b *batch) error {
	b.setMessage(newKey(prefixBounds), d.bounds)
	return cmp.Or(b.Commit(pebble.Sync), b.Close())
}

// appendPage stores the versions after the last one. hash is that of page.LastVersion.
func (d *database) appendPage(page *storedpb.HistoryPage, hash uint64) error {
	b := d.newBatch()
	extent := &storedpb.HistoryExtent{
		PreviousVersion: d.last.LastVersion, LastVersion: page.LastVersion, Hash: hash, UnixSeconds: wallclock.Now().Unix(),
	}
	for _, fragment := range page.Fragments {
		b.addFragment(fragment)
		extent.Size += int64(fragment.SizeVT())
	}
	b.setMessage(newKey(prefixExtent, extent.LastVersion), extent)
	d.raiseBounds(page.Bounds)
	d.last, d.size = extent, d.size+extent.Size
	return d.commitBatch(b)
}

func (d *database) raiseBounds(bounds *storedpb.HistoryBounds) {
	d.bounds.DiscardedVersion = max(d.bounds.DiscardedVersion, bounds.GetDiscardedVersion())
	d.bounds.ExpiredVersion = max(d.bounds.ExpiredVersion, bounds.GetExpiredVersion(), d.bounds.DiscardedVersion)
	d.bounds.WindowStart = max(d.bounds.WindowStart, bounds.GetWindowStart(), d.bounds.ExpiredVersion)
}

// truncateAfter deletes the extents that end above version.
func (d *database) truncateAfter(version uint64) error {
	if d.last.LastVersion <= version {
		return nil
	}
	b, reader := d.newBatch(), newCursor(d.DB)
	defer reader.close()
	var extent storedpb.HistoryExtent
	for key, value := range reader.iterateKeys(newKey(prefixExtent, version+1), newKey(prefixExtent+1), true) {
		extent.Reset()
		reader.decodeValue(value, &extent)
		b.deleteKey(key)
	}
	for fragment := range reader.iterateFragments(extent.PreviousVersion, math.MaxUint64, false) {
		b.deleteFragment(fragment)
	}
	if reader.err != nil {
		return reader.err
	}
	if err := d.commitBatch(b); err != nil {
		return err
	}
	return d.loadExtents()
}
