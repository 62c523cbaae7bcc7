package tap

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// A device's alias names its owner: "fabric-switch cluster C host H", or "fabric-switch host H" in format 1.
	// The package's postrm script finds the devices by aliasPrefix.
	aliasPrefix        = "fabric-switch "
	format1AliasPrefix = aliasPrefix + "host "
	// maxConcurrentDeletionCount bounds the threads that wait for the kernel. Concurrent deletions share their grace periods.
	maxConcurrentDeletionCount = 16
)

func getDeviceName(portID uint64) string { return flowtable.FormatDeviceName(portID) }

// HasDevices reports whether a switch has created a device in this network namespace. It is true if the devices cannot be listed.
func HasDevices() bool {
	links, err := netio.ListLinks()
	return err != nil || links.GetTAPMTU(aliasPrefix) > 0
}

// An opener opens and releases TAP devices. A device that it has opened belongs to this cluster, is covered
// by the host filter, and keeps its carrier while systemd restarts the switch. It is not safe for concurrent use.
type opener struct {
	config *Config
	filter *netio.HostFilter
	// inherited has the descriptors of the previous process that openDevice has not returned yet, by device name.
	inherited map[string]*netio.TAP
	// takeInherited returns the result of inheritDevices, which runs in the background. waitForInheritance sets it to nil.
	takeInherited func() map[string]*netio.TAP
	// initialLinks is from before the first table, until resumeDevices has used it.
	initialLinks netio.Links
}

func newOpener(config *Config) (*opener, error) {
	if err := unix.Access(netio.TAPControlPath, unix.R_OK|unix.W_OK); err != nil {
		return nil, fmt.Errorf("TAP ports need access to %s: %w", netio.TAPControlPath, err)
	}
	filter, err := netio.OpenHostFilter(config.getSwitchName())
	if err != nil {
		return nil, fmt.Errorf("isolating the host from TAP ports needs CAP_NET_ADMIN and the nftables of Linux 5.12: %w", err)
	}
	o := &opener{config: config, filter: filter, inherited: make(map[string]*netio.TAP)}
	o.takeInherited = sync.OnceValue(func() map[string]*netio.TAP {
		return inheritDevices(slices.AppendSeq(daemon.TakeHandedOverDescriptors(config.getSwitchName()), maps.Values(config.StoredFiles)))
	})
	go o.takeInherited()
	o.initialLinks, err = netio.ListLinks()
	if err := o.initialLinks.RestoreNames(); err != nil {
		config.Logger.Error("cannot restore the name of a TAP device", "error", err)
	}
	err = errors.Join(err, o.deleteForeignDevices(o.initialLinks.ListTAPAliases()))
	if err == nil && config.Reservation != nil {
		err = errors.Join(filter.ReserveSourcePorts(*config.Reservation), config.Reservation.Persist())
	}
	if err != nil {
		return nil, errors.Join(err, o.close())
	}
	return o, nil
}

// close leaves the descriptors in systemd's store.
func (o *opener) close() error {
	o.waitForInheritance()
	errs := []error{o.filter.Close()}
	for _, device := range o.inherited {
		errs = append(errs, device.Close())
	}
	return errors.Join(errs...)
}

// waitForInheritance must precede each use of inherited.
func (o *opener) waitForInheritance() {
	if o.takeInherited == nil {
		return
	}
	for name, device := range o.takeInherited() {
		if device != nil {
			o.inherited[name] = device
		} else if err := daemon.RemoveStoredDescriptor(name); err != nil {
			o.config.Logger.Error("cannot release TAP device", "device", name, "error", err)
		}
	}
	o.takeInherited = nil
}

// inheritDevices closes files, and returns their devices by name. One that no longer exists is nil.
func inheritDevices(files []*os.File) map[string]*netio.TAP {
	devices := make(map[string]*netio.TAP)
	for _, file := range files {
		devices[file.Name()], _ = netio.InheritTAP(file)
	}
	return devices
}

// deleteForeignDevices deletes the devices of other clusters, which disconnects their guests, because port ids restart in
// each cluster. It must finish before the first table is stored, which would vouch for the devices of format 1.
func (o *opener) deleteForeignDevices(aliases map[string]string) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentDeletionCount)
	for name, alias := range aliases {
		if !o.isForeign(alias) {
			continue
		}
		device, err := o.attachDevice(name)
		if errors.Is(err, unix.EBUSY) {
			continue // Another switch is running with it.
		}
		o.config.Logger.Warn("deleting a TAP device that is not known to belong to this cluster", "device", name, "alias", alias)
		o.releaseDevice(name)
		group.Go(func() error {
			if err != nil {
				return err
			}
			return errors.Join(netio.DeleteLink(name), device.Close())
		})
	}
	return group.Wait()
}

func (o *opener) isForeign(alias string) bool {
	if strings.HasPrefix(alias, format1AliasPrefix) {
		return !o.config.HasStoredTable
	}
	return strings.HasPrefix(alias, aliasPrefix) && !strings.HasPrefix(alias, o.getClusterAliasPrefix())
}

func (o *opener) getClusterAliasPrefix() string {
	return fmt.Sprintf("%scluster %016x host ", aliasPrefix, o.config.ClusterID)
}

func (o *opener) getAlias(hostID uint64) string {
	return o.getClusterAliasPrefix() + strconv.FormatUint(hostID, 10)
}

// listOwnPorts returns the ports for which an earlier process of the host left a device. orphanIDs are those whose
// device has another host id of the cluster, as after the machine was retired and enrolled again.
func (o *opener) listOwnPorts(hostID uint64) (portIDs, orphanIDs []uint64, err error) {
	links, err := netio.ListLinks()
	o.waitForInheritance()
	host := strconv.FormatUint(hostID, 10)
	for name, alias := range links.ListTAPAliases() {
		isOwn := alias == o.getAlias(hostID) || alias == format1AliasPrefix+host || o.inherited[name] != nil
		if portID, ok := flowtable.ParseDeviceName(name); ok && isOwn {
			portIDs = append(portIDs, portID)
		} else if ok && strings.HasPrefix(alias, o.getClusterAliasPrefix()) {
			orphanIDs = append(orphanIDs, portID)
		}
	}
	return portIDs, orphanIDs, err
}

func (o *opener) attachDevice(name string) (*netio.TAP, error) {
	o.waitForInheritance()
	if device := o.inherited[name]; device != nil {
		delete(o.inherited, name)
		return device, nil
	}
	return netio.OpenTAP(name)
}

// openDevice returns the named device, which it creates if necessary.
func (o *opener) openDevice(name string, hostID uint64, mtu int) (*netio.TAP, error) {
	device, err := o.attachDevice(name)
	if err != nil {
		return nil, err
	}
	if err := o.configureDevice(name, hostID, mtu); err != nil {
		o.releaseDevice(name)
		return nil, errors.Join(err, device.Close())
	}
	o.storeDevice(name, device)
	return device, nil
}

func (o *opener) storeDevice(name string, device *netio.TAP) {
	if err := daemon.StoreDescriptor(name, device.FD()); err != nil {
		o.config.Logger.Warn("the TAP device will lose its carrier during a restart", "device", name, "error", err)
	}
}

func (o *opener) configureDevice(name string, hostID uint64, mtu int) error {
	alias, err := netio.GetLinkAlias(name)
	if err != nil {
		return err
	}
	if o.isForeign(alias) {
		// Its switch was still running at start-up. The next attempt creates a new device.
		return errors.Join(fmt.Errorf("device %q has the alias %q of another cluster", name, alias), netio.DeleteLink(name))
	}
	if err := o.filter.AddDevices(name); err != nil {
		return err
	}
	return netio.ActivateLink(name, o.getAlias(hostID), mtu)
}

// releaseDevice removes the named device from the host filter and from systemd's store. No frame may be written to it afterwards.
func (o *opener) releaseDevice(name string) {
	if err := errors.Join(o.filter.RemoveDevice(name), daemon.RemoveStoredDescriptor(name)); err != nil {
		o.config.Logger.Error("cannot release TAP device", "device", name, "error", err)
	}
}
