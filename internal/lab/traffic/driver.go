// Package traffic generates a workload's packets, injects them at synthetic ports and records every
// injection and delivery. It judges nothing.
//
// Invariants:
//   - The packets that originate flows are a function of the workload alone, however they are
//     divided among shards and workers. A packet is skipped only if its port has no id yet.
//   - A packet is recorded before it is sent.
package traffic

import (
	"context"
	"errors"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/lab/history"
	"norvale.example/fabric/internal/lab/plan"
	"norvale.example/fabric/internal/lab/udpbatch"
	"norvale.example/fabric/internal/lab/workload"
)

// maxWorkerPacketRate keeps a worker below about half a core, most of which wakes switches.
const maxWorkerPacketRate = 15_000

// Config describes a Driver.
type Config struct {
	Plan       *plan.Plan
	Writer     *history.Writer
	ShardCount int
	// BurstInterval is the longest time for which a host's packets, except probes, are collected and
	// then sent together. Waking a switch costs far more than a packet; see journal/lab-cost.md.
	BurstInterval time.Duration
}

// A Driver runs one shard's share of the traffic.
type Driver struct {
	config  Config
	workers []*worker
}

// NewDriver prepares the flows of p and opens the synthetic peer sockets.
func NewDriver(config Config) (*Driver, error) {
	p, hostCount := config.Plan, len(config.Plan.Workload.Topology.Hosts)
	probes, err := listProbes(p)
	if err != nil {
		return nil, err
	}
	driver, population := &Driver{config: config}, newPopulation(p)
	workerCount := min(1+int(estimatePeakRate(&p.Workload.Traffic))/config.ShardCount/maxWorkerPacketRate, runtime.GOMAXPROCS(0))
	var generators sync.WaitGroup
	defer generators.Wait()
	for range workerCount {
		socket, err := udpbatch.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
		if err != nil {
			return nil, errors.Join(err, driver.Close())
		}
		w := &worker{
			socket: socket, writer: config.Writer,
			bursts: make([][]recordedFlow, hostCount), burstSlots: make([][]int32, max(1, config.BurstInterval/tickInterval)),
			switchAddresses: make([]netip.AddrPort, hostCount), hostsByAddress: map[netip.AddrPort]int32{},
		}
		generators.Go(func() { w.generator = newGenerator(p, population, probes, w.emitPacket) })
		driver.workers = append(driver.workers, w)
	}
	return driver, nil
}

// GetPeerAddress returns the synthetic peer address for the switch of host.
func (driver *Driver) GetPeerAddress(host int) netip.AddrPort {
	return driver.getWorker(host).socket.Address
}

// AddSwitch makes the driver responsible for the packets of host. Call it before SendPackets.
func (driver *Driver) AddSwitch(host int, syntheticAddress netip.AddrPort) {
	w := driver.getWorker(host)
	w.switchAddresses[host], w.hostsByAddress[syntheticAddress] = syntheticAddress, int32(host)
	slot := len(w.hostsByAddress) % len(w.burstSlots)
	w.burstSlots[slot] = append(w.burstSlots[slot], int32(host))
}

// SendPackets injects and receives packets for the traffic's duration from origin.
func (driver *Driver) SendPackets(ctx context.Context, origin time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, w := range driver.workers {
		group.Go(func() error {
			return w.sendPackets(ctx, origin, driver.config.Plan.Workload.Traffic.Duration.Duration())
		})
	}
	return group.Wait()
}

// ReceivePackets records the deliveries that have arrived since SendPackets or the last call returned.
func (driver *Driver) ReceivePackets() (err error) {
	for _, w := range driver.workers {
		err = errors.Join(err, w.socket.Drain(w.handleDelivery))
	}
	return err
}

// GetPacketCounts returns the totals so far. It may be called concurrently.
func (driver *Driver) GetPacketCounts() (injected, delivered uint64) {
	for _, w := range driver.workers {
		injected, delivered = injected+w.injectedCount.Load(), delivered+w.deliveredCount.Load()
	}
	return injected, delivered
}

// Close releases the sockets.
func (driver *Driver) Close() (err error) {
	for _, w := range driver.workers {
		err = errors.Join(err, w.socket.Close())
	}
	return err
}

// getWorker divides by the shard count because consecutive hosts are on different shards.
func (driver *Driver) getWorker(host int) *worker {
	return driver.workers[host/driver.config.ShardCount%len(driver.workers)]
}

// estimatePeakRate returns the packet rate if all probes coincide with the fastest phase.
func estimatePeakRate(traffic *workload.Traffic) float64 {
	var rate float64
	for _, phase := range traffic.Phases {
		rate = max(rate, phase.NewFlowsPerSecond)
	}
	for _, probe := range traffic.ProbeFlows {
		rate += probe.PacketsPerSecond
	}
	return rate + traffic.PacketsPerSecond
}
