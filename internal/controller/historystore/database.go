package historystore

import (
	"cmp"
	"fmt"
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/pebbleguard"
	"norvale.example/fabric/internal/platform/wallclock"
)

const (
	memoryTableSize = 8 << 20
	blockSize       = 16 << 10
	maxOpenFiles    = 128
	// keySizePerFragment is what a batch holds beside a usual fragment.
	keySizePerFragment = 48
)

// A database is one opening of the directory. Only the goroutine of its follower writes to it.
type database struct {
	*pebble.DB
	guard  *pebbleguard.Guard
	bounds *storedpb.HistoryBounds
	last   *storedpb.HistoryExtent // Empty while the database is.
	size   int64                   // Of all fragments.

	// closeMutex is held for reading by each Reader, and guards isClosed.
	closeMutex sync.RWMutex
	isClosed   bool
}

func newDatabase() *database {
	return &database{guard: pebbleguard.New(), bounds: new(storedpb.HistoryBounds), last: new(storedpb.HistoryExtent)}
}

func (d *database) open(fileSystem vfs.FS, directory string, cache *pebble.Cache) (err error) {
	options := &pebble.Options{Cache: cache, MemTableSize: memoryTableSize, MaxOpenFiles: maxOpenFiles}
	options.Levels[0].BlockSize, options.Experimental.SpanPolicyFunc = blockSize, splitTablesByPrefix
	if d.DB, err = d.guard.OpenDatabase(fileSystem, directory, options); err != nil {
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

func (d *database) close() {
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	if d.isClosed = true; d.DB != nil {
		_ = d.Close() // Every write has been synced.
	}
}

// loadExtents detects a gap, which the loss of the end of Pebble's manifest can leave.
func (d *database) loadExtents() error {
	extents, err := d.listExtents()
	if err != nil {
		return err
	}
	d.last, d.size = new(storedpb.HistoryExtent), 0
	for _, extent := range extents {
		if extent.PreviousVersion != d.last.LastVersion {
			return fmt.Errorf("%w: versions %d to %d are missing", pebbleguard.ErrInconsistent, d.last.LastVersion+1, extent.PreviousVersion)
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
	return cmp.Or(d.guard.CommitBatch(b.Batch), b.Close())
}

// appendPage stores the versions after the last one. hash is that of page.LastVersion.
func (d *database) appendPage(page *storedpb.HistoryPage, hash uint64) error {
	extent := &storedpb.HistoryExtent{
		PreviousVersion: d.last.LastVersion, LastVersion: page.LastVersion, Hash: hash, UnixSeconds: wallclock.Now().Unix(),
	}
	for _, fragment := range page.Fragments {
		extent.Size += int64(fragment.SizeVT())
	}
	b := &batch{Batch: d.NewBatchWithSize(int(extent.Size) + keySizePerFragment*(len(page.Fragments)+2))}
	for _, fragment := range page.Fragments {
		b.addFragment(fragment)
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
