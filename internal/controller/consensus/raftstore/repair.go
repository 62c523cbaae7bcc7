package raftstore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/recordlog"
	"norvale.example/fabric/internal/platform/durable"
)

// PartialContents is the readable part of a state that Open refuses.
type PartialContents struct {
	// State is that of the last intact record.
	State
	// Header is the stored snapshot's. Unless IsSnapshotIntact, it has only ClusterID, and Epoch if that is known.
	Header           Header
	IsSnapshotIntact bool
	// Entries are the consecutive entries at the end of the intact records. They can start before or after the snapshot.
	Entries []*raftpb.Entry
	// IsRepairable means that State and the end of Entries are the last that the replica acknowledged.
	IsRepairable bool
}

// ReadPartialContents skips damaged records. It neither modifies nor syncs anything, so it also works on a disk that
// refuses writes. Of a state that is marked as suspect, it returns only SuspectError.Retirement, as the header.
func ReadPartialContents(directory *durable.Directory) (contents PartialContents, err error) {
	path := getStatePath(directory)
	if encoded, err := os.ReadFile(filepath.Join(path, suspectName)); !errors.Is(err, os.ErrNotExist) {
		var suspicion SuspectError
		if json.Unmarshal(encoded, &suspicion) != nil || suspicion.Retirement == nil {
			return contents, errors.Join(err, fmt.Errorf("%s may be marked as suspect", path))
		}
		return PartialContents{Header: *suspicion.Retirement, IsSnapshotIntact: true}, nil
	}
	if err := contents.readHeader(filepath.Join(path, snapshotName)); err != nil {
		return contents, err
	}
	merged, hasKnownEnd, err := scanLog(directory)
	contents.State, contents.Entries, contents.IsRepairable = merged.State, merged.entries, hasKnownEnd && merged.ID != 0
	return contents, err
}

// ReadSupersededContents returns the stored state if its epoch is below minimumEpoch, also if it is marked as suspect.
// It modifies nothing. The caller closes the snapshot.
func ReadSupersededContents(directory *durable.Directory, minimumEpoch uint64) (_ Contents, isSuperseded bool, _ error) {
	snapshot, err := OpenStoredSnapshot(directory)
	if err != nil {
		return Contents{}, false, err
	}
	if snapshot.Epoch >= minimumEpoch {
		return Contents{}, false, snapshot.Close()
	}
	merged, _, err := scanLog(directory)
	if err == nil {
		err = merged.alignWithSnapshot(snapshot.Header)
	}
	if err != nil {
		return Contents{}, true, errors.Join(err, snapshot.Close())
	}
	return Contents{State: merged.State, Snapshot: snapshot, Entries: merged.entries}, true, nil
}

// scanLog merges the intact records. hasKnownEnd means that the result ends with the last one that was written.
func scanLog(directory *durable.Directory) (merged batch, hasKnownEnd bool, _ error) {
	var lastSequence uint64
	// A skipped record may have replaced or added entries. Only a later entry shows again where the log ends.
	isEndUnknown := false
	hasProvenEnd, err := recordlog.Scan(directory, filepath.Join(getStatePath(directory), logName), func(sequence uint64, record []byte) error {
		next, err := decodeBatch(record)
		if err != nil {
			return err
		}
		isEndUnknown, lastSequence = isEndUnknown || sequence != lastSequence+1, sequence
		if isEndUnknown && len(next.entries) > 0 {
			isEndUnknown = false
			if !merged.isContinuedBy(next.entries[0]) {
				merged.entries = nil
			}
		}
		if isEndUnknown {
			next.Commit = merged.Commit // A later commit index may refer to entries that replaced the known ones.
		}
		return merged.mergeBatch(next)
	})
	return merged, hasProvenEnd && !isEndUnknown, err
}

func (c *PartialContents) readHeader(path string) error {
	snapshot, err := openSnapshot(path)
	if err == nil {
		c.Header, c.IsSnapshotIntact = snapshot.Header, true
		return snapshot.Close()
	}
	if header, found := readClusterMarker(filepath.Dir(path)); found {
		c.Header = header
		return nil
	}
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	// A damaged cluster id matches no cluster, whereas a damaged epoch would supersede every peer.
	var unverified Header
	_, err = unverified.decodeFrom(file)
	c.Header.ClusterID = unverified.ClusterID
	return err
}

// isContinuedBy reports whether b has the entries that precede next in the log of next's leader. A leader appends
// consecutive entries, so that holds if the one before next has the same term.
func (b *batch) isContinuedBy(next *raftpb.Entry) bool {
	if len(b.entries) == 0 || next.GetIndex() <= b.entries[0].GetIndex() {
		return false
	}
	offset := next.GetIndex() - 1 - b.entries[0].GetIndex()
	return offset < uint64(len(b.entries)) && b.entries[offset].GetTerm() == next.GetTerm()
}

// GetRequiredIndex returns the lowest index of a snapshot that replaces everything that is damaged.
func (c PartialContents) GetRequiredIndex() uint64 {
	if len(c.Entries) == 0 {
		return c.Commit
	}
	firstIndex := c.Entries[0].GetIndex()
	if c.Commit < firstIndex-1 {
		// The lost predecessor may differ from the committed entry. The snapshot must overlap the log to show that.
		return firstIndex
	}
	return firstIndex - 1
}

// StageStoredSnapshot stages a copy of the stored snapshot.
func StageStoredSnapshot(directory *durable.Directory) (*Snapshot, error) {
	source, err := os.Open(filepath.Join(getStatePath(directory), snapshotName))
	if err != nil {
		return nil, err
	}
	defer source.Close()
	return StageSnapshot(directory, func(file io.Writer) error {
		_, err := io.Copy(file, source)
		return err
	})
}

// Repair replaces a damaged state with one that has the same Raft id, term, vote and last entries, on top of the
// staged snapshot, which it consumes. The damaged state is renamed, never deleted.
func Repair(directory *durable.Directory, contents PartialContents, snapshot *Snapshot) error {
	repaired := batch{State: contents.State, entries: contents.Entries}
	err := repaired.alignWithSnapshot(snapshot.Header)
	if !contents.IsRepairable || snapshot.ClusterID != contents.Header.ClusterID || snapshot.Index < contents.GetRequiredIndex() {
		err = fmt.Errorf("%w: the snapshot of cluster %d at index %d does not complete the log", ErrCorrupt, snapshot.ClusterID, snapshot.Index)
	}
	if err != nil {
		snapshot.Discard()
		return err
	}
	return replaceState(directory, repaired.State, repaired.entries, snapshot)
}
