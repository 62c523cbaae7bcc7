package emulator_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/clustertest"
	"norvale.example/fabric/internal/lab/cluster/emulator"
	"norvale.example/fabric/internal/lab/cluster/partition"
	"norvale.example/fabric/internal/testutil"
)

// A fixture is a replica with two emulated hosts that share a network. Host 0 gets the faults.
type fixture struct {
	*cluster.Cluster
	portCount int
	applied   []history.Applied
}

func newFixture(t *testing.T) *fixture {
	hosts := cluster.NameHosts(2)
	hosts[0].Emulated, hosts[1].Emulated = true, true
	program := filepath.Join(testutil.BuildPrograms(t), "fabric-lab")
	f := &fixture{Cluster: clustertest.Start(t, cluster.Config{ReplicaCount: 1, Hosts: hosts, EmulatorProgram: program})}
	_, err := f.Client.Commit(t.Context(), client.Operation{Type: client.OperationTenantCreate, Tenant: "red"},
		client.Operation{Type: client.OperationNetworkCreate, Tenant: "red", Network: &client.Network{Name: "main", CIDR: "10.0.0.0/24"}})
	require.NoError(t, err)
	f.waitForReport(t, 0, f.createPort(t))
	f.waitForReport(t, 1, f.createPort(t))
	f.waitForReport(t, 0, f.createPort(t))
	return f
}

// createPort returns the version of a new port, on the two hosts in turn.
func (f *fixture) createPort(t *testing.T) uint64 {
	port := &client.Port{Name: fmt.Sprint("port-", f.portCount), Network: "main", Host: f.Switches[f.portCount%2].Name}
	f.portCount++
	version, err := f.Client.Commit(t.Context(), client.Operation{Type: client.OperationPortCreate, Tenant: "red", Port: port})
	require.NoError(t, err)
	return version
}

func (f *fixture) findReport(t *testing.T, host uint32, version uint64) int {
	records, err := f.Emulators[0].TakeRecords()
	require.NoError(t, err)
	f.applied = append(f.applied, records.Applied...)
	return slices.IndexFunc(f.applied, func(report history.Applied) bool { return report.Host == host && report.Version >= version })
}

func (f *fixture) waitForReport(t *testing.T, host uint32, version uint64) history.Applied {
	testutil.WaitUntil(t, "a report", func() bool { return f.findReport(t, host, version) >= 0 })
	return f.applied[f.findReport(t, host, version)]
}

func (f *fixture) setConditions(t *testing.T, conditions emulator.Conditions) {
	require.NoError(t, f.Switches[0].Emulated.UpdateConditions(func(current *emulator.Conditions) {
		conditions.TunnelAddress = current.TunnelAddress
		*current = conditions
	}))
}

func TestFaultDelaysOnlyItsHost(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for name, test := range map[string]struct {
		emulator.Conditions
		// completesRead means that the host still applies one delta.
		completesRead bool
	}{
		"stopped":     {},
		"paused":      {Conditions: emulator.Conditions{IsRunning: true, IsPaused: true}},
		"slow disk":   {Conditions: emulator.Conditions{IsRunning: true, SyncDelay: time.Hour}},
		"partitioned": {Conditions: emulator.Conditions{IsRunning: true, Partition: partition.Both}},
		"inbound":     {Conditions: emulator.Conditions{IsRunning: true, Partition: partition.Inbound}},
		"outbound":    {emulator.Conditions{IsRunning: true, Partition: partition.Outbound}, true},
		"not reading": {emulator.Conditions{IsRunning: true, IsNotReading: true}, true},
	} {
		f.setConditions(t, test.Conditions)
		if test.completesRead {
			f.waitForReport(t, 1, f.createPort(t))
			time.Sleep(50 * time.Millisecond) // The replica may otherwise merge the two versions into one delta.
		}
		version := f.createPort(t)
		f.waitForReport(t, 1, version)
		time.Sleep(50 * time.Millisecond)
		endTime := clock.Now()
		f.setConditions(t, emulator.Conditions{IsRunning: true})
		report := f.waitForReport(t, 0, version)
		require.Greater(t, report.At, endTime-time.Millisecond, name)
		require.Less(t, report.At, clock.Now()+time.Millisecond, name)
		require.False(t, report.IsVolatile, name)
		require.NoError(t, f.WaitForVersion(t.Context(), f.Switches, version))
	}
}

func TestResyncHasTheDifferenceFromTheStoredTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	restartHost := func(erasesStore bool) history.Resync {
		f.setConditions(t, emulator.Conditions{})
		_, err := f.Emulators[0].TakeResyncs()
		require.NoError(t, err)
		f.createPort(t)
		f.setConditions(t, emulator.Conditions{IsRunning: true, ErasesStore: erasesStore})
		require.NoError(t, f.Emulators[0].WaitForResync(t.Context(), 0))
		resyncs, err := f.Emulators[0].TakeResyncs()
		require.NoError(t, err)
		resync := resyncs[slices.IndexFunc(resyncs, func(resync history.Resync) bool { return resync.Host == 0 })]
		require.Greater(t, resync.ByteCount, resync.DifferenceSize)
		return resync
	}
	portSize := restartHost(false).DifferenceSize
	require.Positive(t, portSize)
	require.Greater(t, restartHost(true).DifferenceSize, uint64(f.portCount)*portSize)

	f.setConditions(t, emulator.Conditions{IsRunning: true, IsDiskFull: true})
	require.True(t, f.waitForReport(t, 0, f.createPort(t)).IsVolatile)
	require.Greater(t, restartHost(false).DifferenceSize, uint64(f.portCount)*portSize, "a failed write empties the store")
}
