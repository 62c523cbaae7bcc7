// Package guestdata stores what the metadata service tells each guest, in one file for each port on the guest's host.
// It needs neither a controller nor a running switch.
package guestdata

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/go-json-experiment/json"
	"github.com/google/renameio/v2"

	"norvale.example/fabric/internal/platform/durable"
)

// DefaultDirectory is the Directory of the packaged switch.
const DefaultDirectory = "/var/lib/fabric-switch/guests"

const (
	// MaxUserDataSize is OpenStack's limit.
	MaxUserDataSize = 64 << 10
	// MaxPublicKeysSize bounds the total length of Data.PublicKeys.
	MaxPublicKeysSize = 64 << 10
	maxNameLength     = 253
	formatVersion     = 1
)

// Data belongs to the guest of one port. Each field is optional.
type Data struct {
	// InstanceID tells cloud-init whether it has configured this machine before. The default derives from the port id.
	InstanceID string `json:"instance_id,omitempty"`
	// Hostname defaults to the port's DNS name.
	Hostname string `json:"hostname,omitempty"`
	// PublicKeys are lines of an authorized_keys file.
	PublicKeys []string `json:"public_keys,omitempty"`
	UserData   []byte   `json:"user_data,omitempty"`
}

type storedData struct {
	FormatVersion int `json:"format_version"`
	Data
}

// Validate checks the sizes.
func (d *Data) Validate() error {
	keysSize := 0
	for _, key := range d.PublicKeys {
		keysSize += len(key) + len("\n")
	}
	return errors.Join(
		checkSize("the instance id", len(d.InstanceID), maxNameLength), checkSize("the host name", len(d.Hostname), maxNameLength),
		checkSize("the list of public keys", keysSize, MaxPublicKeysSize), checkSize("the user data", len(d.UserData), MaxUserDataSize),
	)
}

func checkSize(subject string, size, maxSize int) error {
	if size > maxSize {
		return fmt.Errorf("%s has more than %d bytes", subject, maxSize)
	}
	return nil
}

// A Directory is the path of a directory whose parent exists and belongs to the switch's user.
type Directory string

// getFileName has the port id in hexadecimal, like the name of the port's device.
func getFileName(portID uint64) string { return strconv.FormatUint(portID, 16) + ".json" }

// Get returns a port's data. If it has none, the error is fs.ErrNotExist.
func (d Directory) Get(portID uint64) (Data, error) {
	stored, err := durable.ReadJSON[storedData](filepath.Join(string(d), getFileName(portID)), formatVersion)
	return stored.Data, err
}

// Put atomically and durably replaces a port's data. Only the switch's user can read it.
func (d Directory) Put(portID uint64, data Data) error {
	if err := data.Validate(); err != nil {
		return err
	}
	content, err := json.Marshal(storedData{formatVersion, data})
	if err != nil {
		return fmt.Errorf("encode guest data: %w", err)
	}
	return d.modifyFiles(func(directory *os.Root, owner *syscall.Stat_t) error {
		pending, err := renameio.NewPendingFile(getFileName(portID), renameio.WithRoot(directory), renameio.WithStaticPermissions(0o600))
		if err != nil {
			return err
		}
		defer pending.Cleanup() //nolint:errcheck // A leftover temporary file is never read.
		_, err = pending.Write(content)
		if err = errors.Join(err, pending.Chown(int(owner.Uid), -1)); err != nil {
			return err
		}
		return pending.CloseAtomicallyReplace()
	})
}

// Delete removes a port's data, if it has any.
func (d Directory) Delete(portID uint64) error {
	err := d.modifyFiles(func(directory *os.Root, _ *syscall.Stat_t) error { return directory.Remove(getFileName(portID)) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// modifyFiles creates the directory for the owner of its parent, calls modify, and makes the result durable. The caller
// is usually root, so it follows no link that leads out of the parent.
func (d Directory) modifyFiles(modify func(directory *os.Root, owner *syscall.Stat_t) error) error {
	path := filepath.Clean(string(d))
	parent, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer parent.Close()
	info, err := parent.Stat(".")
	if err != nil {
		return err
	}
	name, owner := filepath.Base(path), info.Sys().(*syscall.Stat_t)
	if err := parent.MkdirAll(name, 0o700); err != nil {
		return err
	}
	directory, err := parent.OpenRoot(name)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := directory.Chown(".", int(owner.Uid), -1); err != nil {
		return err
	}
	if err := modify(directory, owner); err != nil {
		return err
	}
	return errors.Join(durable.SyncDirectory(path), durable.SyncDirectory(parent.Name()))
}
