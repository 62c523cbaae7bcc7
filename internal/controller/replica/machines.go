package replica

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/wire/protocol"
)

const machineCheckInterval = 200 * time.Millisecond

// A machineMonitor commits what the reconciler learns about machines, and publishes the committed verdicts.
type machineMonitor struct {
	replica   *Replica
	published atomic.Pointer[verdictList]
	signal    chan struct{}
	// graceEndTime is when every running switch has had the time to dial.
	graceEndTime atomic.Pointer[time.Time]

	mutex sync.Mutex // Guards the reports that are not committed yet. It precedes Replica.mutex.
	// verdicts holds the latest report of each kind about each machine.
	verdicts  map[verdictKey]intent.Verdict
	takeovers map[uint64]uint64
}

type verdictKey struct {
	machine intent.Machine
	reason  string
}

// A verdictList is an immutable list of committed verdicts.
type verdictList struct {
	verdicts   []intent.Verdict
	applyTimes map[intent.Verdict]time.Time // When this replica applied each.
	replaced   chan struct{}                // Closed when the next list is published.
}

func newMachineMonitor(r *Replica) *machineMonitor {
	m := &machineMonitor{replica: r, signal: make(chan struct{}, 1)}
	m.verdicts, m.takeovers = map[verdictKey]intent.Verdict{}, map[uint64]uint64{}
	m.published.Store(&verdictList{replaced: make(chan struct{})})
	m.restartGracePeriod()
	for _, reason := range []string{intent.ReasonDiverged, intent.ReasonDuplicate, intent.ReasonUnregistered} {
		promauto.With(r.config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "fabric_unverified_machines", ConstLabels: prometheus.Labels{"reason": reason},
			Help: "Machines that keep versions pending until an operator acts.",
		}, func() (count float64) {
			for _, verdict := range m.published.Load().verdicts {
				if verdict.Reason == reason {
					count++
				}
			}
			return count
		})
	}
	return m
}

// observeState publishes the state's verdicts. The caller holds Replica.mutex exclusively.
func (m *machineMonitor) observeState() {
	previous, verdicts := m.published.Load(), m.replica.state.ListVerdicts()
	if slices.Equal(previous.verdicts, verdicts) {
		return
	}
	next := &verdictList{verdicts: verdicts, applyTimes: map[intent.Verdict]time.Time{}, replaced: make(chan struct{})}
	for _, verdict := range verdicts {
		applyTime, isKnown := previous.applyTimes[verdict]
		if !isKnown {
			applyTime = time.Now()
		}
		next.applyTimes[verdict] = applyTime
	}
	m.replica.reconciler.SetVerdicts(verdicts)
	m.published.Store(next)
	close(previous.replaced)
}

func (m *machineMonitor) reportVerdict(verdict intent.Verdict) {
	verdict.Version = m.replica.Version()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.verdicts[verdictKey{verdict.Machine, verdict.Reason}] = verdict
	select {
	case m.signal <- struct{}{}:
	default:
	}
}

func (m *machineMonitor) reportTakeover(hostID, processID uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if processID != 0 {
		m.takeovers[hostID] = processID
	}
}

func (m *machineMonitor) run(ctx context.Context) {
	for ticks := time.Tick(machineCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-m.signal:
		}
		m.replica.reconciler.CheckForgottenMachines()
		switches := m.replica.reconciler.ListSynchronizedSwitches()
		observation := m.collectReports()
		observation.Synchronized = m.listSuccessors(switches)
		m.commitObservation(ctx, observation)
		m.commitAttributes(ctx, switches)
	}
}

// collectReports returns the reports that the state lacks, and deletes the others. Feature level 1 can commit none.
func (m *machineMonitor) collectReports() intent.Observation {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.replica.ReadLocal(func(state *intent.State) {
		maps.DeleteFunc(m.verdicts, func(_ verdictKey, verdict intent.Verdict) bool {
			return !state.HasLevel(intent.Level2) || !state.AcceptsVerdict(verdict)
		})
		maps.DeleteFunc(m.takeovers, func(hostID, processID uint64) bool {
			return !state.HasLevel(intent.Level2) || state.GetHostByID(hostID) == nil || state.IsTakeover(hostID, processID)
		})
	})
	return intent.Observation{Verdicts: slices.Collect(maps.Values(m.verdicts)), Takeovers: maps.Clone(m.takeovers)}
}

// listSuccessors returns those of switches that have the tunnel address of an unregistered machine.
func (m *machineMonitor) listSuccessors(switches []reconciler.SwitchAttributes) (machines []intent.Machine) {
	addresses := map[netip.AddrPort]bool{}
	for _, verdict := range m.published.Load().verdicts {
		if verdict.Reason == intent.ReasonUnregistered {
			addresses[verdict.TunnelAddress] = true
		}
	}
	for _, s := range switches {
		if addresses[s.TunnelAddress] {
			machines = append(machines, s.Machine)
		}
	}
	return machines
}

func (m *machineMonitor) commitObservation(ctx context.Context, observation intent.Observation) {
	isEmpty := len(observation.Verdicts)+len(observation.Takeovers)+len(observation.Synchronized) == 0
	if isEmpty || !m.commitCommand(ctx, intent.Command{Observation: &observation}) {
		return
	}
	for _, verdict := range observation.Verdicts {
		m.replica.config.Logger.Error("a machine keeps versions pending",
			"host", verdict.HostName, "tunnel_address", verdict.TunnelAddress.String(), "reason", verdict.Reason)
	}
}

// commitCommand reports whether command was committed. The next check proposes it again if it is still needed.
func (m *machineMonitor) commitCommand(ctx context.Context, command intent.Command) bool {
	r := m.replica
	if time.Since(r.node.GetConfirmedTime()) > protocol.StalenessLimit {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	_, err := r.Commit(ctx, command)
	if err != nil {
		r.config.Logger.Debug("committing an observation of machines failed", "error", err)
	}
	return err == nil
}
