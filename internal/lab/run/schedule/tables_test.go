package schedule

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/wire/flowtable"
)

// storeTable keeps the store locked, as a running switch does.
func storeTable(t *testing.T, m *machine, version uint64, segments ...*flowtable.EntrySet) {
	m.DataDirectory = t.TempDir()
	store, err := tablestore.Open(filepath.Join(m.DataDirectory, deployment.StateDirectory), tablestore.Owner{HostID: m.hostID})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	_, err = store.Load()
	require.NoError(t, errors.Join(err, store.Rewrite(tablestore.State{Table: flowtable.BuildTable(m.hostID, version, segments...)})))
}

// Only hasLostCommit makes a checkpoint restore a backup. Without that, a diverged switch is a violation of convergence.
func TestOnlyTheProvenLossOfAnUnansweredCommitLeadsToARestore(t *testing.T) {
	const version = 8 // The last version that a client received is 7.
	rollBack := func(f *fixture) { f.recordRollback(f.replicas[1]) }
	readTables := func(f *fixture) { f.observeCommits() }
	runQuorum := func(f *fixture) { f.addFaultStates(nil) }
	runWithSwitch := func(f *fixture) { f.addFaultStates(nil, f.sender.node) }
	runWithHolder := func(f *fixture) { f.addFaultStates(nil, f.replicas[0].node) }
	commitVersion := func(version uint64) func(*fixture) {
		return func(f *fixture) { f.addRetainedWrite(version, client.Operation{}) }
	}
	addEntry := func(f *fixture) {
		f.recovery.history = append(f.recovery.history, client.HistoryEntry{Version: version, Time: time.Now()})
	}
	loseLaterCommit := func(f *fixture) {
		commitVersion(version)(f)
		storeTable(t, f.sender, version+1)
		readTables(f)
		time.Sleep(time.Microsecond)
		commitVersion(version + 1)(f)
	}
	type steps = []func(*fixture)
	for _, test := range []struct {
		name          string
		steps         steps
		expectedCheck string
	}{
		{"a later request gets the version", steps{rollBack, readTables, runQuorum, commitVersion(version)}, ""},
		{"a later unanswered request gets the version", steps{rollBack, readTables, runQuorum, addEntry}, ""},
		{"no disk is rolled back", steps{readTables, runQuorum, commitVersion(version)}, checkConvergence},
		{"the rollback loses nothing", steps{addEntry, rollBack, readTables, runQuorum, commitVersion(version + 1)}, checkConvergence},
		{"the switch has the version of the new history", steps{rollBack, runQuorum, commitVersion(version), readTables}, checkConvergence},
		{"the new history loses the version", steps{rollBack, runQuorum, loseLaterCommit}, checkSavedChanges},
		{"the switch is reachable", steps{rollBack, readTables, runWithSwitch, commitVersion(version), runWithSwitch}, checkSavedChanges},
		{"a holder is reachable", steps{rollBack, readTables, runWithHolder, commitVersion(version), runWithHolder}, checkSavedChanges},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			f.stepIndex, f.sender.canary, f.ledger.writes = 2, &canary{}, nil
			commitVersion(version - 1)(f)
			storeTable(t, f.sender, version)
			for _, runStep := range test.steps {
				time.Sleep(time.Microsecond) // The steps need distinct times.
				runStep(f)
			}
			if lost := f.listLostWrites(f.recovery.history); len(lost) > 0 {
				lost[0].isLost = true
				f.evaluateLostWrites(lost)
			}
			require.Equal(t, test.expectedCheck == "", f.recovery.hasLostCommit)
			if !f.recovery.hasLostCommit {
				serveResponses(t, f.replicas[0], map[string]any{
					"/v1/hosts": client.Page[client.HostStatus]{Items: []client.HostStatus{{Reason: "diverged"}}},
				})
				f.waitForHosts()
				require.Equal(t, test.expectedCheck, f.report.Violation.Check)
			}
		})
	}
}

// The restore after a blocked election must not require a write.
func TestEvaluatedCommitStaysOverwrittenUntilTheRestore(t *testing.T) {
	f := newFixture(t)
	f.loseDeletion()
	storeTable(t, f.sender, 9)
	f.observeCommits()
	f.ledger.addWrite(f.replicas[1], clock.Now()+1, 8, client.Operation{})
	f.listOverwrittenCommits()[0].isLost = true
	require.Len(t, f.listOverwrittenCommits(), 1)
	f.recovery.endRollback()
	require.Empty(t, f.listOverwrittenCommits())
}

func TestStoredBindingNamesAMachineWithoutAnyFlow(t *testing.T) {
	f := newFixture(t)
	f.sender.hostID = 1
	hosts := []client.HostStatus{{Host: client.Host{TunnelAddress: f.receiver.GetTunnelAddress().String()}, Connected: true}}
	own := flowtable.Binding{HostID: 1, TunnelAddress: f.sender.GetTunnelAddress()}
	otherID := flowtable.Binding{HostID: 2, TunnelAddress: own.TunnelAddress}
	otherAddress := flowtable.Binding{HostID: 1, TunnelAddress: f.receiver.GetTunnelAddress()}
	for _, test := range []struct {
		port            flowtable.Port
		isExpectedNamed bool
	}{
		{flowtable.Port{Bindings: []flowtable.Binding{own}}, true},
		{flowtable.Port{PreviousBinding: own}, true},
		{flowtable.Port{PreviousBinding: otherID, EarlierBindings: []flowtable.Binding{own}}, true},
		{flowtable.Port{Bindings: []flowtable.Binding{otherID, otherAddress}}, false},
	} {
		test.port.ID, test.port.Addresses = 2, append(test.port.Addresses, f.sender.IP)
		segment, _ := flowtable.NewEntrySet(1).Apply([]flowtable.Entry{flowtable.Network{ID: 1}.Encode(), test.port.Encode()}, nil)
		storeTable(t, f.receiver, 1, segment)
		require.Equal(t, test.isExpectedNamed, f.isNamedByReachableTable(f.sender, hosts, clock.Now()), "%+v", test.port)
		require.False(t, f.isNamedByReachableTable(f.sender, nil, clock.Now()))
	}
}
