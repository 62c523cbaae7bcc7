package controller

import (
	"errors"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"

	"norvale.example/fabric/internal/platform/durable"
)

const (
	// ServiceDirectory and serviceUserName are those of the packaged systemd unit.
	ServiceDirectory = "/var/lib/fabric-controller"
	serviceUserName  = "fabric-controller"
)

// AssignToServiceUser gives the packaged service's data directory to its user
// after root has run init, join, restore or accept-copy. It does nothing for another
// directory, another caller or a machine without the package.
//
// systemd would change the owner too, but a change of owner makes the log look
// like a restored copy. Only the caller knows that it is current.
func AssignToServiceUser(directory string) error {
	account, err := user.Lookup(serviceUserName)
	if !durable.IsSameFile(directory, ServiceDirectory) || os.Geteuid() != 0 || err != nil {
		return nil
	}
	userID, userErr := strconv.Atoi(account.Uid)
	groupID, groupErr := strconv.Atoi(account.Gid)
	if err := errors.Join(userErr, groupErr); err != nil {
		return err
	}
	if err := durable.ChangeOwner(directory, userID, groupID); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(directory, ConsensusDirectoryName)); errors.Is(err, fs.ErrNotExist) {
		return nil // A replica that has only joined has no log.
	}
	// The second pass covers the files that AcceptCopy creates.
	return errors.Join(AcceptCopy(directory), durable.ChangeOwner(directory, userID, groupID))
}
