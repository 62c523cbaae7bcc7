package controller

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"norvale.example/fabric/internal/platform/durable"
)

const (
	// ServiceDirectory, serviceUserName and serviceUnitName are those of the packaged systemd unit.
	ServiceDirectory = "/var/lib/fabric-controller"
	serviceUserName  = "fabric-controller"
	serviceUnitName  = "fabric-controller.service"
)

// AssignToServiceUser gives the packaged service's data directory to its user
// after root has run init, join, restore or accept-copy. It does nothing for another
// directory, another caller or a machine without the package.
//
// systemd would change the owner too, but a change of owner makes the log look
// like a restored copy. Only the caller knows that it is current.
func AssignToServiceUser(directory string) error {
	userID, groupID, isAssignable := findServiceOwner(directory)
	if !isAssignable {
		return nil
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

// restoreServiceOwner is AssignToServiceUser after a failed command, so it accepts no copy.
// systemd does not change the owner of a file in a directory that already has the expected one.
func restoreServiceOwner(directory string) error {
	if userID, groupID, isAssignable := findServiceOwner(directory); isAssignable {
		return durable.ChangeOwner(directory, userID, groupID)
	}
	return nil
}

// findServiceOwner returns the ids with which systemd runs the packaged unit, including its drop-ins.
// isAssignable is false unless they exist, directory is the unit's, and the caller is root.
func findServiceOwner(directory string) (userID, groupID int, isAssignable bool) {
	if !durable.IsSameFile(directory, ServiceDirectory) || os.Geteuid() != 0 {
		return 0, 0, false
	}
	userName, groupName := serviceUserName, ""
	if properties := readUnitProperties(); properties["LoadState"] == "loaded" {
		userName, groupName = cmp.Or(properties["User"], "0"), properties["Group"]
	}
	const idIndex, primaryGroupIndex = 2, 3
	userID, hasUser := findAccountID("passwd", userName, idIndex)
	groupID, hasGroup := findAccountID("passwd", userName, primaryGroupIndex)
	if groupName != "" {
		groupID, hasGroup = findAccountID("group", groupName, idIndex)
	}
	return userID, groupID, hasUser && hasGroup
}

// readUnitProperties returns no property unless systemd is running.
func readUnitProperties() map[string]string {
	output, _ := exec.Command("systemctl", "show", "--property=LoadState,User,Group", serviceUnitName).Output()
	properties := map[string]string{}
	for line := range strings.Lines(string(output)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), "=")
		properties[name] = value
	}
	return properties
}

// findAccountID returns a numeric field of the entry for key, a name or an id. Without cgo, package os/user reads only the files in /etc.
func findAccountID(database, key string, fieldIndex int) (id int, exists bool) {
	output, _ := exec.Command("getent", database, key).Output()
	fields := strings.Split(string(output), ":")
	if len(fields) <= fieldIndex {
		return 0, false
	}
	id, err := strconv.Atoi(fields[fieldIndex])
	return id, err == nil
}
