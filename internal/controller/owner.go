package controller

import (
	"cmp"
	"errors"
	"fmt"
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
	userID, groupID, isAssignable, err := findServiceOwner(directory)
	if !isAssignable {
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

// restoreServiceOwner is AssignToServiceUser after a failed command, so it accepts no copy.
// systemd does not change the owner of a file in a directory that already has the expected one.
func restoreServiceOwner(directory string) error {
	userID, groupID, isAssignable, err := findServiceOwner(directory)
	if !isAssignable {
		return err
	}
	return durable.ChangeOwner(directory, userID, groupID)
}

// findServiceOwner returns the ids with which systemd runs the packaged unit, including its drop-ins.
// isAssignable is false unless they exist, directory is the unit's, and the caller is root.
func findServiceOwner(directory string) (userID, groupID int, isAssignable bool, err error) {
	if !durable.IsSameFile(directory, ServiceDirectory) || os.Geteuid() != 0 {
		return 0, 0, false, nil
	}
	properties := readUnitProperties()
	userName, groupName := properties["User"], properties["Group"] // A masked unit has only those of its drop-ins.
	if properties["LoadState"] == "loaded" {
		userName = cmp.Or(userName, "0")
	}
	const idIndex, primaryGroupIndex = 2, 3
	userID, userErr := findAccountID("passwd", cmp.Or(userName, serviceUserName), idIndex)
	groupID, groupErr := findAccountID("passwd", cmp.Or(userName, serviceUserName), primaryGroupIndex)
	if groupName != "" {
		groupID, groupErr = findAccountID("group", groupName, idIndex)
	}
	err = cmp.Or(userErr, groupErr)
	if err != nil && userName != "" { // A machine without the package has neither the unit nor serviceUserName.
		return 0, 0, false, fmt.Errorf("resolve the user and group of %s: %w: correct them, then run `fabric-controller accept-copy`", serviceUnitName, err)
	}
	return userID, groupID, err == nil, nil
}

// runSystemProgram returns the standard output of the program name, also if $PATH is unset or lacks the system's directories.
func runSystemProgram(name string, arguments ...string) ([]byte, error) {
	for _, prefix := range []string{"", "/usr/bin/", "/bin/"} {
		if path, err := exec.LookPath(prefix + name); err == nil {
			return exec.Command(path, arguments...).Output()
		}
	}
	return nil, exec.ErrNotFound
}

// readUnitProperties returns no property unless systemd is running.
func readUnitProperties() map[string]string {
	output, _ := runSystemProgram("systemctl", "show", "--property=LoadState,User,Group", serviceUnitName)
	properties := map[string]string{}
	for line := range strings.Lines(string(output)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), "=")
		properties[name] = value
	}
	return properties
}

// findAccountID returns a numeric field of the entry for key, a name or an id. Without cgo, package os/user reads only the files in /etc.
func findAccountID(database, key string, fieldIndex int) (int, error) {
	output, err := runSystemProgram("getent", database, key)
	if err != nil {
		return 0, fmt.Errorf("getent %s %q: %w", database, key, err)
	}
	fields := strings.Split(string(output), ":")
	if len(fields) <= fieldIndex {
		return 0, fmt.Errorf("getent %s %q: %d fields, expected more than %d", database, key, len(fields), fieldIndex)
	}
	return strconv.Atoi(fields[fieldIndex])
}
