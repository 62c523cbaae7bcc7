package injection

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"
)

// The image of a file holds what a power loss would leave of it: its contents as of its last sync.
// A file without an image has never been synced.

const comparisonSize = 64 << 10

// imageMutexes maps a node's directory to the *sync.Mutex of its images.
var imageMutexes sync.Map

func lockImages(nodeDirectory string) (unlock func()) {
	stored, _ := imageMutexes.LoadOrStore(nodeDirectory, new(sync.Mutex))
	mutex := stored.(*sync.Mutex)
	mutex.Lock()
	return mutex.Unlock
}

// getImagePath returns a path that does not change if the file at path is renamed.
func getImagePath(nodeDirectory, path string) (string, error) {
	var attributes unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &attributes); err != nil {
		return "", fmt.Errorf("statx %s: %w", path, err)
	}
	name := fmt.Sprintf("%d-%d.%d", attributes.Ino, attributes.Btime.Sec, attributes.Btime.Nsec)
	return filepath.Join(nodeDirectory, imageDirectory, name), nil
}

// MarkDurable makes the current contents of a stopped node's files survive a power loss.
func MarkDurable(nodeDirectory, diskDirectory string) error {
	defer lockImages(nodeDirectory)()
	if err := os.RemoveAll(filepath.Join(nodeDirectory, imageDirectory)); err != nil {
		return err
	}
	return visitFiles(diskDirectory, func(path string, _ []byte) error { return updateImage(nodeDirectory, path, copyChanges) })
}

// updateImage ignores a directory.
func updateImage(nodeDirectory, path string, update func(image, file *os.File) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || info.IsDir() {
		return err
	}
	imagePath, err := getImagePath(nodeDirectory, path)
	if err != nil {
		return err
	}
	if err := os.Mkdir(filepath.Dir(imagePath), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	image, err := os.OpenFile(imagePath, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(update(image, file), image.Close())
}

// copyChanges makes image equal to file. It skips holes, which are most of a preallocated log.
func copyChanges(image, file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	// Pages that were read ahead would no longer count as a hole.
	err = errors.Join(image.Truncate(info.Size()), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM))
	current, synced := make([]byte, comparisonSize), make([]byte, comparisonSize)
	for offset := int64(0); err == nil; {
		offset, err = file.Seek(offset, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) || offset >= info.Size() {
			return nil
		}
		end, seekErr := file.Seek(offset, unix.SEEK_HOLE)
		size := max(0, min(comparisonSize, min(end, info.Size())-offset))
		_, fileErr := file.ReadAt(current[:size], offset)
		_, imageErr := image.ReadAt(synced[:size], offset)
		err = errors.Join(err, seekErr, fileErr, imageErr)
		if err == nil && !bytes.Equal(current[:size], synced[:size]) {
			_, err = image.WriteAt(current[:size], offset)
		}
		offset += size
	}
	return err
}

// revertUnsyncedSectors overwrites the file at path with its image, except for the sectors that survive.
func revertUnsyncedSectors(nodeDirectory, path string, contents []byte, survives func() bool) error {
	defer lockImages(nodeDirectory)()
	imagePath, err := getImagePath(nodeDirectory, path)
	if err != nil {
		return err
	}
	image, err := os.ReadFile(imagePath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if bytes.Equal(image, contents) {
		return nil // A write would change the ctime, by which a daemon recognizes a copy of its directory.
	}
	for offset := 0; offset < min(len(image), len(contents)); offset += sectorSize {
		if survives() {
			copy(image[offset:min(offset+sectorSize, len(image))], contents[offset:])
		}
	}
	return os.WriteFile(path, image, 0o600)
}
