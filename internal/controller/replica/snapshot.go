package replica

import (
	"errors"
	"io"
	"time"

	"norvale.example/fabric/internal/controller/compiler"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
)

var errSnapshotInstalled = errors.New("the replica installed a snapshot")

func (m stateMachine) Snapshot() func(io.Writer) error { return m.CaptureSnapshot().Encode }

func (m stateMachine) LoadSnapshot(position consensus.Position, snapshot io.Reader) (install func(), err error) {
	state, err := intent.DecodeSnapshot(snapshot)
	if err != nil {
		return nil, err
	}
	// The sessions and keys count as new, because the clocks may have stepped since their times.
	if earliest, latest := state.GetExpiryTimeRange(); earliest <= latest {
		m.agreement.RecordCommandTime(time.UnixMilli(earliest))
		m.agreement.RecordCommandTime(time.UnixMilli(latest))
	}
	compiled := compiler.New(state)
	return func() { m.installState(position, state, compiled) }, nil
}

func (m stateMachine) installState(position consensus.Position, state *intent.State, compiled *compiler.Compiler) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.publisher.waitUntilPublished()
	for host := range m.state.Hosts() {
		if state.GetHostByID(host.ID) == nil {
			m.tracker.RemoveHost(host.ID)
		}
	}
	for host := range state.Hosts() {
		m.tracker.RegisterHost(host.ID)
	}
	m.costs.resetReplacedTenants(m.state, state)
	m.state, m.compiler = state, compiled
	m.machines.observeState()
	// The streams close first, because their acknowledgments could belong to another history.
	m.reconciler.ResyncAll(errSnapshotInstalled)
	m.announceVersion(position)
	m.tracker.TrackChange(state.Version(), listSegmentHolders(state))
}

// listSegmentHolders returns the hosts whose switch must hold, or may still hold, some segment.
func listSegmentHolders(state *intent.State) (hostIDs []uint64) {
	for _, departure := range state.ListDepartures() {
		hostIDs = append(hostIDs, departure.HostID)
	}
	return append(hostIDs, listHostsWithPorts(state)...)
}

func listHostsWithPorts(state *intent.State) (hostIDs []uint64) {
	for host := range state.Hosts() {
		if state.HasPortOnHost(host.ID) {
			hostIDs = append(hostIDs, host.ID)
		}
	}
	return hostIDs
}
