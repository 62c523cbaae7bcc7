package durable

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// identityFileName names the empty file that carries a directory's lock. It is never modified, so
// its ctime, which no copying tool can set, changes only if something overwrites or recreates it.
const identityFileName = "identity"

// ErrLocked means that another process holds the directory.
var ErrLocked = errors.New("directory is in use by another process")

// ErrDetached means that a restart would not find the data that is written to an open file.
var ErrDetached = errors.New("file was removed, renamed or replaced while it was open")

// An Identity distinguishes a file from its copies. It survives writes, renames and reboots.
type Identity [16]byte

// A Directory is a data directory that this process holds exclusively.
type Directory struct {
	path         string
	identityFile *os.File // Nil if it could not be created.
	pathChecker  PathChecker
}

// LockDirectory creates the directory at path if it is missing and locks it until Close.
func LockDirectory(path string) (*Directory, error) {
	path = filepath.Clean(path)
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	identityPath := filepath.Join(path, identityFileName)
	_, err := os.Stat(identityPath)
	isNew := errors.Is(err, os.ErrNotExist)
	file, err := os.OpenFile(identityPath, os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = ErrLocked
	}
	if err == nil && isNew {
		err = errors.Join(file.Sync(), SyncDirectory(path), SyncDirectory(filepath.Dir(path)))
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return &Directory{path: path, identityFile: file}, nil
}

// LockDirectoryOrDetach is LockDirectory, but returns a detached directory if the lock's file is missing and cannot be
// created, as on a full disk. No other process holds that lock either.
func LockDirectoryOrDetach(path string) (*Directory, error) {
	directory, err := LockDirectory(path)
	if _, statErr := os.Stat(filepath.Join(path, identityFileName)); err != nil && errors.Is(statErr, os.ErrNotExist) {
		return &Directory{path: filepath.Clean(path)}, nil
	}
	return directory, err
}

// CheckPath returns ErrDetached if the directory was removed, renamed or replaced since it was locked.
func (d *Directory) CheckPath() error {
	if d.identityFile == nil {
		return fmt.Errorf("%s: %w", d.path, ErrDetached)
	}
	return d.pathChecker.CheckPath(d.identityFile)
}

// Recreate creates and locks the directory again if it is detached. It must not run concurrently with Close,
// CheckPath or GetIdentity.
func (d *Directory) Recreate() error {
	if err := d.CheckPath(); !errors.Is(err, ErrDetached) {
		return err
	}
	created, err := LockDirectory(d.path)
	if err != nil {
		return err
	}
	d.identityFile.Close()
	d.identityFile = created.identityFile
	return nil
}

// Path returns the directory's path.
func (d *Directory) Path() string { return d.path }

// Close releases the lock, also if a child process that has not reached its exec yet shares the descriptor.
func (d *Directory) Close() error {
	_ = unix.Flock(int(d.identityFile.Fd()), unix.LOCK_UN) // It fails only without an open file, which Close reports.
	return d.identityFile.Close()
}

// GetIdentity returns the identity of file, which belongs to the directory. The caller stores it in
// the file and compares it after a restart. It differs if file was replaced by a copy, or if a copy
// of the directory was written over the existing files. A block-level rollback preserves it.
func (d *Directory) GetIdentity(file *os.File) (Identity, error) {
	return d.computeIdentity(file, false)
}

// GetInitialIdentity returns the identity that file had before any change of the directory's owner or modes.
func (d *Directory) GetInitialIdentity(file *os.File) (Identity, error) {
	return d.computeIdentity(file, true)
}

func (d *Directory) computeIdentity(file *os.File, isInitial bool) (Identity, error) {
	if d.identityFile == nil {
		return Identity{}, d.CheckPath()
	}
	anchor, anchorErr := statFile(d.identityFile)
	subject, subjectErr := statFile(file)
	if err := errors.Join(anchorErr, subjectErr); err != nil {
		return Identity{}, err
	}
	if isInitial {
		anchor.Ctime = anchor.Mtime
	}
	subject.Btime = preserveBirthTime(file, subject.Btime)
	// The device number is left out because it can change across reboots. The birth time, which is
	// zero on file systems without one, distinguishes files that reuse an inode number.
	attributes := fmt.Sprint(anchor.Ino, anchor.Ctime.Sec, anchor.Ctime.Nsec, subject.Ino, subject.Btime.Sec, subject.Btime.Nsec)
	return xxh3.HashString128(attributes).Bytes(), nil
}

func statFile(file *os.File) (unix.Statx_t, error) {
	var attributes unix.Statx_t
	const mask = unix.STATX_INO | unix.STATX_CTIME | unix.STATX_BTIME
	if err := callStatx(int(file.Fd()), "", unix.AT_EMPTY_PATH, mask, &attributes); err != nil {
		return attributes, fmt.Errorf("statx %s: %w", file.Name(), err)
	}
	return attributes, nil
}
