// Package traffic generates a workload's packets, injects them at synthetic ports and records every
// injection and delivery. It evaluates nothing.
//
// Invariants:
//   - The packets that originate flows are a function of the workload alone, however they are
//     divided among shards. A packet is skipped only if its port has no id yet.
//   - Except for the workload's probes and outside flows, a flow starts only between two ports on real hosts.
//   - A packet is recorded before it is sent.
package traffic

import (
	"context"
	"errors"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/run/plan"
	"norvale.example/fabric/internal/lab/run/udpbatch"
	"norvale.example/fabric/internal/lab/workload"
)

const (
	tickInterval     = time.Millisecond
	maxBatchDuration = 16 * tickInterval
	// maxWorkerPacketRate keeps a worker below about half a core, most of which wakes switches.
	maxWorkerPacketRate = 21_000
)

// Config describes a Driver.
type Config struct {
	Plan       *plan.Plan
	Writer     *history.Writer
	ShardCount int // Of the shards that run switches.
	// IsEmulated holds, by host index, whether the host has no data path.
	IsEmulated []bool
	// BurstInterval is the longest time for which a host's packets, except probes, are collected and
	// then sent together. Waking a switch costs far more than a packet; see journal/lab-cost.md.
	BurstInterval time.Duration
}

// A Driver runs one shard's share of the traffic. One goroutine generates all packets and
// hands them to the workers.
type Driver struct {
	config    Config
	generator *generator
	workers   []*worker
	// hosts has nil for the emulated hosts and those of other shards.
	hosts []*localHost
	// burstSlots[i] lists the hosts whose burst is sent in each tick whose index modulo len(burstSlots) is i.
	burstSlots [][]*localHost
	// acknowledgedSockets holds those of the finished batches until their flows send again.
	acknowledgedSockets map[socketKey]struct{}
}

// NewDriver opens the synthetic peer sockets.
func NewDriver(config Config) (*Driver, error) {
	w := config.Plan.Workload
	driver := &Driver{
		config: config, hosts: make([]*localHost, len(w.Topology.Hosts)),
		burstSlots: make([][]*localHost, max(1, config.BurstInterval/tickInterval)), acknowledgedSockets: map[socketKey]struct{}{},
	}
	for range min(1+int(estimatePeakRate(&w.Traffic))/config.ShardCount/maxWorkerPacketRate, runtime.GOMAXPROCS(0)) {
		socket, err := udpbatch.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
		if err != nil {
			return nil, errors.Join(err, driver.Close())
		}
		driver.workers = append(driver.workers, newWorker(socket, config.Writer))
	}
	return driver, nil
}

// PrepareFlows must return before SendPackets is called. It may run concurrently with the other methods.
func (driver *Driver) PrepareFlows() error {
	population := newPopulation(driver.config.Plan, driver.config.IsEmulated)
	probes, err := listProbes(driver.config.Plan, population)
	if err == nil {
		driver.generator = newGenerator(driver.config.Plan, population, probes, driver.emitPacket)
	}
	return err
}

// GetPeerAddress returns the synthetic peer address for the switch of host.
func (driver *Driver) GetPeerAddress(host int) netip.AddrPort {
	return driver.getWorker(host).socket.Address
}

// AddSwitch makes the driver responsible for the packets of host. Call it before SendPackets.
func (driver *Driver) AddSwitch(host int, syntheticAddress netip.AddrPort) {
	w := driver.getWorker(host)
	w.addressesByHost[int32(host)], w.hostsByAddress[syntheticAddress] = syntheticAddress, int32(host)
	driver.hosts[host] = &localHost{worker: w}
	slot := host / driver.config.ShardCount % len(driver.burstSlots)
	driver.burstSlots[slot] = append(driver.burstSlots[slot], driver.hosts[host])
}

// SendPackets injects and receives packets for the traffic's duration from origin.
func (driver *Driver) SendPackets(ctx context.Context, origin time.Duration) error {
	if len(slices.Concat(driver.burstSlots...)) == 0 {
		return nil // This shard has no switch.
	}
	var group errgroup.Group
	for _, w := range driver.workers {
		group.Go(w.processBatches)
	}
	err := driver.runTicks(ctx, origin)
	for _, w := range driver.workers {
		close(w.batches)
	}
	return errors.Join(err, group.Wait())
}

// runTicks catches up after a delay, so the sequence of packets does not depend on the machine's
// load. Overdue ticks share one batch, so catching up costs less than keeping up.
func (driver *Driver) runTicks(ctx context.Context, origin time.Duration) error {
	g, duration := driver.generator, driver.generator.traffic.Duration.Duration()
	for round := 0; g.now < duration && ctx.Err() == nil; round++ {
		time.Sleep(origin + g.now - clock.Now())
		for end := min(clock.Now()-origin, g.now+maxBatchDuration, duration); g.now < end; {
			driver.runTick(duration)
		}
		for index, w := range driver.workers {
			// Workers without packets take turns, only to receive.
			if len(w.nextBatch.packets) > 0 || index == round%len(driver.workers) {
				driver.handleDeliveries(w.exchangeBatch())
			}
		}
	}
	return context.Cause(ctx)
}

func (driver *Driver) handleDeliveries(finished *batch) {
	for _, socket := range finished.acknowledgedSockets {
		driver.acknowledgedSockets[socket] = struct{}{}
	}
	for _, reply := range finished.replies {
		driver.answerPacket(reply)
	}
}

func (driver *Driver) runTick(duration time.Duration) {
	g := driver.generator
	dueHosts := driver.burstSlots[int(g.now/tickInterval)%len(driver.burstSlots)]
	if g.advanceTime(min(g.now+tickInterval, duration)); g.now == duration {
		dueHosts = slices.Concat(driver.burstSlots...)
	}
	for _, host := range dueHosts {
		host.releaseBurst()
	}
}

// ReceivePackets records the deliveries that have arrived. Call it periodically after SendPackets.
func (driver *Driver) ReceivePackets() (err error) {
	for _, w := range driver.workers {
		err = errors.Join(err, w.receivePackets(&batch{}))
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
	for _, flow := range traffic.OutsideFlows {
		rate += flow.PacketsPerSecond
	}
	return rate + traffic.PacketsPerSecond
}
