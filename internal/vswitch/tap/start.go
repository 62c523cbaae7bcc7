package tap

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

// Start attaches to the devices of an earlier process, and creates the missing ones. It then maintains them in group until ctx ends.
// The workers must start after it.
func (m *Manager) Start(ctx context.Context, group *errgroup.Group) {
	resumedIDs := m.resumeDevices()
	m.reconcile()
	if len(m.ports) > len(resumedIDs) {
		m.coverDevices(netio.ListLinks())
	}
	group.Go(func() error {
		m.configureResumedDevices(resumedIDs)
		close(m.hasAdopted)
		m.run(ctx)
		return nil
	})
	group.Go(func() error { return netio.WatchLinks(ctx, func() { daemon.SendSignal(m.linksChanged) }) })
}

// WaitForStart returns once the devices of the first table are configured, or ctx ends. It is safe for concurrent use.
func (m *Manager) WaitForStart(ctx context.Context) {
	select {
	case <-m.hasAdopted:
	case <-ctx.Done():
	}
}

// CheckDevices returns an error while a local port lacks its device. It is safe for concurrent use.
func (m *Manager) CheckDevices() error {
	select {
	case <-m.hasAdopted:
		return *m.lastErr.Load()
	default:
		return errors.New("the TAP devices have not been created yet")
	}
}

// adoptRetainedDevices attaches to the devices of an earlier process whose ports have left.
func (m *Manager) adoptRetainedDevices() {
	portIDs, orphanIDs, err := m.opener.listOwnPorts(m.table.HostID())
	m.orphanIDs = orphanIDs
	for _, portID := range portIDs {
		if m.ports[portID] == nil {
			err = errors.Join(err, m.openDevice(portID))
		}
	}
	if err != nil {
		m.config.Logger.Error("cannot attach to the TAP devices of former ports", "error", err)
	}
}

// resumeDevices forwards on the local ports' devices that an earlier process of this host has configured. Guests have no
// traffic meanwhile, so it does only what isolation needs. It leaves a device to reconcile after any error, which that reports.
func (m *Manager) resumeDevices() (resumedIDs []uint64) {
	table := m.config.GetTable()
	m.updateMTU(table)
	ownAlias, initialAliases := m.opener.getAlias(table.HostID()), m.opener.initialLinks.ListTAPAliases()
	m.opener.initialLinks = nil
	portIDs := slices.DeleteFunc(table.ListChangedLocalPorts(nil), func(portID uint64) bool { return initialAliases[getDeviceName(portID)] != ownAlias })
	var names []string
	for _, portID := range portIDs {
		names = append(names, getDeviceName(portID))
	}
	// The kernel compares the name of each chain with that of each device, so the chains take longest.
	listLinks := sync.OnceValues(netio.ListLinks)
	go listLinks() //nolint:errcheck // The second call returns the error.
	filterErr := m.opener.filter.AddDevices(names...)
	links, err := listLinks()
	m.coverDevices(links, err)
	aliases := links.ListTAPAliases()
	for index, portID := range portIDs {
		if filterErr == nil && aliases[names[index]] == ownAlias && m.resumeDevice(portID) {
			resumedIDs = append(resumedIDs, portID)
		} else {
			m.opener.releaseDevice(names[index])
		}
	}
	_ = m.startForwarding(resumedIDs...)
	return slices.DeleteFunc(resumedIDs, func(portID uint64) bool { return m.ports[portID] == nil })
}

// resumeDevice adds a device to retained, or returns false.
func (m *Manager) resumeDevice(portID uint64) bool {
	device, err := m.opener.attachDevice(getDeviceName(portID))
	if err != nil {
		return false
	}
	if device.DiscardQueuedFrames() != nil {
		_ = device.Close() // It has nothing to flush.
		return false
	}
	m.retainDevice(portID, device)
	return true
}

// configureResumedDevices does what resumeDevices has left out.
func (m *Manager) configureResumedDevices(portIDs []uint64) {
	for _, portID := range portIDs {
		if port, name := m.ports[portID], getDeviceName(portID); port != nil {
			m.opener.storeDevice(name, port.Device)
			if err := netio.ActivateLink(name, m.opener.getAlias(m.table.HostID()), m.deviceMTU); err != nil {
				m.config.Logger.Error("cannot update TAP device", "port_id", portID, "error", err)
				m.ReportFailure(port)
			}
		}
	}
}
