package tap

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
)

// deleteUnusedDevices deletes the unchecked devices that have no guest. It stops early for a reconciliation, which may create a device.
func (m *Manager) deleteUnusedDevices() {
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
func (m *Manager) deleteUnusedOrphans() {
	m.orphanIDs = slices.DeleteFunc(m.orphanIDs, func(portID uint64) bool {
		if m.ports[portID] != nil || m.retained[portID] != nil || !netio.IsDetachedTAP(getDeviceName(portID)) {
			return true
		}
		isUnused := m.claimDevice(portID)
		if isUnused {
			m.deleteDevice(portID, func() error { return nil })
		}
		return isUnused
	})
}

func (m *Manager) deleteDeviceIfUnused(portID uint64) {
	// The claim finds the device by its name. EBADFD means that the device was deleted.
	err := netio.RestoreLink(m.retained[portID].Device, getDeviceName(portID), m.deviceMTU)
	if (err == nil || errors.Is(err, unix.EBADFD)) && m.claimDevice(portID) {
		m.deleteDevice(portID, m.releaseDevice(portID).Close)
	}
}

func (m *Manager) claimDevice(portID uint64) (isUnused bool) {
	isUnused, err := netio.ClaimUnusedLink(getDeviceName(portID))
	if err != nil {
		m.config.Logger.Error("cannot test TAP device for a guest", "port_id", portID, "error", err)
	}
	return isUnused
}

// deleteDevice deletes on another goroutine, because the kernel takes about 30 ms, mostly without its lock.
func (m *Manager) deleteDevice(portID uint64, closeDevice func() error) {
	m.deleting.Store(portID, true)
	m.deletions.Go(func() {
		m.deletionSlots <- struct{}{}
		if err := errors.Join(netio.DeleteLink(getDeviceName(portID)), closeDevice()); err != nil {
			m.config.Logger.Error("cannot delete TAP device", "port_id", portID, "error", err)
		}
		<-m.deletionSlots
		m.deleting.Delete(portID)
		m.RequestUpdate()
	})
}
