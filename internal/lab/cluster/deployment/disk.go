package deployment

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"norvale.example/fabric/internal/platform/faultinject"
)

// SectorSize is the unit that a disk writes or loses.
const SectorSize = 512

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
			var content []byte
			if content, err = fs.ReadFile(fileSystem, path); err == nil {
				image[path] = File{Data: slices.Clone(trimZeros(content)), Size: len(content)}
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
	// Without the images of synced data, a later power loss cannot undo the change.
	return errors.Join(err, os.RemoveAll(filepath.Join(s.Directory, faultinject.ImageDirectory)))
}

func writeFile(path string, file File) error {
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, file.Data, 0o600), os.Truncate(path, int64(file.Size)))
}

// trimZeros skips whole sectors first, because a log segment is mostly preallocated space.
func trimZeros(content []byte) []byte {
	var emptySector [SectorSize]byte
	for bytes.HasSuffix(content, emptySector[:]) {
		content = content[:len(content)-SectorSize]
	}
	return bytes.TrimRight(content, "\x00")
}
