package injection

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/workload"
)

const (
	// sectorSize is the unit that a disk writes atomically.
	sectorSize = 512
	// StallDuration is how long syncs hang before a power loss, so that it usually interrupts a write.
	StallDuration = 100 * time.Millisecond
)

// IsPowerLoss reports whether a value of workload.Event.Disk loses only unsynced writes.
func IsPowerLoss(disk string) bool {
	return disk == workload.DiskUnsyncedLost || disk == workload.DiskTorn
}

// HasPowerLoss reports whether events need ObserveSyncs.
func HasPowerLoss(events []workload.Event) bool {
	return slices.ContainsFunc(events, func(event workload.Event) bool { return IsPowerLoss(event.Disk) })
}

// KillNode calls kill for a node that will restart with the given value of workload.Event.Disk.
func KillNode(nodeDirectory, disk string, kill func() error) error {
	if !IsPowerLoss(disk) {
		return kill()
	}
	path := filepath.Join(nodeDirectory, stallSyncFile)
	err := os.WriteFile(path, nil, 0o644)
	time.Sleep(StallDuration)
	return errors.Join(err, kill(), os.Remove(path))
}

// CopyDisk saves the copy that workload.DiskRestored restores. The node may be running.
func CopyDisk(nodeDirectory, diskDirectory string) error {
	for {
		err := replaceDirectory(filepath.Join(nodeDirectory, diskCopyDirectory), diskDirectory)
		// If the directory exists, the node has removed a file during the copy.
		if _, directoryErr := os.Stat(diskDirectory); directoryErr != nil || !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
}

// DamageDisk applies a value of workload.Event.Disk to the disk of a stopped node.
func DamageDisk(nodeDirectory, diskDirectory, disk string, seed uint64) error {
	if disk == workload.DiskKept {
		return nil
	}
	if err := applyDamage(nodeDirectory, diskDirectory, disk, rand.New(rand.NewPCG(seed, 0))); err != nil {
		return err
	}
	return MarkDurable(nodeDirectory, diskDirectory)
}

// RemoveUnsyncedFiles removes paths if the value of workload.Event.Disk is a power loss.
func RemoveUnsyncedFiles(paths []string, disk string) (err error) {
	if IsPowerLoss(disk) {
		for _, path := range paths {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

func applyDamage(nodeDirectory, diskDirectory, disk string, random *rand.Rand) error {
	switch disk {
	case workload.DiskErased:
		return os.RemoveAll(diskDirectory)
	case workload.DiskRestored:
		return replaceDirectory(diskDirectory, filepath.Join(nodeDirectory, diskCopyDirectory))
	case workload.DiskBitFlipped:
		return flipBit(diskDirectory, random)
	case workload.DiskUnsyncedLost, workload.DiskTorn:
		return visitFiles(diskDirectory, func(path string, contents []byte) error {
			return revertUnsyncedSectors(nodeDirectory, path, contents, func() bool { return disk == workload.DiskTorn && random.IntN(2) == 0 })
		})
	}
	return nil
}

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

func visitFiles(directory string, visit func(path string, contents []byte) error) error {
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		contents, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return visit(path, contents)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The node was killed before it created its directory.
	}
	return err
}

// flipBit inverts one bit in the written part of a random file.
func flipBit(directory string, random *rand.Rand) error {
	var targetPath string
	var target []byte
	fileCount := 0
	getWrittenSize := func(contents []byte) int { return len(bytes.TrimRight(contents, "\x00")) }
	err := visitFiles(directory, func(path string, contents []byte) error {
		if getWrittenSize(contents) > 0 {
			if fileCount++; random.IntN(fileCount) == 0 {
				targetPath, target = path, contents
			}
		}
		return nil
	})
	if err != nil || fileCount == 0 {
		return err
	}
	target[random.IntN(getWrittenSize(target))] ^= 1 << random.IntN(8)
	return os.WriteFile(targetPath, target, 0o600)
}
