package datapath

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	tapNamePrefix    = "fp"
	tapRetryInterval = time.Second
)

// getTAPName returns the name of a port's TAP device. A device name has room for ids below 2^52.
func getTAPName(portID uint64) string {
	return tapNamePrefix + strconv.FormatUint(portID, 16)
}

type tapPort struct {
	device    *netio.TAP
	poller    *netio.Poller
	hasFailed atomic.Bool
}

// A tapManager keeps one TAP device per local port. It has its own goroutine,
// because device operations wait for a kernel-wide lock and must not delay a revocation.
type tapManager struct {
	datapath *Datapath
	changed  chan struct{}
	// table is the last table that was compared, and pending has the ports that still differ from it.
	table   *flowtable.Table
	pending map[uint64]bool
	ports   map[uint64]*tapPort
	// hasAdopted is closed once the first table has been reconciled.
	hasAdopted chan struct{}
}

func newTAPManager(d *Datapath) *tapManager {
	return &tapManager{
		datapath: d, changed: make(chan struct{}, 1), hasAdopted: make(chan struct{}),
		pending: make(map[uint64]bool), ports: make(map[uint64]*tapPort),
	}
}

// notify requests a reconciliation. It is safe for concurrent use.
func (m *tapManager) notify() {
	select {
	case m.changed <- struct{}{}:
	default:
	}
}

// reportFailure makes the manager replace a device that another program deleted. A worker calls it during a batch.
func (m *tapManager) reportFailure(port *tapPort) {
	port.stopPolling()
	port.hasFailed.Store(true)
	m.notify()
}

func (p *tapPort) stopPolling() {
	_ = p.poller.Remove(p.device.FD()) // It fails only if the device was removed already.
}

// adoptDevices attaches to the devices of an earlier process, and deletes those whose ports have left.
func (m *tapManager) adoptDevices() {
	m.reconcile()
	close(m.hasAdopted)
	names, err := netio.ListLinks(m.getAlias())
	if err != nil {
		m.datapath.config.Logger.Error("cannot look for obsolete TAP devices", "error", err)
	}
	for _, name := range names {
		if portID, err := strconv.ParseUint(strings.TrimPrefix(name, tapNamePrefix), 16, 64); err == nil {
			m.pending[portID] = true
		}
	}
}

func (m *tapManager) run(ctx context.Context) {
	for {
		var retry <-chan time.Time
		if m.reconcile(); len(m.pending) > 0 {
			retry = time.After(tapRetryInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-m.changed:
		case <-retry:
		}
	}
}

func (m *tapManager) reconcile() {
	table := m.datapath.publisher.current.Load().table
	for _, portID := range table.ListChangedLocalPorts(m.table) {
		m.pending[portID] = true
	}
	m.table = table
	for portID, port := range m.ports {
		if port.hasFailed.Load() {
			m.closeDevice(portID)
			m.pending[portID] = true
		}
	}
	for portID := range m.pending {
		if err := m.reconcilePort(portID); err != nil {
			m.datapath.config.Logger.Error("cannot update TAP device", "port_id", portID, "error", err)
		} else {
			delete(m.pending, portID)
		}
	}
}

func (m *tapManager) reconcilePort(portID uint64) error {
	name := getTAPName(portID)
	if _, isLocal := m.table.GetLocalEndpoint(portID); !isLocal {
		m.closeDevice(portID)
		return netio.DeleteLink(name, m.getAlias())
	}
	if m.ports[portID] != nil {
		return nil
	}
	device, err := netio.OpenTAP(name)
	if err != nil {
		return err
	}
	port := &tapPort{device: device, poller: m.selectPoller()}
	m.ports[portID] = port
	m.datapath.publisher.setTAPs(maps.Clone(m.ports))
	err = errors.Join(port.poller.Add(device.FD(), portID), netio.ActivateLink(name, m.getAlias(), m.datapath.tunnelMTU))
	if err != nil {
		m.closeDevice(portID)
	}
	return err
}

func (m *tapManager) closeDevice(portID uint64) {
	port := m.ports[portID]
	if port == nil {
		return
	}
	port.stopPolling()
	delete(m.ports, portID)
	m.datapath.publisher.setTAPs(maps.Clone(m.ports))
	_ = port.device.Close() // No batch uses the descriptor any more, and it has nothing to flush.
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

// getAlias returns the device alias that marks this switch as the owner.
func (m *tapManager) getAlias() string {
	return fmt.Sprintf("fabric-switch host %d", m.table.HostID())
}
