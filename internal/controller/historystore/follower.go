package historystore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/pebbleguard"
)

const (
	// writeInterval bounds the syncs that compete with those of the log, and the part of the history that a snapshot includes.
	writeInterval = 250 * time.Millisecond
	// maxPageSize bounds a write or a response, unless it has a single version.
	maxPageSize = 2 << 20
	// The history leaves pebbleguard.MinFreeSize of its file system to the log, and each tier takes at most 1/diskShareDivisor of what it could.
	diskShareDivisor = 4
)

var errDiskFull = errors.New("the disk has too little free space")

// A follower is the only writer of a database.
type follower struct {
	*Store
	database *database
	cache    *pebble.Cache
	// generation is that of the state against which the database was verified, or 0.
	generation       uint64
	nextEvictionSize int64
	fetch            fetchState
}

func (f *follower) followState(ctx context.Context) error {
	ticks := time.NewTicker(writeInterval)
	defer ticks.Stop()
	for {
		if err := f.catchUp(ctx); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case err := <-f.database.guard.Failures:
			return err
		case <-f.wakeups:
		case <-ticks.C:
		}
	}
}

// catchUp stores what the state and the peers offer now.
func (f *follower) catchUp(ctx context.Context) error {
	d, capture := f.database, f.config.CaptureState(math.MaxUint64)
	if capture.Generation == 0 {
		return nil
	}
	if capture.Generation != f.generation {
		if err := f.verifyDatabase(capture); err != nil {
			return err
		}
	}
	if capture = f.config.CaptureState(d.last.LastVersion); capture.Generation != f.generation || d.last.LastVersion == capture.Hashes.Version() {
		return nil
	}
	usage, err := f.config.FileSystem.GetDiskUsage(f.config.Directory)
	if err != nil {
		return err
	}
	if usage.AvailBytes < pebbleguard.MinFreeSize {
		f.publishProgress(capture, errDiskFull)
		return nil
	}
	if d.last.LastVersion < capture.Operations.GetDiscardedVersion() {
		if isFinished, err := f.fetchNextPage(ctx, capture); err != nil || !isFinished {
			return err
		}
	}
	if err := f.appendTail(ctx, capture); err != nil || d.size < f.nextEvictionSize || ctx.Err() != nil {
		return err
	}
	retention, diskShare := f.config.Retention, int64(usage.AvailBytes+d.Metrics().DiskSpaceUsage())/diskShareDivisor
	retention.MaxWindowSize = min(retention.MaxWindowSize, diskShare)
	retention.ArchiveSize = min(retention.ArchiveSize, diskShare)
	pauseSize, err := d.evictExcess(retention)
	if err == nil {
		f.nextEvictionSize = d.size + pauseSize
		f.publishProgress(capture, nil)
	}
	return err
}

// verifyDatabase opens the database if necessary, and makes it a prefix of the captured history. A restart repeats the versions
// after its snapshot, which may now differ.
func (f *follower) verifyDatabase(capture Capture) error {
	d, hashes := f.database, capture.Hashes
	f.publishStatus(status{})
	if d.DB == nil {
		if err := d.open(f.config.FileSystem, f.config.Directory, f.cache); err != nil {
			return err
		}
	}
	if err := d.truncateAfter(hashes.Version()); err != nil {
		return err
	}
	switch version := d.last.LastVersion; {
	case version < d.bounds.WindowStart:
		return fmt.Errorf("%w: it ends at version %d, inside its archive", pebbleguard.ErrInconsistent, version)
	case version != 0 && (hashes.IsExpired(version) || uint64(hashes.GetHash(version)) != d.last.Hash):
		return fmt.Errorf("%w: the state does not confirm the hash of its last version, %d", pebbleguard.ErrInconsistent, version)
	}
	f.generation, f.fetch = capture.Generation, fetchState{}
	f.publishProgress(capture, nil)
	return nil
}

func (f *follower) publishProgress(capture Capture, err error) {
	d := f.database
	if d.guard.IsAbandoned() { // Its successor may have started.
		return
	}
	f.publishStatus(status{
		database: d, generation: f.generation, lastVersion: d.last.LastVersion, size: d.size, err: err,
		isVerifiable: !capture.Hashes.IsExpired(d.last.LastVersion) && d.last.LastVersion >= d.bounds.WindowStart,
	})
}

// appendTail marks the versions that precede the tail, and that the database lacks, as discarded.
func (f *follower) appendTail(ctx context.Context, capture Capture) error {
	page := pageBuilder{HistoryPage: &storedpb.HistoryPage{Bounds: capture.GetBounds(f.database.last.LastVersion)}}
	for fragment := range capture.IterateFragments(f.database.last.LastVersion) {
		if page.addFragment(fragment) {
			continue
		}
		if err := f.appendPage(capture, page.HistoryPage); err != nil || ctx.Err() != nil {
			return err
		}
		page = pageBuilder{HistoryPage: new(storedpb.HistoryPage)}
		page.addFragment(fragment)
	}
	page.LastVersion = capture.Hashes.Version()
	err := f.appendPage(capture, page.HistoryPage)
	if err == nil {
		f.publishProgress(capture, nil)
	}
	return err
}

func (f *follower) appendPage(capture Capture, page *storedpb.HistoryPage) error {
	return f.database.appendPage(page, uint64(capture.Hashes.GetHash(page.LastVersion)))
}

type pageBuilder struct {
	*storedpb.HistoryPage
	size int
}

// addFragment returns false if the page is full and fragment begins another version.
func (p *pageBuilder) addFragment(fragment *storedpb.StoredFragment) bool {
	if p.size >= maxPageSize && fragment.Version != p.LastVersion {
		return false
	}
	p.Fragments, p.LastVersion, p.size = append(p.Fragments, fragment), fragment.Version, p.size+fragment.SizeVT()
	return true
}
