package replica

import (
	"cmp"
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
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	machineCheckInterval = 200 * time.Millisecond
	// Between two checks of all switches, only those with a new report are checked.
	fullMachineCheckInterval = time.Second
	// dialGracePeriod exceeds the time in which a running switch leaves a stopped replica and reaches a running one.
	dialGracePeriod = 2 * time.Second
)

// A machineMonitor commits what the reconciler learns about machines, and publishes the committed machine faults.
type machineMonitor struct {
	replica   *Replica
	published atomic.Pointer[MachineFaultList]
	signal    chan struct{}
	// graceEndTime is when every running switch has had the time to dial.
	graceEndTime  atomic.Pointer[time.Time]
	wasReplayOnly bool // Of the last observed state. Replica.mutex guards it.

	mutex sync.Mutex // Guards the reports that are not committed yet. It precedes Replica.mutex.
	// faults holds the latest report of each kind about each machine.
	faults    map[machineFaultKey]intent.MachineFault
	takeovers map[uint64]uint64
}

type machineFaultKey struct {
	machine intent.Machine
	reason  string
}

// A MachineFaultList is an immutable list of committed machine faults.
type MachineFaultList struct {
	Faults      []intent.MachineFault
	applyTimes  map[intent.MachineFault]time.Time // When this replica applied each.
	CommitTimes map[intent.MachineFault]time.Time // Of the version of each.
	Replaced    chan struct{}                     // Closed when the next list is published.
}

func newMachineMonitor(r *Replica) *machineMonitor {
	m := &machineMonitor{replica: r, signal: make(chan struct{}, 1)}
	m.faults, m.takeovers = map[machineFaultKey]intent.MachineFault{}, map[uint64]uint64{}
	m.published.Store(&MachineFaultList{Replaced: make(chan struct{})})
	m.restartGracePeriod()
	for _, reason := range []string{intent.ReasonDiverged, intent.ReasonDuplicate, intent.ReasonUnregistered} {
		promauto.With(r.config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "fabric_unverified_machines", ConstLabels: prometheus.Labels{"reason": reason},
			Help: "Machines that keep versions pending until an operator acts.",
		}, func() (count float64) {
			for _, fault := range m.published.Load().Faults {
				if fault.Reason == reason {
					count++
				}
			}
			return count
		})
	}
	return m
}

// observeState publishes the state's machine faults. The caller holds Replica.mutex exclusively.
func (m *machineMonitor) observeState() {
	if m.replica.state.IsReplayOnly() || m.wasReplayOnly { // No switch was admitted.
		m.wasReplayOnly = m.replica.state.IsReplayOnly()
		m.restartGracePeriod()
	}
	previous, faults := m.published.Load(), m.replica.state.ListMachineFaults()
	if slices.Equal(previous.Faults, faults) {
		return
	}
	next := &MachineFaultList{Faults: faults, applyTimes: map[intent.MachineFault]time.Time{}, Replaced: make(chan struct{})}
	next.CommitTimes = map[intent.MachineFault]time.Time{}
	for _, fault := range faults {
		applyTime, commitTime := previous.applyTimes[fault], previous.CommitTimes[fault]
		if applyTime.IsZero() {
			applyTime, commitTime = time.Now(), EstimateCommitTime(m.replica.state, fault.Version)
		}
		next.applyTimes[fault], next.CommitTimes[fault] = applyTime, commitTime
	}
	m.replica.reconciler.SetMachineFaults(faults)
	m.published.Store(next)
	close(previous.Replaced)
}

func (m *machineMonitor) reportMachineFault(fault intent.MachineFault) {
	fault.Version = cmp.Or(fault.Version, m.replica.Version())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faults[machineFaultKey{fault.Machine, fault.Reason}] = fault
	select {
	case m.signal <- struct{}{}:
	default:
	}
}

// CommitMachineFaults returns nil once the state has or refuses each of faults.
func (r *Replica) CommitMachineFaults(ctx context.Context, faults []intent.MachineFault) error {
	m := r.machines
	for _, fault := range faults {
		m.reportMachineFault(fault)
	}
	for ticks := time.Tick(machineCheckInterval); ; {
		list, isIncomplete := m.published.Load(), false
		m.replica.ReadLocal(func(state *intent.State) {
			isIncomplete = slices.ContainsFunc(faults, state.AcceptsMachineFault)
		})
		if !isIncomplete {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-list.Replaced:
		case <-ticks:
		}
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
	var fullCheckTime time.Time
	for ticks := time.Tick(machineCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-m.signal:
		}
		if time.Since(m.replica.node.GetConfirmedTime()) > protocol.StalenessLimit { // Only a current replica evaluates a machine.
			m.restartGracePeriod()
		}
		m.replica.reconciler.CheckForgottenMachines()
		switches := m.replica.reconciler.TakeChangedSwitches()
		if time.Since(fullCheckTime) >= fullMachineCheckInterval {
			switches, fullCheckTime = m.replica.reconciler.ListSynchronizedSwitches(), time.Now()
		}
		observation := m.collectReports()
		observation.Synchronized, observation.Installations = m.listSuccessors(), m.listUnrecordedInstallations(switches)
		m.commitObservation(ctx, observation)
		if isIncomplete := m.commitAttributes(ctx, switches); isIncomplete {
			fullCheckTime = time.Time{}
		}
	}
}

// collectReports returns the reports that the state lacks, and deletes the others.
func (m *machineMonitor) collectReports() intent.Observation {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.replica.ReadLocal(func(state *intent.State) {
		maps.DeleteFunc(m.faults, func(_ machineFaultKey, fault intent.MachineFault) bool {
			return !state.AcceptsMachineFault(fault)
		})
	})
	hosts := m.replica.CaptureHosts()
	maps.DeleteFunc(m.takeovers, func(hostID, processID uint64) bool {
		return hosts.GetByID(hostID) == nil || hosts.IsTakeover(hostID, processID)
	})
	return intent.Observation{MachineFaults: slices.Collect(maps.Values(m.faults)), Takeovers: maps.Clone(m.takeovers)}
}

// listSuccessors returns the machines that have answered from the tunnel address of an unregistered one since its machine fault.
func (m *machineMonitor) listSuccessors() []intent.Machine {
	list, applyTimes := m.published.Load(), map[netip.AddrPort]time.Time{}
	for _, fault := range list.Faults {
		if fault.Reason == intent.ReasonUnregistered {
			applyTimes[fault.TunnelAddress] = list.applyTimes[fault]
		}
	}
	return m.replica.reconciler.ListSuccessors(applyTimes)
}

func (m *machineMonitor) commitObservation(ctx context.Context, observation intent.Observation) {
	isEmpty := len(observation.MachineFaults)+len(observation.Takeovers)+len(observation.Synchronized)+len(observation.Installations) == 0
	if isEmpty || !m.replica.TryCommit(ctx, intent.Command{Observation: &observation}) {
		return
	}
	for _, fault := range observation.MachineFaults {
		m.replica.config.Logger.Error("a machine keeps versions pending",
			"host", fault.HostName, "tunnel_address", fault.TunnelAddress.String(), "reason", fault.Reason)
	}
}

// TryCommit reports whether command was committed. It does not wait for a quorum, so the caller must propose it again if it is still needed.
func (r *Replica) TryCommit(ctx context.Context, command intent.Command) bool {
	if !r.hasQuorum() {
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

func (m *machineMonitor) restartGracePeriod() {
	m.graceEndTime.Store(new(time.Now().Add(dialGracePeriod)))
}

// GetMachineFaults returns the committed machine faults. It takes no lock.
func (r *Replica) GetMachineFaults() *MachineFaultList { return r.machines.published.Load() }

// WaitForMachines returns nil once every running switch has had the time to dial. It then proposes to end the machine faults of the
// unregistered machines whose address another switch has taken.
func (r *Replica) WaitForMachines(ctx context.Context) error {
	select {
	case <-time.After(time.Until(*r.machines.graceEndTime.Load())):
	case <-ctx.Done():
		return ctx.Err()
	}
	r.machines.commitObservation(ctx, intent.Observation{Synchronized: r.machines.listSuccessors()})
	return nil
}
