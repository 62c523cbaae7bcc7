// Package tap creates, restores and deletes the TAP devices of a switch's local ports.
//
// Invariants:
//   - A device that Config.SetPorts has received belongs to this cluster, and the host filter covers it.
//   - A device is deleted only if it has no guest, or belongs to another cluster.
package tap

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
)

// checkInterval is the time between retries, and between checks for departed guests, devices that are down and a new underlay MTU.
const checkInterval = time.Second

// linkCheckPauseFactor bounds the share of CPU time of the periodic checks, each of which lists all devices.
const linkCheckPauseFactor = 100

// minHandoverDeviceCount is the number of devices from which a restart outside systemd keeps them attached. The kernel
// takes over 1 ms to detach and attach each, during which no port has traffic. Fewer are not worth a process.
const minHandoverDeviceCount = 32

// Config configures a Manager.
type Config struct {
	// TunnelAddress names the host filter.
	TunnelAddress netip.AddrPort
	ClusterID     uint64
	// HasStoredTable means that the devices of format 1, which name no cluster, belong to this one.
	HasStoredTable bool
	// Reservation, if set, is added to the host filter and persisted.
	Reservation *netio.PortReservation
	// StoredFiles has the devices from systemd's descriptor store, by name. The Manager closes them.
	StoredFiles map[string]*os.File
	// HandoverCommand, if set, calls daemon.RunHandover.
	HandoverCommand []string
	// Pollers belong to the workers. Each device is added to one, with its port id as the token.
	Pollers []*netio.Poller
	// GetTable returns the table in force.
	GetTable func() *flowtable.Table
	// SetPorts replaces the workers' devices, and returns once no worker uses the previous ones.
	SetPorts func(ports map[uint64]*Port)
	// UpdateMTU returns the MTU of the devices. With an error, it returns the previous value.
	UpdateMTU func(table *flowtable.Table) (int, error)
	Logger    *slog.Logger
}

// getSwitchName identifies the switch within its network namespace.
func (c *Config) getSwitchName() string {
	return fmt.Sprintf("fabric-switch-%s-%d", c.TunnelAddress.Addr(), c.TunnelAddress.Port())
}

// A Port is the open device of one port.
type Port struct {
	Device *netio.TAP
	// poller is nil until the port is first forwarded.
	poller    *netio.Poller
	hasFailed atomic.Bool
}

// A Manager keeps one TAP device per local port. A device also outlasts its port's binding while a guest is attached,
// because deleting it would delete the guest's macvtap device, which a running VM cannot get back. The manager has its
// own goroutine, because device operations wait for a kernel-wide lock and must not delay a revocation.
type Manager struct {
	config Config
	opener *opener
	// changed requests reconcile, and linksChanged requests checkLinks.
	changed, linksChanged chan struct{}
	// table is the last table that was compared, and pending has the local ports that still lack a working device.
	table   *flowtable.Table
	pending map[uint64]bool
	// ports has the devices of local ports. retained has the other open devices, which are neither read nor written.
	ports, retained map[uint64]*Port
	// unchecked has the retained devices that are due to be tested for a guest.
	unchecked map[uint64]bool
	// orphanIDs are the ports whose devices have another host id. They stay closed: a stopped switch may share the namespace.
	orphanIDs []uint64
	deviceMTU int
	// linkCheckTime is the earliest time of a checkLinks that no notification has caused.
	linkCheckTime time.Time
	// hasMTUError keeps a lasting error from being logged at every check.
	hasMTUError bool
	isClosed    bool

	// deleting has the ids of the ports whose devices are being deleted.
	deleting      sync.Map
	deletions     sync.WaitGroup
	deletionSlots chan struct{}

	// hasAdopted is closed once the first table has been reconciled. From then on, lastErr has the result of the last reconciliation.
	hasAdopted        chan struct{}
	lastErr           atomic.Pointer[error]
	openedDeviceCount atomic.Uint64
	// reconciledTable is the last table for each of whose ports reconcilePort has run.
	reconciledTable atomic.Pointer[flowtable.Table]
}

// NewManager installs the host filter, and deletes the devices of other clusters.
func NewManager(config Config) (*Manager, error) {
	opener, err := newOpener(&config)
	if err != nil {
		return nil, err
	}
	return &Manager{
		config: config, opener: opener, changed: make(chan struct{}, 1), linksChanged: make(chan struct{}, 1), hasAdopted: make(chan struct{}),
		pending: make(map[uint64]bool), unchecked: make(map[uint64]bool),
		ports: make(map[uint64]*Port), retained: make(map[uint64]*Port),
		deletionSlots: make(chan struct{}, maxConcurrentDeletionCount),
	}, nil
}

// Close leaves the devices in place. Only the methods that are safe for concurrent use may be in progress. A second call does nothing.
func (m *Manager) Close() error {
	if m.isClosed {
		return nil
	}
	m.isClosed = true
	m.deletions.Wait()
	m.config.SetPorts(nil)
	var errs []error
	maps.Copy(m.retained, m.ports)
	m.handOverDevices()
	for _, port := range m.retained {
		errs = append(errs, port.Device.Close())
	}
	return errors.Join(append(errs, m.opener.close())...)
}

func (m *Manager) handOverDevices() {
	if len(m.retained) < minHandoverDeviceCount || len(m.config.HandoverCommand) == 0 || daemon.HasDescriptorStore() {
		return
	}
	descriptors := make(map[string]int)
	for portID, port := range m.retained {
		descriptors[getDeviceName(portID)] = port.Device.FD()
	}
	if err := daemon.StartHandover(m.config.HandoverCommand, m.config.getSwitchName(), descriptors); err != nil {
		m.config.Logger.Warn("the TAP devices lose their carrier until the next start", "error", err)
	}
}

// GetPreviousMTU returns the MTU of a device that an earlier process created, or 0. It must precede Start.
func (m *Manager) GetPreviousMTU() int { return m.opener.initialLinks.GetTAPMTU(aliasPrefix) }

// GetPendingVersion returns 0 if the manager has tried to create the device of each local port of the table in force. Otherwise it has
// tried that for the tables before the returned version. It is safe for concurrent use, and requires a table.
func (m *Manager) GetPendingVersion() uint64 {
	reconciled := m.reconciledTable.Load()
	switch {
	case len(m.config.GetTable().ListChangedLocalPorts(reconciled)) == 0:
		return 0
	case reconciled == nil:
		return 1
	default:
		return reconciled.Version() + 1
	}
}

// CountOpenedDevices returns the number of devices that the manager has created or configured anew. It is safe for concurrent use.
func (m *Manager) CountOpenedDevices() uint64 { return m.openedDeviceCount.Load() }

// RequestUpdate requests a reconciliation. It is safe for concurrent use.
func (m *Manager) RequestUpdate() { daemon.SendSignal(m.changed) }

// ReportFailure makes the manager replace a device that another program deleted or changed. It is safe for concurrent use.
func (m *Manager) ReportFailure(port *Port) {
	port.stopPolling()
	port.hasFailed.Store(true)
	m.RequestUpdate()
}

func (p *Port) stopPolling() {
	_ = p.poller.Remove(p.Device.FD()) // It fails only if the device was removed already.
}

func (m *Manager) run(ctx context.Context) {
	m.adoptRetainedDevices()
	ticker := time.NewTicker(checkInterval)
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
			if !time.Now().Before(m.linkCheckTime) {
				m.checkLinks()
			}
			m.deleteUnusedOrphans()
		}
		m.reconcile()
	}
}

// checkLinks restores the state, carrier, MTU and name of each device. The host filter finds a device by its name.
func (m *Manager) checkLinks() {
	start := time.Now()
	defer func() { m.linkCheckTime = start.Add(linkCheckPauseFactor * time.Since(start)) }()
	links, err := netio.ListLinks()
	if m.coverDevices(links, err); err != nil {
		return
	}
	activeNames := links.ListActiveNames(m.deviceMTU)
	for portID, port := range m.ports {
		// A concurrent change can hide a device from the list, so forwarding stops only after an error.
		if name := getDeviceName(portID); !activeNames[name] && netio.RestoreLink(port.Device, name, m.deviceMTU) != nil {
			m.ReportFailure(port)
		}
	}
	for portID := range m.retained {
		if !activeNames[getDeviceName(portID)] {
			m.unchecked[portID] = true // deleteDeviceIfUnused restores it.
		}
	}
}

// coverDevices takes the results of netio.ListLinks.
func (m *Manager) coverDevices(links netio.Links, err error) {
	if err == nil {
		err = m.opener.filter.CoverDevices(links, m.opener.getClusterAliasPrefix())
	}
	if err != nil {
		m.config.Logger.Warn("frames of a renamed TAP device may reach the host", "error", err)
	}
}

// reconcile makes the workers use exactly the devices of the current table's local ports.
func (m *Manager) reconcile() {
	table := m.config.GetTable()
	for _, portID := range table.ListChangedLocalPorts(m.table) {
		m.pending[portID] = true
	}
	m.table = table
	m.updateMTU(table)
	for portID, port := range m.ports {
		if port.hasFailed.Load() {
			m.stopForwarding(portID)
			m.pending[portID] = true
		}
	}
	var lastErr error
	isComplete := true
	for portID := range m.pending {
		if _, isDeleting := m.deleting.Load(portID); isDeleting {
			isComplete = false
			continue // The end of the deletion causes another reconciliation.
		}
		if err := m.reconcilePort(portID); err != nil {
			m.config.Logger.Error("cannot update TAP device", "port_id", portID, "error", err)
			lastErr = fmt.Errorf("port id %d has no TAP device: %w", portID, err)
		} else {
			delete(m.pending, portID)
		}
	}
	m.lastErr.Store(&lastErr)
	if isComplete {
		m.reconciledTable.Store(table)
	}
}

func (m *Manager) updateMTU(table *flowtable.Table) {
	mtu, err := m.config.UpdateMTU(table)
	if mtu != m.deviceMTU {
		m.deviceMTU = mtu
		for _, devices := range []map[uint64]*Port{m.ports, m.retained} {
			for portID := range devices {
				err = errors.Join(err, netio.SetLinkMTU(getDeviceName(portID), mtu))
			}
		}
	}
	if err != nil && !m.hasMTUError {
		m.config.Logger.Warn("cannot update the MTU of guests", "error", err)
	}
	m.hasMTUError = err != nil
}

func (m *Manager) reconcilePort(portID uint64) error {
	if _, isLocal := m.table.GetLocalEndpoint(portID); !isLocal {
		m.stopForwarding(portID)
		return nil
	}
	if m.ports[portID] != nil {
		return nil
	}
	// Reading reveals a deleted device.
	if port := m.retained[portID]; port != nil && port.Device.DiscardQueuedFrames() != nil {
		_ = m.releaseDevice(portID).Close() // It has nothing to flush.
	}
	if err := m.openDevice(portID); err != nil {
		return err
	}
	// What the guest sent while its port was elsewhere must not be forwarded now. An inherited descriptor has kept its queue too.
	device := m.retained[portID].Device
	if err := errors.Join(device.DiscardQueuedFrames(), netio.RestoreLink(device, getDeviceName(portID), m.deviceMTU)); err != nil {
		return err
	}
	return m.startForwarding(portID)
}

// openDevice adds the device of portID to retained, unless it is there.
func (m *Manager) openDevice(portID uint64) error {
	if m.retained[portID] != nil {
		return nil
	}
	device, err := m.opener.openDevice(getDeviceName(portID), m.table.HostID(), m.deviceMTU)
	if err == nil {
		m.retainDevice(portID, device)
		m.openedDeviceCount.Add(1)
	}
	return err
}

func (m *Manager) retainDevice(portID uint64, device *netio.TAP) {
	m.retained[portID] = &Port{Device: device}
	m.unchecked[portID] = true
}

// releaseDevice removes a device from retained. The caller must close it.
func (m *Manager) releaseDevice(portID uint64) *netio.TAP {
	device := m.retained[portID].Device
	delete(m.retained, portID)
	m.opener.releaseDevice(getDeviceName(portID))
	return device
}

// startForwarding moves devices from retained to ports, except those that fail.
func (m *Manager) startForwarding(portIDs ...uint64) (err error) {
	deviceCounts := make(map[*netio.Poller]int)
	for _, port := range m.ports {
		deviceCounts[port.poller]++
	}
	for _, portID := range portIDs {
		port := m.retained[portID]
		delete(m.retained, portID)
		port.poller = slices.MinFunc(m.config.Pollers, func(a, b *netio.Poller) int { return deviceCounts[a] - deviceCounts[b] })
		deviceCounts[port.poller]++
		m.ports[portID] = port
	}
	m.config.SetPorts(maps.Clone(m.ports))
	for _, portID := range portIDs {
		if addErr := m.ports[portID].poller.Add(m.ports[portID].Device.FD(), portID); addErr != nil {
			m.stopForwarding(portID)
			err = addErr
		}
	}
	return err
}

// stopForwarding moves a device, if there is one, from ports to retained. No batch uses it afterwards.
func (m *Manager) stopForwarding(portID uint64) {
	port := m.ports[portID]
	if port == nil {
		return
	}
	delete(m.ports, portID)
	m.config.SetPorts(maps.Clone(m.ports))
	port.stopPolling()
	m.retainDevice(portID, port.Device)
}
