package controller

import (
	"errors"
	"io/fs"
	"os"
	"os/user"
	"strconv"
	"syscall"
)

const (
	// ServiceDirectory and serviceUserName are those of the packaged systemd unit.
	ServiceDirectory = "/var/lib/fabric-controller"
	serviceUserName  = "fabric-controller"
)

// AssignToServiceUser gives the packaged service's data directory to its user
// after root has run init, restore or accept-copy. It does nothing for another
// directory, another caller or a machine without the package.
//
// systemd would change the owner too, but a change of owner makes the log look
// like a restored copy. Only the caller knows that it is current.
func AssignToServiceUser(directory string) error {
	account, err := user.Lookup(serviceUserName)
	if directory != ServiceDirectory || os.Geteuid() != 0 || err != nil {
		return nil
	}
	userID, userErr := strconv.Atoi(account.Uid)
	groupID, groupErr := strconv.Atoi(account.Gid)
	if err := errors.Join(userErr, groupErr); err != nil {
		return err
	}
	// The second pass covers the files that AcceptCopy creates.
	return errors.Join(changeOwner(directory, userID, groupID), AcceptCopy(directory), changeOwner(directory, userID, groupID))
}

// changeOwner skips the files that userID already owns, which keeps their ctime.
func changeOwner(directory string, userID, groupID int) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return fs.WalkDir(root.FS(), ".", func(path string, _ fs.DirEntry, walkErr error) error {
		info, err := root.Lstat(path)
		if err = errors.Join(walkErr, err); err != nil || int(info.Sys().(*syscall.Stat_t).Uid) == userID {
			return err
		}
		return root.Lchown(path, userID, groupID)
	})
}
