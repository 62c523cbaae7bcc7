package cli

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/backup"
	"norvale.example/fabric/internal/platform/daemon"
)

// saveBackup replaces only a regular file. It follows symbolic links, and writes into a FIFO or a device.
func (i *invocation) saveBackup(options client.SnapshotOptions) (backup.Manifest, error) {
	path := i.arguments[0]
	info, err := os.Stat(path) // Fails for a cycle of links, and for a link that the kernel forbids to follow.
	if err == nil && !info.Mode().IsRegular() {
		if stdout, err := os.Stdout.Stat(); err == nil && os.SameFile(info, stdout) {
			i.output.Reset(i.warnings) // The manifest must not become a part of the backup.
		}
		return i.streamBackup(path, options)
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		path, err = resolveLinks(path)
	}
	if err != nil {
		return backup.Manifest{}, err
	}
	return i.downloadBackup(path, options)
}

// resolveLinks is filepath.EvalSymlinks for a path whose final target need not exist.
func resolveLinks(path string) (string, error) {
	for {
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(directory + ".")
		if err != nil {
			return "", err
		}
		resolved := filepath.Join(directory, name)
		if path, _ = os.Readlink(resolved); path == "" {
			return resolved, nil
		}
		if !filepath.IsAbs(path) {
			path = directory + "/" + path // Join would remove a ".." that follows a link.
		}
	}
}

// streamBackup writes to path only a verified backup, because it cannot undo a write.
func (i *invocation) streamBackup(path string, options client.SnapshotOptions) (backup.Manifest, error) {
	directory, err := os.MkdirTemp("", "fabricctl-")
	if err != nil {
		return backup.Manifest{}, err
	}
	defer os.RemoveAll(directory)
	verifiedPath := filepath.Join(directory, "backup")
	manifest, err := i.downloadBackup(verifiedPath, options)
	if err == nil {
		_, err = daemon.RunInterruptibly(i.ctx, func() (int64, error) { return copyFile(path, verifiedPath) })
	}
	return manifest, err
}

func copyFile(destinationPath, sourcePath string) (size int64, _ error) {
	source, err := os.Open(sourcePath)
	if err != nil {
		return 0, err
	}
	defer source.Close()
	destination, err := os.OpenFile(destinationPath, os.O_WRONLY|os.O_CREATE, 0o600) // fs.protected_fifos applies only with O_CREATE.
	if err != nil {
		return 0, err
	}
	size, err = io.Copy(destination, source)
	return size, errors.Join(err, destination.Close())
}
