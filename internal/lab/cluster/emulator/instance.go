package emulator

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch"
	"norvale.example/fabric/internal/vswitch/agent"
	"norvale.example/fabric/internal/wire/appliedreport"
	"norvale.example/fabric/internal/wire/flowtable"
)

// An instance is a host's switch from one start until it is stopped. It is the agent's store, forwarder and timer.
type instance struct {
	host *host
	// ctx is canceled under the host's mutex.
	ctx            context.Context
	cancel         context.CancelFunc
	tunnelAddress  netip.AddrPort
	agent          *agent.Agent
	isSynchronized chan struct{}
	// endStart releases the permit with which the agent has started, once it waits for a replica.
	endStart func()
	// byteCount is the traffic of all sockets, in both directions, since the previous delta.
	byteCount atomic.Uint64
	// resyncAddress is that of the replica whose resync the agent applies.
	resyncAddress atomic.Pointer[string]

	// The host's mutex guards the remaining fields.
	sockets map[*socket]struct{}
	// table is the published one, or else the stored one.
	table *flowtable.Table
	// deltaByteCount is byteCount at the latest delta.
	deltaByteCount  uint64
	hasSynchronized bool
}

// startInstance requires the host's mutex.
func startInstance(h *host, tunnelAddress netip.AddrPort) *instance {
	i := &instance{host: h, tunnelAddress: tunnelAddress, isSynchronized: make(chan struct{}), sockets: map[*socket]struct{}{}}
	i.ctx, i.cancel = context.WithCancel(context.Background())
	stored := h.getStoredState()
	i.table = stored.Table
	i.agent = agent.New(agent.Config{
		ReplicaAddresses:     h.service.replicaAddresses,
		FallbackAddresses:    h.fallbackAddresses,
		SaveReplicaAddresses: h.saveAddresses,
		OnResync:             func(address string) { i.resyncAddress.Store(&address) },
		Dial:                 i.dialReplica,
		Timer:                newAgentTimer(i),
		TunnelPort:           tunnelAddress.Port(),
		SoftwareVersion:      daemon.Version,
		GetInstallationID:    func() uint64 { return h.Identity.ID },
		Store:                store{i},
		Stored:               stored,
		StoredTableTimeout:   vswitch.DefaultStoredTableTimeout,
		Forwarder:            i,
		Accountant:           accountant{time.Now()},
		Logger:               h.service.logger.With("host", h.Identity.Name),
	})
	go func() {
		i.endStart = h.service.processors.acquireStartPermit(i.ctx)
		i.agent.Run(i.ctx)
	}()
	return i
}

// stop closes the sockets below TLS, as the kernel does for a killed process. It requires the host's mutex.
func (i *instance) stop() {
	for open := range i.sockets {
		open.Conn.Close()
	}
	i.cancel()
}

func isPaused(c *Conditions) bool { return c.IsPaused }

// Publish implements agent.Forwarder.
func (i *instance) Publish(table *flowtable.Table, report appliedreport.Report) {
	h := i.host
	if h.waitWhile(i.ctx, isPaused) != nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.instance != i {
		return
	}
	now := h.service.getLabTime()
	h.records.Applied = append(h.records.Applied, ConvertReport(report, h.Index, now))
	previous := i.table
	i.table = table
	if report.Event != appliedreport.Synchronized {
		return
	}
	replicaIndex := slices.Index(h.service.replicaAddresses, *i.resyncAddress.Load())
	var dialTime time.Duration
	for open := range i.sockets {
		if open.replicaIndex == replicaIndex {
			dialTime = max(dialTime, open.dialTime)
		}
	}
	h.resyncs = append(h.resyncs, resync{before: previous, after: table, Resync: history.Resync{
		Interval: history.Interval{Start: dialTime, End: now}, Host: h.Index, Replica: replicaIndex, ByteCount: i.deltaByteCount,
	}})
	if !i.hasSynchronized {
		i.hasSynchronized = true
		close(i.isSynchronized)
	}
}

// Withdraw implements agent.Forwarder.
func (i *instance) Withdraw(empty *flowtable.Table) {
	i.host.mutex.Lock()
	defer i.host.mutex.Unlock()
	i.table = empty
}

// ListConnections implements agent.Forwarder.
func (i *instance) ListConnections() client.HostConnections {
	return client.HostConnections{Connections: []client.Connection{}}
}

// GetCounters implements agent.Forwarder.
func (i *instance) GetCounters() client.HostCounters { return client.HostCounters{} }

var appliedKinds = [...]history.AppliedKind{
	appliedreport.Applied:      history.AppliedDelta,
	appliedreport.Synchronized: history.AppliedSynchronized,
	appliedreport.Restored:     history.AppliedRestored,
}

// ConvertReport returns the record of a report of the host with hostIndex.
func ConvertReport(report appliedreport.Report, hostIndex int, at time.Duration) history.Applied {
	return history.Applied{At: at, Version: report.Version, Host: uint32(hostIndex), Kind: appliedKinds[report.Event], IsVolatile: !report.Durable}
}

// An agentTimer implements agent.Timer without a descriptor. It ends with its instance.
type agentTimer struct {
	instance *instance
	timer    *time.Timer
}

func newAgentTimer(i *instance) agentTimer {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return agentTimer{i, timer}
}

func (t agentTimer) Reset(delay time.Duration) { t.timer.Reset(delay) }

func (t agentTimer) Wait() bool {
	select {
	case <-t.timer.C:
		return t.instance.host.waitWhile(t.instance.ctx, isPaused) == nil
	case <-t.instance.ctx.Done():
		return false
	}
}

func (t agentTimer) Close() { t.timer.Stop() }
