package raftstore

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/zeebo/xxh3"

	"norvale.example/fabric/internal/controller/consensus/membership"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/wire/framing"
)

const (
	checksumSize       = 8
	maxHeaderSize      = 1 << 20
	encodingBufferSize = 32 << 10
	// maxUnsyncedSize bounds the dirty data that an fdatasync of the log can queue behind.
	maxUnsyncedSize = 1 << 20
)

// A Header describes a snapshot. On disk and between replicas, a snapshot is a frame with the header
// as JSON, the state machine's bytes, and the XXH3 checksum of both.
type Header struct {
	FormatVersion int                   `json:"format_version"`
	ClusterID     uint64                `json:"cluster_id"`
	Epoch         uint64                `json:"epoch"`
	Term          uint64                `json:"term"`
	Index         uint64                `json:"index"`
	Membership    membership.Membership `json:"membership"`
	// PreviousIndex is set only in an increment.
	PreviousIndex uint64 `json:"previous_index,omitzero"`
}

// EncodeSnapshot writes a snapshot with the state that writeState produces.
func EncodeSnapshot(destination io.Writer, header Header, writeState func(io.Writer) error) error {
	header.FormatVersion = formatVersion
	encoded, err := json.Marshal(header)
	if err != nil {
		return err
	}
	hash := xxh3.New()
	buffered := bufio.NewWriterSize(io.MultiWriter(destination, hash), encodingBufferSize)
	if _, err := buffered.Write(append(framing.AppendHeader(nil, len(encoded)), encoded...)); err != nil {
		return err
	}
	if err := writeState(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	_, err = destination.Write(hash.Sum(nil))
	return err
}

// A Snapshot is an open, verified snapshot file. It stays readable after the file is replaced.
type Snapshot struct {
	Header
	State    *io.SectionReader
	file     *os.File
	fileSize int64
}

// Close releases the file.
func (s *Snapshot) Close() error { return s.file.Close() }

// OpenStoredSnapshot opens the latest snapshot in directory, also while a Store is open.
func OpenStoredSnapshot(directory *durable.Directory) (*Snapshot, error) {
	return openSnapshot(filepath.Join(getStatePath(directory), snapshotName))
}

// Encode copies the file to destination.
func (s *Snapshot) Encode(destination io.Writer) error {
	_, err := io.Copy(destination, io.NewSectionReader(s.file, 0, s.fileSize))
	return err
}

// Discard deletes a staged snapshot that will not be installed.
func (s *Snapshot) Discard() {
	s.file.Close()
	os.Remove(s.file.Name())
}

// ErrStorage marks a failure of the local disk in an operation that can also fail because of a peer.
var ErrStorage = errors.New("cannot write to the data directory")

// wrapStorageError adds ErrStorage to the error of a system call.
func wrapStorageError(err error) error {
	if _, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return fmt.Errorf("%w: %w", ErrStorage, err)
	}
	return err
}

// StageSnapshot durably stores the encoded snapshot that write produces in a temporary file. A failure of
// that file wraps ErrStorage.
func StageSnapshot(directory *durable.Directory, write func(io.Writer) error) (*Snapshot, error) {
	file, err := os.CreateTemp(directory.Path(), temporaryPrefix+"snapshot-")
	if err != nil {
		return nil, wrapStorageError(err)
	}
	snapshot := &Snapshot{file: file}
	writer := &syncingWriter{file: file}
	if err = write(writer); err == nil {
		err = writer.syncFile()
	}
	if err == nil {
		err = wrapStorageError(snapshot.verifyContents())
	}
	if err != nil {
		snapshot.Discard()
		return nil, err
	}
	return snapshot, nil
}

// A syncingWriter syncs its file after each maxUnsyncedSize bytes.
type syncingWriter struct {
	file         *os.File
	unsyncedSize int
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	if w.unsyncedSize += count; err == nil && w.unsyncedSize >= maxUnsyncedSize {
		return count, w.syncFile()
	}
	return count, wrapStorageError(err)
}

func (w *syncingWriter) syncFile() error {
	w.unsyncedSize = 0
	return wrapStorageError(durable.SyncData(w.file))
}

func openSnapshot(path string) (*Snapshot, error) {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{file: file}
	if err := snapshot.verifyContents(); err != nil {
		file.Close()
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return snapshot, nil
}

// verifyContents checks the checksum, then sets Header and State.
func (s *Snapshot) verifyContents() error {
	fileSize, err := s.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	size := max(fileSize-checksumSize, 0)
	hash, contents := xxh3.New(), io.NewSectionReader(s.file, 0, fileSize)
	if _, err := io.CopyN(hash, contents, size); err != nil {
		return err
	}
	checksum, err := io.ReadAll(contents)
	if err != nil {
		return err
	}
	if !bytes.Equal(checksum, hash.Sum(nil)) {
		return fmt.Errorf("%w: snapshot has checksum %x, expected %x", ErrCorrupt, hash.Sum(nil), checksum)
	}
	stateOffset, err := s.decodeFrom(io.NewSectionReader(s.file, 0, size))
	if err != nil {
		return err
	}
	s.State, s.fileSize = io.NewSectionReader(s.file, stateOffset, size-stateOffset), fileSize
	return checkFormatVersion(s.FormatVersion)
}

// decodeFrom reads the header at the start of source, and returns its encoded size.
func (h *Header) decodeFrom(source io.Reader) (size int64, err error) {
	encoded, err := framing.NewReader(source, maxHeaderSize).ReadFrame()
	if err != nil {
		return 0, err
	}
	return int64(framing.HeaderSize + len(encoded)), json.Unmarshal(encoded, h)
}
