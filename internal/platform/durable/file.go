package durable

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// WriteFile atomically and durably replaces the file at path with data.
func WriteFile(path string, data []byte, mode os.FileMode) error {
	return ReplaceFile(path, mode, func(file *os.File) error {
		_, err := file.Write(data)
		return err
	})
}

// ReplaceFile atomically and durably replaces the file at path with the temporary file that write
// fills. If write fails, path is unchanged.
func ReplaceFile(path string, mode os.FileMode, write func(*os.File) error) error {
	directory := filepath.Dir(path)
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithStaticPermissions(mode))
	if err != nil {
		return err
	}
	defer pending.Cleanup() //nolint:errcheck // A leftover temporary file is never read.
	if err := write(pending.File); err != nil {
		return err
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDirectory(directory)
}

// SyncData makes the contents and size of file durable.
func SyncData(file *os.File) error {
	if err := unix.Fdatasync(int(file.Fd())); err != nil {
		return fmt.Errorf("fdatasync %s: %w", file.Name(), err)
	}
	return nil
}

// CheckSize returns an error unless the file at path exists and has expectedSize bytes.
func CheckSize(path string, expectedSize int64) error {
	attributes, err := os.Stat(path)
	if err == nil && attributes.Size() != expectedSize {
		return fmt.Errorf("%s has %d bytes, expected %d", path, attributes.Size(), expectedSize)
	}
	return err
}

// SyncDirectory makes the creations, renames and removals in the directory at path durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.Sync()
}
