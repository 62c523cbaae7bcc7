// Package libvirt binds, migrates and releases the ports of libvirt's domains, with the host's own credentials. The hook acts when
// a domain starts or stops. The watcher does what libvirt has no hook for, and repeats what the hook could not finish.
//
// Invariants:
//   - Neither calls libvirt, which waits for the hook. They only read its files.
//   - A port's record is durable before the host asks for a binding, and is deleted only when the host has none to release.
//   - Every write has the port's id and version as preconditions, so a delayed request cannot undo a later one.
//   - A host removes only its own binding. So neither side of a migration needs to know how it ended: the one whose domain stops leaves.
package libvirt

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/vishvananda/netlink"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/vswitch/services/guestdata"
	"norvale.example/fabric/internal/wire/flowtable"
)

// The directories of libvirt's system instance, and of this package.
const (
	statusDirectory      = "run/libvirt/qemu"
	autostartDirectory   = "etc/libvirt/qemu/autostart"
	managedSaveDirectory = "var/lib/libvirt/qemu/save"
	recordDirectory      = "var/lib/fabric-libvirt"
	runtimeDirectory     = "run/fabric-libvirt"
)

// A Host is a machine that runs libvirt and a switch.
type Host struct {
	// RootDirectory is "/" except in tests.
	RootDirectory string
	GuestData     guestdata.Directory
	// Connect returns a client with a new host token, and the host's name.
	Connect func() (api *client.Client, hostName string, err error)
	// HasDevice is HasDevice except in tests.
	HasDevice func(portID uint64) bool
	Logger    *slog.Logger
}

// HasDevice reports whether the switch has created the TAP device of a port, and set it up.
func HasDevice(portID uint64) bool {
	device, err := netlink.LinkByName(flowtable.FormatDeviceName(portID))
	return err == nil && device.Attrs().Flags&net.FlagUp != 0
}

func (h *Host) getPath(components ...string) string {
	return filepath.Join(append([]string{h.RootDirectory}, components...)...)
}

// hasFile is true if the file cannot be examined, because each caller then keeps a binding.
func (h *Host) hasFile(components ...string) bool {
	_, err := os.Lstat(h.getPath(components...))
	return !errors.Is(err, fs.ErrNotExist)
}

// resumesAtBoot reports whether a stopped domain must be able to start without a controller.
func (h *Host) resumesAtBoot(domainName string) bool {
	return h.hasFile(autostartDirectory, domainName+".xml") || h.hasFile(managedSaveDirectory, domainName+".save")
}

// isMigratingOut reads the job in a running domain's status file. libvirt saves it before it contacts the destination.
func (h *Host) isMigratingOut(domainName string) (bool, error) {
	file, err := os.Open(h.getPath(statusDirectory, domainName+".xml"))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer file.Close()
	// The job precedes the domain's XML, which can be large.
	for decoder := xml.NewDecoder(file); ; {
		token, err := decoder.Token()
		if err != nil {
			return false, fmt.Errorf("parse %s: %w", file.Name(), err)
		}
		if element, isStart := token.(xml.StartElement); isStart && (element.Name.Local == "job" || element.Name.Local == "domain") {
			return slices.Contains(element.Attr, xml.Attr{Name: xml.Name{Local: "async"}, Value: "migration out"}), nil
		}
	}
}
