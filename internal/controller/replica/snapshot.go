package replica

import (
	"errors"
	"io"
	"sync"
	"time"

	"norvale.example/fabric/internal/controller/compiler"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/enforcement/pending"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/daemon"
)

var errSnapshotInstalled = errors.New("the replica installed a snapshot")

func (m stateMachine) Snapshot() func(io.Writer) error { return m.CaptureSnapshot().Encode }

func (m stateMachine) CaptureIncrement() func(io.Writer) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if increment := m.state.CaptureIncrement(); increment != nil {
		return increment.Encode
	}
	return nil
}

func (m stateMachine) LoadSnapshot(position consensus.Position, snapshot io.Reader, increments ...[]byte) (install func(), err error) {
	defer daemon.ExtendHeapGoal()() // A heap that grows from nothing would be collected a dozen times.
	m.ReadSegments(func(_ *intent.State, replaced *compiler.Compiler) { replaced.StopCompilation() })
	state, err := intent.DecodeSnapshot(snapshot, increments...)
	if err != nil {
		return nil, err
	}
	// The sessions and keys count as new, because the clocks may have stepped since their times.
	if earliest, latest := state.GetExpiryTimeRange(); earliest <= latest {
		m.agreement.RecordCommandTime(time.UnixMilli(earliest))
		m.agreement.RecordCommandTime(time.UnixMilli(latest))
	}
	var baseline pending.Baseline
	var reading sync.WaitGroup
	reading.Go(func() { baseline = readBaseline(state) })
	compiled := compiler.New(state)
	reading.Wait()
	baseline.Spans = state.CaptureSpans()
	state.CaptureIncrement() // The next increment starts here.
	return func() { m.installState(position, state, compiled, baseline) }, nil
}

func (m stateMachine) installState(position consensus.Position, state *intent.State, compiled *compiler.Compiler, baseline pending.Baseline) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.publisher.waitUntilPublished()
	for host := range m.state.Hosts() {
		if state.GetHostByID(host.ID) == nil {
			m.tracker.RemoveStreams(host.ID)
		}
	}
	m.costs.resetReplacedTenants(m.state, state)
	m.state, m.compiler = state, compiled
	m.stateGeneration++
	m.discardStoredHistory()
	m.publishSummary()
	m.machines.observeState()
	// The streams close first, because their acknowledgments could belong to another history.
	m.reconciler.ResyncAll(errSnapshotInstalled)
	m.announceVersion(position)
	m.tracker.Index().LoadBaseline(baseline)
}
