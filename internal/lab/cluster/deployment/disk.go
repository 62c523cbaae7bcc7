package deployment

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/lab/cluster/injection"
)

// SectorSize is the unit that a disk writes or loses.
const SectorSize = 512

const chunkSize = 64 << 10

// A File is the content of a stored file: Data, followed by zeros up to Size bytes.
type File struct {
	Data []byte
	Size int
}

// A DiskImage holds a machine's files by their paths within its DataDirectory.
type DiskImage map[string]File

// ListPaths returns the paths that start with prefix, in ascending order.
func (image DiskImage) ListPaths(prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(image)), func(path string) bool { return !strings.HasPrefix(path, prefix) })
}

// ReadDisk returns the machine's files. They are consistent only if its daemon is stopped or paused.
func (s *Server) ReadDisk() (DiskImage, error) {
	image, fileSystem := DiskImage{}, os.DirFS(s.DataDirectory)
	return image, fs.WalkDir(fileSystem, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var file File
			if file, err = readFile(filepath.Join(s.DataDirectory, path)); err == nil {
				image[path] = file
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

// WriteDisk makes the files whose paths start with prefix equal to those of image. Like a change to
// the block device, it keeps the inodes of existing files, and the times of those that are equal.
func (s *Server) WriteDisk(image DiskImage, prefix string) error {
	current, err := s.ReadDisk()
	for _, path := range current.ListPaths(prefix) {
		if _, isKept := image[path]; !isKept {
			err = errors.Join(err, os.Remove(filepath.Join(s.DataDirectory, path)))
		}
	}
	for _, path := range image.ListPaths(prefix) {
		if old, exists := current[path]; !exists || old.Size != image[path].Size || !bytes.Equal(old.Data, image[path].Data) {
			err = errors.Join(err, writeFile(filepath.Join(s.DataDirectory, path), image[path]))
		}
	}
	return errors.Join(err, injection.MarkDurable(s.Directory, s.DataDirectory))
}

func writeFile(path string, file File) error {
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, file.Data, 0o600), os.Truncate(path, int64(file.Size)))
}

// readFile reads in chunks, because a log segment is mostly preallocated space.
func readFile(path string) (file File, err error) {
	source, err := os.Open(path)
	if err != nil {
		return file, err
	}
	defer source.Close()
	chunk, zeros := make([]byte, chunkSize), make([]byte, chunkSize)
	for {
		length, err := source.Read(chunk)
		if !bytes.Equal(chunk[:length], zeros[:length]) {
			file.Data = append(file.Data, make([]byte, file.Size-len(file.Data))...)
			file.Data = append(file.Data, bytes.TrimRight(chunk[:length], "\x00")...)
		}
		file.Size += length
		if errors.Is(err, io.EOF) {
			// Cached zeros would no longer count as a hole, which would slow the observation of each later sync.
			return file, unix.Fadvise(int(source.Fd()), 0, 0, unix.FADV_DONTNEED)
		} else if err != nil {
			return file, err
		}
	}
}
