package datapath

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
)

// tapCheckInterval is the time between retries, and between checks for departed guests, devices that are down and a new underlay MTU.
const tapCheckInterval = time.Second

type tapPort struct {
	device *netio.TAP
	// poller is nil until the port is first forwarded.
	poller    *netio.Poller
	hasFailed atomic.Bool
}

// A tapManager keeps one TAP device per local port. A device also outlasts its port's binding while a guest is attached,
// because deleting it would delete the guest's macvtap device, which a running VM cannot get back. The manager has its
// own goroutine, because device operations wait for a kernel-wide lock and must not delay a revocation.
type tapManager struct {
	datapath *Datapath
	opener   *tapOpener
	// changed requests reconcile, and linksChanged requests checkLinks.
	changed, linksChanged chan struct{}
	// table is the last table that was compared, and pending has the local ports that still lack a working device.
	table   *flowtable.Table
	pending map[uint64]bool
	// ports has the devices of local ports. retained has the other open devices, which are neither read nor written.
	ports, retained map[uint64]*tapPort
	// unchecked has the retained devices that are due to be tested for a guest.
	unchecked map[uint64]bool
	// orphanIDs are the ports whose devices have another host id. They stay closed: a stopped switch may share the namespace.
	orphanIDs []uint64
	deviceMTU int
	// hasMTUError keeps a lasting error from being logged at every check.
	hasMTUError bool

	// deleting has the ids of the ports whose devices are being deleted.
	deleting      sync.Map
	deletions     sync.WaitGroup
	deletionSlots chan struct{}

	// hasAdopted is closed once the first table has been reconciled. From then on, lastErr has the result of the last reconciliation.
	hasAdopted chan struct{}
	lastErr    atomic.Pointer[error]
}

func newTAPManager(d *Datapath, opener *tapOpener) *tapManager {
	return &tapManager{
		datapath: d, opener: opener, changed: make(chan struct{}, 1), linksChanged: make(chan struct{}, 1), hasAdopted: make(chan struct{}),
		pending: make(map[uint64]bool), unchecked: make(map[uint64]bool),
		ports: make(map[uint64]*tapPort), retained: make(map[uint64]*tapPort),
		deletionSlots: make(chan struct{}, maxConcurrentDeletionCount),
	}
}

// close leaves the devices in place. No other method may be in progress.
func (m *tapManager) close() error {
	m.deletions.Wait()
	m.datapath.publisher.setTAPs(nil)
	var errs []error
	maps.Copy(m.retained, m.ports)
	for _, port := range m.retained {
		errs = append(errs, port.device.Close())
	}
	return errors.Join(append(errs, m.opener.close())...)
}

// notify requests a reconciliation. It is safe for concurrent use.
func (m *tapManager) notify() { sendSignal(m.changed) }

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// reportFailure makes the manager replace a device that another program deleted or changed. It is safe for concurrent use.
func (m *tapManager) reportFailure(port *tapPort) {
	port.stopPolling()
	port.hasFailed.Store(true)
	m.notify()
}

func (p *tapPort) stopPolling() {
	_ = p.poller.Remove(p.device.FD()) // It fails only if the device was removed already.
}

// adoptDevices attaches to the devices of an earlier process, and creates the missing ones.
func (m *tapManager) adoptDevices() {
	m.reconcile()
	m.coverDevices()
	close(m.hasAdopted)
}

// adoptRetainedDevices attaches to the devices of an earlier process whose ports have left.
func (m *tapManager) adoptRetainedDevices() {
	portIDs, orphanIDs, err := m.opener.listOwnPorts(m.table.HostID())
	m.orphanIDs = orphanIDs
	for _, portID := range portIDs {
		if m.ports[portID] == nil {
			err = errors.Join(err, m.openDevice(portID))
		}
	}
	if err != nil {
		m.datapath.config.Logger.Error("cannot attach to the TAP devices of former ports", "error", err)
	}
}

func (m *tapManager) run(ctx context.Context) {
	m.adoptRetainedDevices()
	ticker := time.NewTicker(tapCheckInterval)
	defer ticker.Stop()
	for {
		m.deleteUnusedDevices()
		select {
		case <-ctx.Done():
			return
		case <-m.linksChanged:
			m.checkLinks()
			continue // A failed attempt to open a device also changes a link.
		case <-m.changed:
		case <-ticker.C:
			for portID := range m.retained {
				m.unchecked[portID] = true
			}
			m.checkLinks()
			m.deleteUnusedOrphans()
		}
		m.reconcile()
	}
}

// notifyLinkChange is safe for concurrent use.
func (m *tapManager) notifyLinkChange() { sendSignal(m.linksChanged) }

// checkLinks restores the state, carrier, MTU and name of each device. The host filter finds a device by its name.
func (m *tapManager) checkLinks() {
	m.coverDevices()
	activeNames, err := netio.ListActiveLinks(m.deviceMTU)
	if err != nil {
		m.datapath.config.Logger.Warn("cannot list devices", "error", err)
		return
	}
	for portID, port := range m.ports {
		// A concurrent change can hide a device from the list, so forwarding stops only after an error.
		if name := getTAPName(portID); !activeNames[name] && netio.RestoreLink(port.device, name, m.deviceMTU) != nil {
			m.reportFailure(port)
		}
	}
	for portID := range m.retained {
		if !activeNames[getTAPName(portID)] {
			m.unchecked[portID] = true // deleteDeviceIfUnused restores it.
		}
	}
}

func (m *tapManager) coverDevices() {
	if err := m.opener.filter.CoverDevices(m.opener.getClusterAliasPrefix()); err != nil {
		m.datapath.config.Logger.Warn("frames of a renamed TAP device may reach the host", "error", err)
	}
}

// reconcile makes the workers use exactly the devices of the current table's local ports.
func (m *tapManager) reconcile() {
	table := m.datapath.publisher.current.Load().table
	for _, portID := range table.ListChangedLocalPorts(m.table) {
		m.pending[portID] = true
	}
	m.table = table
	m.updateMTU()
	for portID, port := range m.ports {
		if port.hasFailed.Load() {
			m.stopForwarding(portID)
			m.pending[portID] = true
		}
	}
	var lastErr error
	for portID := range m.pending {
		if _, isDeleting := m.deleting.Load(portID); isDeleting {
			continue // The end of the deletion causes another reconciliation.
		}
		if err := m.reconcilePort(portID); err != nil {
			m.datapath.config.Logger.Error("cannot update TAP device", "port_id", portID, "error", err)
			lastErr = fmt.Errorf("port id %d has no TAP device: %w", portID, err)
		} else {
			delete(m.pending, portID)
		}
	}
	m.lastErr.Store(&lastErr)
}

func (m *tapManager) updateMTU() {
	err := m.datapath.updateGuestMTU(m.table)
	if mtu := m.datapath.GetGuestMTU(); mtu != m.deviceMTU {
		m.deviceMTU = mtu
		for _, devices := range []map[uint64]*tapPort{m.ports, m.retained} {
			for portID := range devices {
				err = errors.Join(err, netio.SetLinkMTU(getTAPName(portID), mtu))
			}
		}
	}
	if err != nil && !m.hasMTUError {
		m.datapath.config.Logger.Warn("cannot update the MTU of guests", "error", err)
	}
	m.hasMTUError = err != nil
}

func (m *tapManager) reconcilePort(portID uint64) error {
	if _, isLocal := m.table.GetLocalEndpoint(portID); !isLocal {
		m.stopForwarding(portID)
		return nil
	}
	if m.ports[portID] != nil {
		return nil
	}
	// Reading reveals a deleted device.
	if port := m.retained[portID]; port != nil && port.device.DiscardQueuedFrames() != nil {
		_ = m.releaseDevice(portID).Close() // It has nothing to flush.
	}
	if err := m.openDevice(portID); err != nil {
		return err
	}
	// What the guest sent while its port was elsewhere must not be forwarded now. An inherited descriptor has kept its queue too.
	device := m.retained[portID].device
	if err := errors.Join(device.DiscardQueuedFrames(), netio.RestoreLink(device, getTAPName(portID), m.deviceMTU)); err != nil {
		return err
	}
	return m.startForwarding(portID)
}

// openDevice adds the device of portID to retained, unless it is there.
func (m *tapManager) openDevice(portID uint64) error {
	if m.retained[portID] != nil {
		return nil
	}
	device, err := m.opener.openDevice(getTAPName(portID), m.table.HostID(), m.deviceMTU)
	if err == nil {
		m.retainDevice(portID, device)
	}
	return err
}

func (m *tapManager) retainDevice(portID uint64, device *netio.TAP) {
	m.retained[portID] = &tapPort{device: device}
	m.unchecked[portID] = true
}

// releaseDevice removes a device from retained. The caller must close it.
func (m *tapManager) releaseDevice(portID uint64) *netio.TAP {
	device := m.retained[portID].device
	delete(m.retained, portID)
	m.opener.releaseDevice(getTAPName(portID))
	return device
}

// startForwarding moves a device from retained to ports.
func (m *tapManager) startForwarding(portID uint64) error {
	port := m.retained[portID]
	delete(m.retained, portID)
	port.poller = m.selectPoller()
	m.ports[portID] = port
	m.datapath.publisher.setTAPs(maps.Clone(m.ports))
	err := port.poller.Add(port.device.FD(), portID)
	if err != nil {
		m.stopForwarding(portID)
	}
	return err
}

// stopForwarding moves a device, if there is one, from ports to retained. No batch uses it afterwards.
func (m *tapManager) stopForwarding(portID uint64) {
	port := m.ports[portID]
	if port == nil {
		return
	}
	delete(m.ports, portID)
	m.datapath.publisher.setTAPs(maps.Clone(m.ports))
	port.stopPolling()
	m.retainDevice(portID, port.device)
}

// deleteUnusedDevices deletes the unchecked devices that have no guest. It stops early for a reconciliation, which may create a device.
func (m *tapManager) deleteUnusedDevices() {
	if m.table.Version() == 0 {
		return // The switch awaits a resync, and does not know its ports.
	}
	for portID := range m.unchecked {
		if m.retained[portID] != nil && !m.pending[portID] {
			m.deleteDeviceIfUnused(portID)
		}
		delete(m.unchecked, portID)
		if len(m.changed) > 0 {
			return
		}
	}
}

// deleteUnusedOrphans deletes the orphans that have no guest, and forgets those that a process holds.
func (m *tapManager) deleteUnusedOrphans() {
	m.orphanIDs = slices.DeleteFunc(m.orphanIDs, func(portID uint64) bool {
		if m.ports[portID] != nil || m.retained[portID] != nil || !netio.IsDetachedTAP(getTAPName(portID)) {
			return true
		}
		isUnused := m.claimDevice(portID)
		if isUnused {
			m.deleteDevice(portID, func() error { return nil })
		}
		return isUnused
	})
}

func (m *tapManager) deleteDeviceIfUnused(portID uint64) {
	// The claim finds the device by its name. EBADFD means that the device was deleted.
	err := netio.RestoreLink(m.retained[portID].device, getTAPName(portID), m.deviceMTU)
	if (err == nil || errors.Is(err, unix.EBADFD)) && m.claimDevice(portID) {
		m.deleteDevice(portID, m.releaseDevice(portID).Close)
	}
}

func (m *tapManager) claimDevice(portID uint64) (isUnused bool) {
	isUnused, err := netio.ClaimUnusedLink(getTAPName(portID))
	if err != nil {
		m.datapath.config.Logger.Error("cannot test TAP device for a guest", "port_id", portID, "error", err)
	}
	return isUnused
}

// deleteDevice deletes on another goroutine, because the kernel takes about 30 ms, mostly without its lock.
func (m *tapManager) deleteDevice(portID uint64, closeDevice func() error) {
	m.deleting.Store(portID, true)
	m.deletions.Go(func() {
		m.deletionSlots <- struct{}{}
		if err := errors.Join(netio.DeleteLink(getTAPName(portID)), closeDevice()); err != nil {
			m.datapath.config.Logger.Error("cannot delete TAP device", "port_id", portID, "error", err)
		}
		<-m.deletionSlots
		m.deleting.Delete(portID)
		m.notify()
	})
}

// selectPoller returns the poller of the worker with the fewest devices.
func (m *tapManager) selectPoller() *netio.Poller {
	deviceCounts := make(map[*netio.Poller]int)
	for _, port := range m.ports {
		deviceCounts[port.poller]++
	}
	selected := m.datapath.workers[0].poller
	for _, candidate := range m.datapath.workers {
		if deviceCounts[candidate.poller] < deviceCounts[selected] {
			selected = candidate.poller
		}
	}
	return selected
}
