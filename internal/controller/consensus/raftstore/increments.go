package raftstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/platform/durable"
)

// incrementNameFormat takes the index that the increment continues. The file has the format of a snapshot, with a zstd frame as its state.
const incrementNameFormat = "increment-%d"

// An Increment holds what the entries up to Index have changed since the snapshot or the previous increment. It is only a cache: the
// log keeps those entries, so the loss of an increment lengthens a replay and has no other effect.
type Increment struct {
	Term, Index uint64
	Changes     []byte
}

// incrementBuffers is the memory that one call of SaveIncrement leaves to the next.
type incrementBuffers struct {
	changes    bytes.Buffer
	compressed []byte
	compressor *zstd.Encoder
}

// maxIdleBufferSize frees the buffers of a bulk load.
const maxIdleBufferSize = 8 << 20

func (s *Store) takeIncrementBuffers() *incrementBuffers {
	if buffers := s.idleBuffers.Swap(nil); buffers != nil {
		return buffers
	}
	compressor, _ := zstd.NewWriter(nil, // Only invalid options fail.
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	return &incrementBuffers{compressor: compressor}
}

// SaveIncrement durably stores the changes from previousIndex up to header.Index, which must be committed. It returns their size before
// and after compression.
func (s *Store) SaveIncrement(previousIndex uint64, header Header, writeChanges func(io.Writer) error) (size, fileSize int64, _ error) {
	buffers := s.takeIncrementBuffers()
	defer func() {
		if buffers.changes.Cap() <= maxIdleBufferSize {
			s.idleBuffers.Store(buffers)
		}
	}()
	changes := &buffers.changes
	changes.Reset()
	if err := writeChanges(changes); err != nil {
		return 0, 0, err
	}
	buffers.compressed = buffers.compressor.EncodeAll(changes.Bytes(), buffers.compressed[:0])
	header.PreviousIndex = previousIndex
	staged, err := StageSnapshot(s.directory, func(file io.Writer) error {
		return EncodeSnapshot(file, header, func(state io.Writer) error {
			_, err := state.Write(buffers.compressed)
			return err
		})
	})
	if err != nil {
		return 0, 0, err
	}
	defer staged.Discard()
	return int64(changes.Len()), staged.fileSize, renameDurably(staged.file.Name(), s.getIncrementPath(previousIndex))
}

func (s *Store) getIncrementPath(previousIndex uint64) string {
	return filepath.Join(s.path, fmt.Sprintf(incrementNameFormat, previousIndex))
}

// readIncrements returns the consecutive increments after snapshot, up to the first that is missing or damaged.
func (s *Store) readIncrements(snapshot Header) []Increment {
	var increments []*Increment
	var decompressors errgroup.Group
	decompressors.SetLimit(runtime.GOMAXPROCS(0))
	for previousIndex := snapshot.Index; ; {
		file, err := openSnapshot(s.getIncrementPath(previousIndex))
		if err != nil {
			break
		}
		if file.ClusterID != snapshot.ClusterID || file.Epoch != snapshot.Epoch || file.PreviousIndex != previousIndex || file.Index <= previousIndex {
			file.Close()
			break
		}
		increment := &Increment{Term: file.Term, Index: file.Index}
		increments, previousIndex = append(increments, increment), file.Index
		decompressors.Go(func() error {
			defer file.Close()
			increment.Changes = decompressState(file)
			return nil
		})
	}
	_ = decompressors.Wait()
	var intact []Increment
	for _, increment := range increments {
		if increment.Changes == nil {
			break
		}
		intact = append(intact, *increment)
	}
	return intact
}

// decompressState returns nil on an error.
func decompressState(file *Snapshot) []byte {
	compressed := make([]byte, file.State.Size())
	if _, err := io.ReadFull(file.State, compressed); err != nil {
		return nil
	}
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil
	}
	defer decompressor.Close()
	changes, err := decompressor.DecodeAll(compressed, nil)
	if err != nil {
		return nil
	}
	return changes
}

// selectCommittedIncrements returns the first increments, as far as they end at committed entries of b, which is aligned with their
// snapshot. With those, the state machine gets no state that a replay of this log would not give it.
func (b *batch) selectCommittedIncrements(snapshot Header, increments []Increment) []Increment {
	for count, increment := range increments {
		if increment.Index > b.Commit || b.entries[increment.Index-snapshot.Index-1].GetTerm() != increment.Term {
			return increments[:count]
		}
	}
	return increments
}

// deleteIncrements deletes the increments that continue an index which isKept refuses.
func (s *Store) deleteIncrements(isKept func(previousIndex uint64) bool) error {
	files, err := os.ReadDir(s.path)
	hasDeleted := false
	for _, file := range files {
		var previousIndex uint64
		if _, scanErr := fmt.Sscanf(file.Name(), incrementNameFormat, &previousIndex); scanErr == nil && !isKept(previousIndex) {
			err, hasDeleted = errors.Join(err, os.Remove(filepath.Join(s.path, file.Name()))), true
		}
	}
	if err != nil || !hasDeleted {
		return err
	}
	return durable.SyncDirectory(s.path)
}

// deleteUnusedIncrements must precede the first append. After a rollback of the log, other entries can take the term and the index at
// which an unused increment ends.
func (s *Store) deleteUnusedIncrements(snapshot Header, used []Increment) error {
	continuedIndexes := []uint64{snapshot.Index}
	for _, increment := range used {
		continuedIndexes = append(continuedIndexes, increment.Index)
	}
	return s.deleteIncrements(func(previousIndex uint64) bool { return slices.Contains(continuedIndexes[:len(used)], previousIndex) })
}
