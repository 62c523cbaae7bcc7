// Package datapath forwards frames between TAP devices, synthetic ports and Geneve tunnels.
//
// A worker takes each packet from input to output on one goroutine, through the stages
// of pipeline.go. All ports and encapsulations share them, behind the interfaces of batch.go.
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
	"os"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/ownership"
	"norvale.example/fabric/internal/vswitch/datapath/underlay"
	"norvale.example/fabric/internal/vswitch/tap"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A Datapath is the packet path of one switch. It is safe for concurrent use.
type Datapath struct {
	config   Config
	underlay *underlay.Underlay
	// clusterTag marks the packets of this cluster, whose port ids a former cluster on the same hosts also has.
	clusterTag uint32
	ownership  *ownership.Tracker
	trackingState
	accountingState
	gatewayRole
	guestServices
	// taps is nil unless Config.EnableTAP is set.
	taps *tap.Manager
	// syntheticSockets has at most one element.
	syntheticSockets []*netio.Socket

	// storedFiles has the descriptors from systemd's store that New has not yet used, by name.
	storedFiles map[string]*os.File

	publisher publisher
	hasTable  chan struct{}
	workers   []*worker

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
	d := &Datapath{config: config, hasTable: make(chan struct{}), storedFiles: make(map[string]*os.File)}
	for _, file := range daemon.TakeStoredDescriptors() {
		d.storedFiles[file.Name()] = file
	}
	defer func() {
		for _, file := range d.storedFiles {
			_ = file.Close() // It has nothing to flush.
		}
	}()
	steps := []func() error{
		d.openAccounting, d.createServices, d.openUnderlay, d.createOwnershipTracker, d.openSyntheticSocket, d.openConnections,
		d.createWorkers, d.createTAPManager, d.initializeGuestMTU, d.createGatewayManager,
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, errors.Join(err, d.Close())
		}
	}
	return d, nil
}

// Run forwards packets from the first Publish until ctx ends, and then calls Close.
func (d *Datapath) Run(ctx context.Context) error {
	if d.taps != nil && d.config.HasPrivilegedTunnelPort() {
		defer d.underlay.MaintainReservation()()
	}
	select {
	case <-ctx.Done():
		return d.Close()
	case <-d.hasTable:
	}
	stopAccounting := d.startAccounting()
	group, ctx := errgroup.WithContext(ctx)
	if d.taps != nil {
		// This precedes the workers, so that the tunnel packets that were queued during a restart find their devices.
		d.taps.Start(ctx, group)
	}
	d.underlay.FollowRoutes(ctx, group)
	group.Go(func() error { return daemon.RunOnSignal(ctx, d.pathsChanged, d.exemptUnreachableEntries) })
	group.Go(func() error { return d.ownership.Run(ctx) })
	group.Go(func() error { d.services.Run(ctx); return nil })
	isDedicated := runtime.GOMAXPROCS(0) > len(d.workers)
	for _, current := range d.workers {
		group.Go(func() error { return current.run(isDedicated) })
	}
	if d.gatewayManager != nil {
		d.gatewayManager.Run(ctx)
	}
	<-ctx.Done()
	for _, current := range d.workers {
		current.poller.Stop()
	}
	err := group.Wait()
	// Guests have no traffic until the next process starts, and both of these wait for the kernel.
	var finalWrites sync.WaitGroup
	finalWrites.Go(stopAccounting)
	if d.taps != nil {
		err = errors.Join(err, d.taps.Close())
	}
	finalWrites.Wait()
	return errors.Join(err, d.Close())
}

// Publish puts table in force, and returns when no batch uses the previous one.
func (d *Datapath) Publish(table *flowtable.Table) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isClosed {
		return
	}
	previous := d.publisher.setTable(table, d.underlay.Monitor.SetGateways)
	if previous == nil {
		close(d.hasTable)
	}
	changedPortIDs := table.ListChangedLocalPorts(previous)
	d.updateTracking(table, changedPortIDs)
	d.ledger.RemoveDepartedPorts(table, changedPortIDs)
	d.services.RemoveDepartedPorts(table, changedPortIDs)
	d.updateOutside(table)
	d.ownership.NoteTable(table)
	if d.taps != nil && len(changedPortIDs) > 0 {
		d.taps.RequestUpdate()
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
	d.ledger.Close()
	errs := []error{d.closeConnections()}
	if d.taps != nil {
		errs = append(errs, d.taps.Close())
	}
	if d.underlay != nil {
		errs = append(errs, d.underlay.Close())
	}
	for _, current := range d.workers {
		current.close()
	}
	for _, socket := range d.syntheticSockets {
		errs = append(errs, socket.Close())
	}
	return errors.Join(errs...)
}

func (d *Datapath) createWorkers() error {
	for index := range d.config.WorkerCount {
		poller, err := netio.NewPoller()
		if err != nil {
			return err
		}
		poller.ReportStarvation = d.config.ReportStarvation
		created, err := newWorker(d, poller, d.underlay.ReceiveSockets[index])
		if err != nil {
			poller.Close()
			return err
		}
		d.workers = append(d.workers, created)
		if err := poller.Add(d.underlay.ReceiveSockets[index].FD(), tunnelToken); err != nil {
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
