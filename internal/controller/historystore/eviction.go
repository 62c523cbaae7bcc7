package historystore

import (
	"maps"
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/platform/wallclock"
)

// Retention holds the limits of a Store. Sizes are those of the fragments before compression. A usual change has about 300 bytes.
//
// The window has every fragment of the latest versions. The archive has earlier ones, and each owner gets an equal share of it, or
// more if others leave theirs unused.
type Retention struct {
	// The window covers Duration, but has MinWindowSize to MaxWindowSize bytes.
	Duration                     time.Duration
	MinWindowSize, MaxWindowSize int64
	// ArchiveSize grows to MaxWindowSize / archiveSizeDivisor while the window covers less than Duration.
	ArchiveSize int64
}

// DefaultRetention keeps an hour at 5,000 changes a second, and over 500,000 changes at any rate.
var DefaultRetention = Retention{Duration: time.Hour, MinWindowSize: 192 << 20, MaxWindowSize: 8 << 30, ArchiveSize: 128 << 20}

const (
	archiveSizeDivisor = 8
	// maxEvictionBatchSize bounds the memory of one write. Each write replaces the marker of every owner that it evicts from.
	maxEvictionBatchSize = 16 << 20
)

// splitExtents returns the number of extents that precede the window, and the limit of the archive.
func (r Retention) splitExtents(extents []*storedpb.HistoryExtent) (archivedCount int, archiveSize int64) {
	var windowSize int64
	startTime := wallclock.Now().Add(-r.Duration).Unix()
	for index, extent := range slices.Backward(extents) {
		switch {
		case windowSize >= r.MinWindowSize && extent.UnixSeconds <= startTime:
			return index + 1, r.ArchiveSize
		case windowSize >= r.MaxWindowSize:
			return index + 1, max(r.ArchiveSize, r.MaxWindowSize/archiveSizeDivisor)
		}
		windowSize += extent.Size
	}
	return 0, r.ArchiveSize
}

// findFairShare returns the largest share for which the sizes, each cut to it, add up to at most totalSize.
func findFairShare(sizes []int64, totalSize int64) int64 {
	slices.Sort(sizes)
	for index, size := range sizes {
		if share := totalSize / int64(len(sizes)-index); size > share {
			return share
		}
		totalSize -= size
	}
	return slices.Max(append(sizes, 0))
}

// evictExcess moves the start of the window, and cuts each owner's part of the archive to its fair share. It reads the archive twice,
// so the caller should wait for another pauseSize bytes before the next call.
func (d *database) evictExcess(retention Retention) (pauseSize int64, err error) {
	extents, err := d.listExtents()
	archivedCount, archiveSize := retention.splitExtents(extents)
	if pauseSize = archiveSize / 2; err != nil || archivedCount == 0 {
		return pauseSize, err
	}
	merged := &storedpb.HistoryExtent{LastVersion: extents[archivedCount-1].LastVersion, Hash: extents[archivedCount-1].Hash}
	d.raiseBounds(&storedpb.HistoryBounds{WindowStart: merged.LastVersion})
	reader := newCursor(d.DB)
	defer reader.close()
	pass := evictionPass{database: d, reader: reader, lastVersion: merged.LastVersion}
	pass.measureOwners()
	share := findFairShare(slices.Collect(maps.Values(pass.sizes)), archiveSize)
	if err := pass.evictFragments(share); err != nil {
		return pauseSize, err
	}
	b := d.newBatch()
	for _, extent := range extents[:archivedCount-1] {
		b.deleteKey(newKey(prefixExtent, extent.LastVersion))
	}
	for _, size := range pass.sizes {
		merged.Size += size
	}
	b.setMessage(newKey(prefixExtent, merged.LastVersion), merged)
	if err := d.commitBatch(b); err != nil {
		return pauseSize, err
	}
	return pauseSize, d.loadExtents()
}

// An evictionPass reads the fragments up to lastVersion.
type evictionPass struct {
	*database
	reader           *cursor
	lastVersion      uint64
	sizes            map[uint64]int64 // By owner, without those of deletedTenantIDs.
	deletedTenantIDs map[uint64]bool
	markerVersions   map[uint64]uint64 // By owner.
}

func (p *evictionPass) measureOwners() {
	p.sizes, p.deletedTenantIDs = map[uint64]int64{}, map[uint64]bool{}
	p.markerVersions = map[uint64]uint64{}
	for key, value := range p.reader.iterateKeys(newKey(prefixExpiry), newKey(prefixExpiry+1), false) {
		p.markerVersions[getTrailingNumber(key, 0)] = getTrailingNumber(value, 0)
	}
	for key := range p.reader.iterateKeys(newKey(prefixDeletion), newKey(prefixDeletion+1), false) {
		if getTrailingNumber(key, 1) <= p.lastVersion {
			p.deletedTenantIDs[getTrailingNumber(key, 0)] = true
		}
	}
	for fragment := range p.reader.iterateFragments(0, p.lastVersion+1, false) {
		if !isMarker(fragment) && !p.deletedTenantIDs[history.GetOwnerTenantID(fragment.Owner)] {
			p.sizes[fragment.Owner] += int64(fragment.SizeVT())
		}
	}
}

// evictFragments deletes the oldest fragments of each owner above share, and all of a deleted tenant. Each batch leaves a valid database.
func (p *evictionPass) evictFragments(share int64) error {
	b, evictedVersions, previousVersion := p.newBatch(), map[uint64]uint64{}, uint64(0)
	commitBatch := func() error {
		for owner, version := range evictedVersions {
			if previous := p.markerVersions[owner]; version > previous { // A fetched marker can follow fragments that it covers.
				b.deleteKey(newKey(prefixFragment, previous, owner))
				b.addFragment(&storedpb.StoredFragment{Version: version, Owner: owner})
				p.markerVersions[owner] = version
			}
		}
		if p.reader.err != nil {
			return p.reader.err
		}
		return p.commitBatch(b)
	}
	for fragment := range p.reader.iterateFragments(0, p.lastVersion+1, false) {
		if fragment.Version != previousVersion && b.Len() >= maxEvictionBatchSize {
			if err := commitBatch(); err != nil {
				return err
			}
			b, evictedVersions = p.newBatch(), map[uint64]uint64{}
		}
		previousVersion = fragment.Version
		switch owner := fragment.Owner; {
		case p.deletedTenantIDs[history.GetOwnerTenantID(owner)]:
			b.deleteKey(newKey(prefixExpiry, owner))
		case isMarker(fragment) && fragment.Version < p.markerVersions[owner]:
		case !isMarker(fragment) && p.sizes[owner] > share:
			p.sizes[owner] -= int64(fragment.SizeVT())
			evictedVersions[owner] = fragment.Version
		default:
			continue
		}
		b.deleteFragment(fragment)
		p.raiseBounds(&storedpb.HistoryBounds{ExpiredVersion: fragment.Version})
	}
	return commitBatch()
}
