package intent

import (
	"bytes"
	"maps"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
)

// A machineFixture is a state with the host "host" at 192.0.2.1.
type machineFixture struct {
	*State
	t       *testing.T
	machine Machine
}

func newMachineFixture(t *testing.T, level int) *machineFixture {
	f := &machineFixture{State: NewStateAtLevel(level), t: t}
	require.NoError(t, f.execute(apitypes.Operation{Type: apitypes.OperationHostEnroll, Name: "host", TunnelAddress: "192.0.2.1"}))
	f.machine = f.FindHost("host").GetMachine()
	return f
}

func (f *machineFixture) execute(operations ...apitypes.Operation) error {
	_, err := f.Apply(&Command{Actor: SystemActor, Operations: operations})
	return err
}

func (f *machineFixture) decommission(name, address string) error {
	return f.execute(apitypes.Operation{Type: apitypes.OperationHostFence, Name: name},
		apitypes.Operation{Type: apitypes.OperationHostDecommission, Name: name, TunnelAddress: address})
}

// observe passes the observation through the log's encoding.
func (f *machineFixture) observe(observation Observation) {
	encoded, err := (&Command{Observation: &observation}).Encode(f.FeatureLevel())
	require.NoError(f.t, err)
	command, err := DecodeCommand(encoded)
	require.NoError(f.t, err)
	version := f.Version()
	_, err = f.Apply(command)
	require.NoError(f.t, err)
	require.Equal(f.t, version, f.Version())
}

func (f *machineFixture) addMachineFault(machine Machine, reason string) MachineFault {
	fault := MachineFault{Machine: machine, HostName: "host", Reason: reason, Version: f.Version(), InstalledVersion: f.Version()}
	f.observe(Observation{MachineFaults: []MachineFault{fault}})
	return fault
}

func (f *machineFixture) getMachineAtPort(port uint16) Machine {
	return Machine{HostID: f.machine.HostID, TunnelAddress: netip.AddrPortFrom(f.machine.TunnelAddress.Addr(), port)}
}

func TestNewTunnelAddressNeedsADeclaration(t *testing.T) {
	for _, operationType := range []string{apitypes.OperationHostEnroll, apitypes.OperationHostUpdate} {
		change := apitypes.Operation{Type: operationType, Name: "host", TunnelAddress: "192.0.2.1:7000"}
		require.NoError(t, newMachineFixture(t, Level1).execute(change))
		f := newMachineFixture(t, Level2)
		require.ErrorContains(t, f.execute(change), "former_machine_stopped")
		require.NoError(t, f.execute(apitypes.Operation{Type: operationType, Name: "host", TunnelAddress: "192.0.2.1:6081"}))
		require.Empty(t, f.metadata.Machines.tombstones)
	}
}

func TestOnlyAnUnregisteredMachineWithAnOlderTableIsRetired(t *testing.T) {
	f := newMachineFixture(t, Level2)
	move := func(address string) error {
		return f.execute(apitypes.Operation{
			Type: apitypes.OperationHostUpdate, Name: "host", TunnelAddress: address, FormerMachineStopped: true,
		})
	}
	require.ErrorContains(t, move(""), "requires")
	require.NoError(t, move("192.0.2.2"))
	require.True(t, f.IsRetired(f.machine, f.Version()-1))
	require.False(t, f.IsRetired(f.machine, f.Version()), "a later version may have registered the machine again")
	require.False(t, f.IsRetired(f.getMachineAtPort(7000), 1))
	require.NoError(t, move("192.0.2.1"))
	require.False(t, f.IsRetired(f.machine, 1))
}

func TestRejectedTransactionLeavesTombstonesAndMachineFaults(t *testing.T) {
	f := newMachineFixture(t, Level2)
	fault := f.addMachineFault(f.machine, ReasonDuplicate)
	move := apitypes.Operation{Type: apitypes.OperationHostUpdate, Name: "host", TunnelAddress: "192.0.2.2", FormerMachineStopped: true}
	require.Error(t, f.execute(move, apitypes.Operation{Type: apitypes.OperationHostFence, Name: "absent"}))
	require.Empty(t, f.metadata.Machines.tombstones)
	require.Equal(t, []MachineFault{fault}, f.ListMachineFaults())
}

func TestEnrollmentEndsADuplicateAndOnlyARestoreEndsADivergence(t *testing.T) {
	f := newMachineFixture(t, Level2)
	duplicate, diverged := f.addMachineFault(f.machine, ReasonDuplicate), f.addMachineFault(f.machine, ReasonDiverged)
	require.NoError(t, f.execute(apitypes.Operation{Type: apitypes.OperationHostUpdate, Name: "host", Rack: "rack"}))
	require.Equal(t, []MachineFault{duplicate, diverged}, f.ListMachineFaults())
	require.NoError(t, f.execute(apitypes.Operation{Type: apitypes.OperationHostEnroll, Name: "host"}))
	f.observe(Observation{MachineFaults: []MachineFault{duplicate, diverged}}) // A delayed proposal.
	require.Equal(t, []MachineFault{diverged}, f.ListMachineFaults())
	f.AdvanceForRestore(time.Unix(1, 0))
	require.Empty(t, f.ListMachineFaults())
}

func TestTunnelAddressSelectsAmongMachinesWithOneName(t *testing.T) {
	f := newMachineFixture(t, Level2)
	forgotten := f.getMachineAtPort(7000)
	fault := f.addMachineFault(forgotten, ReasonUnregistered)
	require.ErrorContains(t, f.decommission("host", "192.0.2.9"), "no machine")
	require.ErrorContains(t, f.decommission("host", "text"), "tunnel_address")
	require.NoError(t, f.decommission("host", "192.0.2.1:7000"))
	f.observe(Observation{MachineFaults: []MachineFault{fault}}) // A delayed proposal.
	require.Empty(t, f.ListMachineFaults())
	require.True(t, f.IsRegistered(f.machine))
	require.True(t, f.IsRetired(forgotten, fault.InstalledVersion))
}

func TestDecommissioningCoversATableAheadOfTheCluster(t *testing.T) {
	f := newMachineFixture(t, Level2)
	fault := MachineFault{Machine: f.getMachineAtPort(7000), HostName: "host", Reason: ReasonUnregistered, InstalledVersion: 100}
	f.observe(Observation{MachineFaults: []MachineFault{fault}})
	require.NoError(t, f.decommission("host", "192.0.2.1:7000"))
	require.False(t, f.AcceptsMachineFault(fault))
	require.True(t, f.IsRetired(fault.Machine, 100))
	require.False(t, f.IsRetired(fault.Machine, 101))
}

func TestOneCertificateAddsFewMachineFaultsAndNoneOnceRevoked(t *testing.T) {
	f := newMachineFixture(t, Level2)
	addMachineFaults := func() {
		for port := range uint16(20) {
			f.addMachineFault(f.getMachineAtPort(7000+port), ReasonUnregistered)
		}
	}
	addMachineFaults()
	require.Len(t, f.ListMachineFaults(), maxUnregisteredAddressCount)
	require.NoError(t, f.decommission("host", ""))
	require.Len(t, f.ListMachineFaults(), maxUnregisteredAddressCount, "only the registered machine was declared stopped")
	require.NoError(t, f.decommission("host", ""))
	addMachineFaults()
	require.Empty(t, f.ListMachineFaults())
}

func TestSnapshotKeepsTheMachineState(t *testing.T) {
	f := newMachineFixture(t, Level2)
	f.addMachineFault(f.getMachineAtPort(7000), ReasonUnregistered)
	require.NoError(t, f.decommission("host", "192.0.2.1:7000"))
	diverged := MachineFault{Machine: f.machine, HostName: "host", Reason: ReasonDiverged, Version: 2, InstalledVersion: 3, CommitProofChecksum: 4}
	f.observe(Observation{MachineFaults: []MachineFault{diverged}, Takeovers: map[uint64]uint64{f.machine.HostID: 1<<64 - 1, 99: 1}})
	var buffer bytes.Buffer
	require.NoError(t, f.Snapshot().Encode(&buffer))
	decoded, err := DecodeSnapshot(&buffer)
	require.NoError(t, err)
	require.Equal(t, []MachineFault{diverged}, decoded.ListMachineFaults())
	require.True(t, decoded.IsRetired(f.getMachineAtPort(7000), 1))
	require.Equal(t, map[uint64]uint64{f.machine.HostID: 1<<64 - 1}, maps.Collect(decoded.metadata.Machines.takeovers.iterateValues))
}

func TestMachineThatIsDeclaredStoppedIsNoLongerUnregistered(t *testing.T) {
	for level, expectedMachineFaultCount := range map[int]int{Level2: 1, Level3: 0} {
		f := newMachineFixture(t, level)
		f.addMachineFault(f.getMachineAtPort(7000), ReasonUnregistered)
		for _, address := range []string{"192.0.2.1:7000", "192.0.2.3"} {
			require.NoError(t, f.execute(apitypes.Operation{Type: apitypes.OperationHostUpdate, Name: "host", TunnelAddress: address, FormerMachineStopped: true}))
		}
		require.Len(t, f.ListMachineFaults(), expectedMachineFaultCount)
	}
}

func (f *machineFixture) addUnregisteredMachine(name string) {
	machine := Machine{HostID: 99, TunnelAddress: netip.MustParseAddrPort("192.0.2.9:6081")}
	f.observe(Observation{MachineFaults: []MachineFault{{Machine: machine, HostName: name, Reason: ReasonUnregistered}}})
}

func TestFencedUnregisteredMachineEnrollsFenced(t *testing.T) {
	const fence, unfence = apitypes.OperationHostFence, apitypes.OperationHostUnfence
	for _, test := range []struct {
		level          int
		operationTypes []string
		name, address  string
		expectedFenced bool
	}{
		{Level2, []string{fence}, "late", "192.0.2.9", false},
		{Level3, []string{fence}, "late", "192.0.2.9", true},
		{Level3, []string{fence}, "late", "192.0.2.8", true},
		{Level3, []string{fence}, "other", "192.0.2.9", true},
		{Level3, []string{fence}, "other", "192.0.2.8", false},
		{Level3, []string{fence, fence, unfence}, "late", "192.0.2.9", false},
	} {
		f := newMachineFixture(t, test.level)
		f.addUnregisteredMachine("unknown-99")
		for _, operationType := range test.operationTypes {
			require.NoError(t, f.execute(apitypes.Operation{Type: operationType, Name: "unknown-99"}))
		}
		require.Error(t, f.execute(apitypes.Operation{Type: unfence, Name: "unknown-99"}, apitypes.Operation{Type: fence, Name: "absent"}))
		f.addUnregisteredMachine("late")
		var buffer bytes.Buffer
		require.NoError(t, f.Snapshot().Encode(&buffer))
		var err error
		f.State, err = DecodeSnapshot(&buffer)
		require.NoError(t, err)
		require.NoError(t, f.execute(apitypes.Operation{Type: apitypes.OperationHostEnroll, Name: test.name, TunnelAddress: test.address}))
		require.Equal(t, test.expectedFenced, f.FindHost(test.name).Fenced, "%+v", test)
	}
}

func TestDecommissioningAnUnregisteredMachineDeletesItsJoinTokens(t *testing.T) {
	for level, expectedTokenCount := range map[int]int{Level2: 2, Level3: 1} {
		f := newMachineFixture(t, level)
		for _, name := range []string{"host", "late"} {
			token := apitypes.Token{Name: name, Role: apitypes.RoleJoin, Host: name, SecretHash: apitypes.HashTokenSecret(name)}
			token.ExpiresAt = time.Unix(1_800_000_000, 0)
			require.NoError(t, f.execute(apitypes.Operation{Type: apitypes.OperationTokenCreate, Token: &token}))
		}
		f.addUnregisteredMachine("late")
		f.addMachineFault(f.getMachineAtPort(7000), ReasonUnregistered)
		require.NoError(t, f.decommission("host", "192.0.2.1:7000"))
		require.Equal(t, 2, f.shared.tokens.Len(), "the registered host keeps its token")
		require.NoError(t, f.decommission("late", ""))
		require.Equal(t, expectedTokenCount, f.shared.tokens.Len())
	}
}

func TestLatestInstallationSurvivesDelayedObservationsAndSnapshots(t *testing.T) {
	latest := Installation{ID: 1<<64 - 1, Version: 5}
	for level, expected := range map[int]Installation{Level2: {}, Level3: latest} {
		f := newMachineFixture(t, level)
		for _, installation := range []Installation{{ID: 1, Version: 4}, latest, {ID: 1, Version: 5}} {
			f.observe(Observation{Installations: map[uint64]Installation{f.machine.HostID: installation, 99: installation}})
		}
		var buffer bytes.Buffer
		require.NoError(t, f.Snapshot().Encode(&buffer))
		decoded, err := DecodeSnapshot(&buffer)
		require.NoError(t, err)
		actual, _ := decoded.GetInstallation(f.machine.HostID)
		require.Equal(t, expected, actual)
		require.NotContains(t, maps.Collect(decoded.metadata.Machines.installations.iterateValues), uint64(99))
	}
}

func TestOperationOnAnUnregisteredMachineChecksItsPreconditions(t *testing.T) {
	for _, operationType := range []string{apitypes.OperationHostFence, apitypes.OperationHostUnfence, apitypes.OperationHostDecommission} {
		t.Run(operationType, func(t *testing.T) {
			f := newMachineFixture(t, Level3)
			fault := MachineFault{
				Machine:  Machine{HostID: 99, TunnelAddress: netip.MustParseAddrPort("192.0.2.9:6081")},
				HostName: "late", Reason: ReasonUnregistered, Version: f.Version(),
			}
			f.observe(Observation{MachineFaults: []MachineFault{fault}})
			executeOperation := func(id, version uint64) error {
				return f.execute(apitypes.Operation{Type: operationType, Name: "late", ExpectedID: &id, ExpectedVersion: &version})
			}
			require.ErrorContains(t, executeOperation(fault.HostID+1, fault.Version), "but expected_id is")
			require.ErrorContains(t, executeOperation(fault.HostID, fault.Version+1), "but expected_version is")
			require.NoError(t, executeOperation(fault.HostID, fault.Version))
		})
	}
}
