package intent

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/hashchain"
	"norvale.example/fabric/internal/controller/intent/machinepb"
)

func (m *machineState) toMessage() *machinepb.MachineState {
	message := &machinepb.MachineState{AffectedHostIds: m.affectedHostIDs, DivergedWitnessChecksums: m.divergedCommitProofChecksums}
	for _, chain := range m.backupChains {
		message.BackupChains = append(message.BackupChains, &machinepb.BackupChain{Version: chain.Version(), Hashes: chain.Encode()})
	}
	for _, t := range m.tombstones {
		message.Tombstones = append(message.Tombstones, &machinepb.Tombstone{Machine: encodeMachine(t.Machine), Version: t.version})
	}
	for _, v := range m.faults {
		message.Verdicts = append(message.Verdicts, &machinepb.Verdict{
			Machine: encodeMachine(v.Machine), HostName: v.HostName, Reason: v.Reason,
			Version: v.Version, InstalledVersion: v.InstalledVersion, WitnessChecksum: v.CommitProofChecksum,
		})
	}
	for _, machine := range m.fencedMachines {
		message.FencedMachines = append(message.FencedMachines, encodeMachine(machine))
	}
	for hostID, processID := range m.takeovers.iterateValues {
		message.Takeovers = append(message.Takeovers, &machinepb.Takeover{HostId: hostID, ProcessId: processID})
	}
	for hostID, recorded := range m.installations.iterateValues {
		message.Installations = append(message.Installations, &machinepb.Installation{HostId: hostID, Id: recorded.ID, Version: recorded.Version})
	}
	return message
}

// isUnchangedIn reports whether later, which descends from m, has the same maps and equal other fields.
func (m *machineState) isUnchangedIn(later *machineState) bool {
	// Equal pointers and arrays take constant time.
	return m.takeovers == later.takeovers && m.installations == later.installations && reflect.DeepEqual(m, later)
}

// newMachineState is the inverse of toMessage. message may be nil.
func newMachineState(message *machinepb.MachineState) (m machineState, _ error) {
	m.affectedHostIDs = collection.SortUnique(slices.Clone(message.GetAffectedHostIds()))
	m.divergedCommitProofChecksums = slices.Clone(message.GetDivergedWitnessChecksums())
	for _, stored := range message.GetBackupChains() {
		chain, err := hashchain.Decode(stored.Version, stored.Hashes)
		if err != nil {
			return machineState{}, err
		}
		m.backupChains = append(m.backupChains, chain)
	}
	for _, t := range message.GetTombstones() {
		machine, err := decodeMachine(t.Machine)
		if err != nil {
			return machineState{}, err
		}
		m.addTombstone(machine, t.Version)
	}
	for _, v := range message.GetVerdicts() {
		machine, err := decodeMachine(v.Machine)
		if err != nil {
			return machineState{}, err
		}
		m.faults = append(m.faults, MachineFault{
			Machine: machine, HostName: v.HostName, Reason: v.Reason,
			Version: v.Version, InstalledVersion: v.InstalledVersion, CommitProofChecksum: v.WitnessChecksum,
		})
	}
	for _, fenced := range message.GetFencedMachines() {
		machine, err := decodeMachine(fenced)
		if err != nil {
			return machineState{}, err
		}
		m.fencedMachines = append(m.fencedMachines, machine)
	}
	for _, takeover := range message.GetTakeovers() {
		m.takeovers.loadValue(takeover.HostId, takeover.ProcessId)
	}
	for _, recorded := range message.GetInstallations() {
		m.installations.loadValue(recorded.HostId, Installation{ID: recorded.Id, Version: recorded.Version})
	}
	return m, nil
}

func encodeMachine(machine Machine) *machinepb.Machine {
	return &machinepb.Machine{HostId: machine.HostID, TunnelAddress: machine.TunnelAddress.String()}
}

func decodeMachine(message *machinepb.Machine) (Machine, error) {
	address, err := netip.ParseAddrPort(message.GetTunnelAddress())
	if err != nil {
		return Machine{}, fmt.Errorf("decode the machine of host_id=%d: %w", message.GetHostId(), err)
	}
	return Machine{HostID: message.GetHostId(), TunnelAddress: address}, nil
}
