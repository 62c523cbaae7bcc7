package durable

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// IsSameFile reports whether two paths lead to one existing file.
func IsSameFile(path, otherPath string) bool {
	info, err := os.Stat(path)
	otherInfo, otherErr := os.Stat(otherPath)
	return err == nil && otherErr == nil && os.SameFile(info, otherInfo)
}

// ChangeOwner changes the owner of directory and its contents. It skips the files that have that owner, which keeps their Identity.
func ChangeOwner(directory string, userID, groupID int) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(path string, _ fs.DirEntry, walkErr error) error {
		info, err := root.Lstat(path)
		if err = errors.Join(walkErr, err); err != nil {
			return err
		}
		if status := info.Sys().(*syscall.Stat_t); int(status.Uid) == userID && int(status.Gid) == groupID {
			return nil
		}
		return root.Lchown(path, userID, groupID)
	})
}
