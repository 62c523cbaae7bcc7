package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/backup"
	"norvale.example/fabric/internal/platform/daemon"
)

// saveBackup replaces only a regular file. It follows symbolic links, and writes into a FIFO, a device, or standard
// output if the path is "-".
func (i *invocation) saveBackup(options client.SnapshotOptions) (backup.Manifest, error) {
	path := i.arguments[0]
	info, err := os.Stat(path) // Fails for a cycle of links, and for a link that the kernel forbids to follow.
	isSpecial := err == nil && !info.Mode().IsRegular()
	if stdout, _ := os.Stdout.Stat(); path == "-" || isSpecial && os.SameFile(info, stdout) {
		i.output.Reset(i.warnings) // The manifest must not become a part of the backup.
		ignoreBrokenPipe()         // The temporary copy must be deleted.
		return i.streamBackup(options, func(source io.Reader) (int64, error) { return copyBackup(i.standardOutput, source) })
	}
	if isSpecial {
		return i.streamBackup(options, func(source io.Reader) (int64, error) { return copyBackupToPath(path, source) })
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

// streamBackup calls write only with a verified backup, because it cannot undo a write.
func (i *invocation) streamBackup(options client.SnapshotOptions, write func(io.Reader) (int64, error)) (backup.Manifest, error) {
	directory, err := os.MkdirTemp("", "fabricctl-")
	if err != nil {
		return backup.Manifest{}, err
	}
	defer os.RemoveAll(directory)
	verifiedPath := filepath.Join(directory, "backup")
	manifest, err := i.downloadBackup(verifiedPath, options)
	if err != nil {
		return manifest, err
	}
	source, err := os.Open(verifiedPath)
	if err != nil {
		return manifest, err
	}
	defer source.Close()
	_, err = daemon.RunInterruptibly(i.ctx, func() (int64, error) { return write(source) })
	return manifest, err
}

func copyBackupToPath(path string, source io.Reader) (size int64, _ error) {
	destination, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600) // fs.protected_fifos applies only with O_CREATE.
	if err != nil {
		return 0, err
	}
	size, err = copyBackup(destination, source)
	return size, errors.Join(err, destination.Close())
}

func copyBackup(destination io.Writer, source io.Reader) (size int64, _ error) {
	if isTerminal(destination) {
		return 0, fmt.Errorf("%s is a terminal, and a backup contains the CA's private key: name a file or use a pipe", destination.(*os.File).Name())
	}
	return io.Copy(destination, source)
}
