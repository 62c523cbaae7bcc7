// Package datapath forwards frames between TAP devices, synthetic ports and Geneve tunnels.
//
// A worker takes each packet from input to output on one goroutine: parse, flow
// cache, connection tracking, output. All kinds of input share that path.
//
// Invariants:
//   - A batch, its output included, uses exactly one table.
//   - After Publish returns, no packet is forwarded by an earlier table.
//   - Every received packet is forwarded, answered or counted as a drop.
package datapath

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/fragment"
	"norvale.example/fabric/internal/vswitch/datapath/migration"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A Datapath is the packet path of one switch. It is safe for concurrent use.
type Datapath struct {
	config Config
	// tunnelMTU is the largest inner IP packet that fits the underlay.
	tunnelMTU int
	// Each worker reads one of tunnelSockets. syntheticSockets has at most one element.
	tunnelSockets, sourceSockets, syntheticSockets []*netio.Socket

	publisher   publisher
	hasTable    chan struct{}
	workers     []*worker
	connections *conntrack.Table
	fragments   fragment.Tracker
	replicator  *migration.Replicator
	taps        *tapManager

	// mutex keeps Close from releasing what Publish and GetStatistics use.
	mutex    sync.Mutex
	isClosed bool
}

// New binds the sockets and opens the connection table. It starts no goroutine.
func New(config Config) (*Datapath, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.WorkerCount = max(config.WorkerCount, 1)
	d := &Datapath{config: config, hasTable: make(chan struct{})}
	for _, step := range []func() error{d.openSockets, d.setTunnelMTU, d.openConnections, d.createWorkers, d.createTAPManager} {
		if err := step(); err != nil {
			return nil, errors.Join(err, d.Close())
		}
	}
	return d, nil
}

// Run forwards packets from the first Publish until ctx ends, and then calls Close.
func (d *Datapath) Run(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return d.Close()
	case <-d.hasTable:
	}
	group, ctx := errgroup.WithContext(ctx)
	if d.taps != nil {
		// Attach first, so that tunnel packets that were queued during a restart find their devices.
		d.taps.adoptDevices()
		group.Go(func() error { d.taps.run(ctx); return nil })
	}
	isDedicated := runtime.GOMAXPROCS(0) > len(d.workers)
	for _, current := range d.workers {
		group.Go(func() error { return current.run(isDedicated) })
	}
	<-ctx.Done()
	for _, current := range d.workers {
		current.poller.Stop()
	}
	return errors.Join(group.Wait(), d.Close())
}

// Publish puts table in force, and returns when no batch uses the previous one.
func (d *Datapath) Publish(table *flowtable.Table) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return
	}
	previous := d.publisher.setTable(table)
	if previous == nil {
		close(d.hasTable)
	}
	changedPortIDs := table.ListChangedLocalPorts(previous)
	for _, portID := range changedPortIDs {
		d.replicator.UpdatePort(table, portID)
	}
	if d.taps != nil && len(changedPortIDs) > 0 {
		d.taps.notify()
	}
}

// Close releases a Datapath that is not running. TAP devices and the connection file remain.
func (d *Datapath) Close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return nil
	}
	d.isClosed = true
	var errs []error
	if d.connections != nil {
		d.replicator.Close()
		errs = append(errs, d.connections.Close())
	}
	for _, port := range d.publisher.setTAPs(nil) {
		errs = append(errs, port.device.Close())
	}
	for _, current := range d.workers {
		current.close()
	}
	for _, socket := range slices.Concat(d.tunnelSockets, d.sourceSockets, d.syntheticSockets) {
		errs = append(errs, socket.Close())
	}
	return errors.Join(errs...)
}

func (d *Datapath) openSockets() (err error) {
	if d.tunnelSockets, err = netio.Listen(d.config.TunnelAddress, d.config.WorkerCount); err != nil {
		return err
	}
	if d.config.SyntheticAddress.IsValid() {
		if d.syntheticSockets, err = netio.Listen(d.config.SyntheticAddress, 1); err != nil {
			return err
		}
	}
	for range sourcePortCount {
		sockets, err := netio.Listen(netip.AddrPortFrom(d.config.TunnelAddress.Addr(), 0), 1)
		if err != nil {
			return err
		}
		d.sourceSockets = append(d.sourceSockets, sockets...)
	}
	return nil
}

func (d *Datapath) setTunnelMTU() (err error) {
	mtu := d.config.UnderlayMTU
	if mtu == 0 {
		if mtu, err = netio.GetInterfaceMTU(d.config.TunnelAddress.Addr()); err != nil {
			return fmt.Errorf("get underlay MTU: %w", err)
		}
	}
	if mtu < minUnderlayMTU {
		return fmt.Errorf("underlay MTU is %d, expected at least %d", mtu, minUnderlayMTU)
	}
	d.tunnelMTU = min(mtu, maxUnderlayMTU) - packet.TunnelOverhead
	return nil
}

func (d *Datapath) openConnections() (err error) {
	config := conntrack.Config{Path: d.config.ConnectionFile, Capacity: connectionCapacity, PortLimit: portConnectionLimit}
	d.connections, err = conntrack.Open(config)
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EFBIG) {
		// A switch with a full disk must still forward.
		d.config.Logger.Error("connections will not survive a restart", "error", err)
		config.Path = ""
		d.connections, err = conntrack.Open(config)
	}
	d.replicator = migration.NewReplicator(d.connections, conntrack.Now, d.sendControlMessage)
	return err
}

func (d *Datapath) createWorkers() error {
	for index := range d.config.WorkerCount {
		poller, err := netio.NewPoller()
		if err != nil {
			return err
		}
		d.workers = append(d.workers, newWorker(d, poller, d.tunnelSockets[index]))
		if err := poller.Add(d.tunnelSockets[index].FD(), tunnelToken); err != nil {
			return fmt.Errorf("watch tunnel socket: %w", err)
		}
	}
	for _, socket := range d.syntheticSockets {
		if err := d.workers[0].poller.Add(socket.FD(), syntheticToken); err != nil {
			return fmt.Errorf("watch synthetic socket: %w", err)
		}
	}
	return nil
}

func (d *Datapath) createTAPManager() error {
	if !d.config.EnableTAP {
		return nil
	}
	if err := unix.Access(netio.TAPControlPath, unix.R_OK|unix.W_OK); err != nil {
		return fmt.Errorf("TAP ports need access to %s: %w", netio.TAPControlPath, err)
	}
	if err := netio.EnableReversePathFilter(); err != nil {
		return fmt.Errorf("isolate the host from TAP ports: %w", err)
	}
	d.taps = newTAPManager(d)
	return nil
}

func (d *Datapath) sendControlMessage(peer netio.Address, portID uint64, message []byte) {
	datagram := make([]byte, packet.TunnelHeaderSize, packet.TunnelHeaderSize+len(message))
	packet.TunnelHeader{SourcePortID: portID, DestinationPortID: portID, IsControl: true}.Encode(datagram)
	// A failed send is a lost packet, which the replicator retransmits.
	_ = d.sourceSockets[0].SendTo(append(datagram, message...), peer)
}
