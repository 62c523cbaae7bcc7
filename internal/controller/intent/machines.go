package intent

import (
	"slices"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

const (
	// maxTombstoneCount bounds the tombstones. The oldest is evicted first.
	maxTombstoneCount = 1 << 16
	// maxUnregisteredAddressCount bounds the unregistered machines that one certificate can add.
	maxUnregisteredAddressCount = 4
)

// The values of MachineFault.Reason. The API reports them as the reason why a version is pending.
const (
	// ReasonDiverged means that the switch has applied a version that the cluster has lost.
	ReasonDiverged = "diverged"
	// ReasonDuplicate means that two processes ran concurrently with the host's credentials and address.
	ReasonDuplicate = "duplicate"
	// ReasonUnregistered means that the machine has a table of this cluster, but no registration.
	ReasonUnregistered = "unregistered"
)

// A tombstone records that an operator declared a machine stopped while its table preceded version.
type tombstone struct {
	Machine
	version uint64
}

// A MachineFault states that acknowledgments do not prove by which table a machine forwards.
type MachineFault struct {
	Machine
	HostName string `json:"host_name"`
	Reason   string `json:"reason"`
	// Version is that of the state against which a replica judged the machine.
	Version uint64 `json:"version"`
	// InstalledVersion is that of the machine's table. It is 0 for ReasonDuplicate.
	InstalledVersion uint64 `json:"installed_version,omitzero"`
	// CommitProofChecksum identifies the table of a diverged switch.
	CommitProofChecksum uint64 `json:"witness_checksum,omitzero"`
}

// An Observation is a command that commits what a replica learned from switches. It takes no version.
type Observation struct {
	MachineFaults []MachineFault `json:"verdicts,omitempty"`
	// Synchronized lists registered machines whose switch has acknowledged a table. A process binds its tunnel
	// address exclusively, so no unregistered switch runs at their addresses.
	Synchronized []Machine `json:"synchronized,omitempty"`
	// Takeovers maps a host id to the id of a switch process whose predecessor never closed its stream.
	Takeovers map[uint64]uint64 `json:"takeovers,omitempty"`
	// AffectedHostIDs lists hosts on which releasing the held restore would disconnect a port. It needs Level3.
	AffectedHostIDs []uint64 `json:"affected_host_ids,omitempty"`
	// Installations maps a host id to the installation that acknowledges for it. It needs Level3.
	Installations map[uint64]Installation `json:"installations,omitempty"`

	// The remaining fields need Level4.

	// GatewayVersion is enforced within the scope of State.GetQuarantineScope.
	GatewayVersion uint64 `json:"gateway_version,omitzero"`
	// ConfirmedAddresses have, in the table of a gateway, the allocation that the held restore has. Unless nil, they replace the earlier ones.
	ConfirmedAddresses []AddressRange `json:"confirmed_addresses,omitzero"`
	// UpgradedHostIDs lists hosts that were seen with a switch of Level4, or are decommissioned.
	UpgradedHostIDs []uint64                 `json:"upgraded_host_ids,omitempty"`
	Authority       *AuthorityAcknowledgment `json:"authority,omitzero"`
}

// machineState is the replicated state about machines. A copy is unaffected by later writes to the original.
type machineState struct {
	tombstones []tombstone    // In version order. Elements are never overwritten.
	faults     []MachineFault // Copied on write.
	takeovers  hostMap[uint64]
	// affectedHostIDs is the sorted union of Observation.AffectedHostIDs since the last restore. It is copied on write.
	affectedHostIDs []uint64
	// fencedMachines were fenced while unregistered. Only those that still have a machine fault count. It is copied on write.
	fencedMachines []Machine
	installations  hostMap[Installation]
	// The next two describe the backups of the restores since the last release. They need Level3, and are copied on write.
	backupChains                 []HashChain
	divergedCommitProofChecksums []uint64
}

// setFences fences or unfences the machines of faults, and forgets the machines that no longer have a machine fault.
func (m *machineState) setFences(faults []MachineFault, isFenced bool) {
	var fenced []Machine
	for _, fault := range m.faults {
		if isSelected := slices.Contains(faults, fault); isSelected && isFenced || !isSelected && m.isFenced(fault) {
			fenced = append(fenced, fault.Machine)
		}
	}
	m.fencedMachines = fenced
}

func (m *machineState) isFenced(fault MachineFault) bool {
	return fault.Reason == ReasonUnregistered && slices.Contains(m.fencedMachines, fault.Machine)
}

// inheritsFence reports whether a new host has the name or the tunnel address of a fenced unregistered machine.
func (m *machineState) inheritsFence(host *Host) bool {
	return slices.ContainsFunc(m.faults, func(v MachineFault) bool {
		return (v.HostName == host.Name || v.TunnelAddress == host.TunnelAddress) && m.isFenced(v)
	})
}

// addTombstone also covers the table in the machine's faults, whose lost version can exceed version.
func (m *machineState) addTombstone(machine Machine, version uint64) {
	for _, fault := range m.faults {
		if fault.Machine == machine {
			version = max(version, fault.InstalledVersion+1)
		}
	}
	m.tombstones = append(m.tombstones, tombstone{machine, version})
	m.tombstones = m.tombstones[max(0, len(m.tombstones)-maxTombstoneCount):]
}

func (m *machineState) deleteMachineFaults(matches func(MachineFault) bool) {
	if slices.ContainsFunc(m.faults, matches) {
		m.faults = slices.DeleteFunc(slices.Clone(m.faults), matches)
	}
}

// applyObservation ignores the parts of observation that transactions have outdated since its proposal.
func (m *machineState) applyObservation(s *State, observation *Observation) {
	for _, fault := range observation.MachineFaults {
		if m.acceptsMachineFault(s, fault) {
			m.deleteMachineFaults(func(known MachineFault) bool { return s.replacesPlaceholder(fault, known) })
			m.faults = append(slices.Clip(m.faults), fault)
		}
	}
	for _, machine := range observation.Synchronized {
		if s.IsRegistered(machine) {
			m.deleteMachineFaults(func(v MachineFault) bool {
				return v.Reason == ReasonUnregistered && v.TunnelAddress == machine.TunnelAddress
			})
		}
	}
	if len(observation.AffectedHostIDs) > 0 && s.HasLevel(Level3) {
		m.affectedHostIDs = collection.SortUnique(slices.Concat(m.affectedHostIDs, observation.AffectedHostIDs))
	}
	if len(observation.Installations) > 0 && s.HasLevel(Level3) {
		m.recordInstallations(s, observation.Installations)
	}
	s.advanceGatewayVersion(observation.GatewayVersion)
	s.confirmAddresses(observation.ConfirmedAddresses)
	s.acknowledgeAuthority(observation.Authority)
	if len(observation.UpgradedHostIDs) > 0 {
		s.verifyHosts(observation.UpgradedHostIDs)
	}
	if len(observation.Takeovers) > 0 {
		m.takeovers.setValues(s, observation.Takeovers)
	}
}

// acceptsMachineFault reports whether fault is new, and still holds in s.
func (m *machineState) acceptsMachineFault(s *State, fault MachineFault) bool {
	addressCount := 0
	for _, known := range m.faults {
		if known.HostID == fault.HostID && known.Reason == fault.Reason && !s.replacesPlaceholder(fault, known) {
			if known.Reason != ReasonUnregistered || known.Machine == fault.Machine {
				return false
			}
			addressCount++
		}
	}
	switch fault.Reason {
	case ReasonDiverged:
		return s.IsRegistered(fault.Machine)
	case ReasonDuplicate:
		return s.IsRegistered(fault.Machine) && s.GetHostByID(fault.HostID).EnrolledVersion <= fault.Version
	case ReasonUnregistered:
		isAccountedFor := s.IsRegistered(fault.Machine) || s.IsRetired(fault.Machine, fault.InstalledVersion)
		return !isAccountedFor && addressCount < maxUnregisteredAddressCount && !m.isRevoked(s, fault.HostID)
	default:
		return false
	}
}

// replacesPlaceholder reports whether fault supplies the name that known lacks.
func (s *State) replacesPlaceholder(fault, known MachineFault) bool {
	return s.HasLevel(Level3) && known.Machine == fault.Machine && known.Reason == fault.Reason &&
		known.HostName == known.FormatPlaceholderName() && fault.HostName != known.HostName
}

// isRevoked reports whether the host was decommissioned, so that its certificate must not make versions pending
// from any address. While a restore is held, another machine with that certificate may not have dialed yet.
func (m *machineState) isRevoked(s *State, hostID uint64) bool {
	return m.hasTombstone(hostID) && s.GetHostByID(hostID) == nil && !s.IsRestoreHeld()
}

func (m *machineState) hasTombstone(hostID uint64) bool {
	return slices.ContainsFunc(m.tombstones, func(t tombstone) bool { return t.HostID == hostID })
}

// hasLostID reports whether a declaration keeps machine from resuming its id during a hold: its own, or any in the backup. A
// later one for another address concerns only a former machine of the host.
func (s *State) hasLostID(machine Machine) bool {
	restore, _ := s.GetLastRestore()
	return slices.ContainsFunc(s.metadata.Machines.tombstones, func(t tombstone) bool {
		return t.Machine == machine || t.HostID == machine.HostID && t.version < restore.Version
	})
}

// IsMachineFenced reports whether an operator has fenced the unregistered machine of fault.
func (s *State) IsMachineFenced(fault MachineFault) bool { return s.metadata.Machines.isFenced(fault) }

// IsRegistered reports whether machine has the current tunnel address of an existing host.
func (s *State) IsRegistered(machine Machine) bool {
	host := s.GetHostByID(machine.HostID)
	return host != nil && host.TunnelAddress == machine.TunnelAddress
}

// IsRetired reports whether machine is unregistered, and was declared stopped after it had received installedVersion.
// Such a machine may be given an empty table. A stale state is sufficient unless installedVersion exceeds its version.
func (s *State) IsRetired(machine Machine, installedVersion uint64) bool {
	matches := func(t tombstone) bool { return t.Machine == machine && installedVersion < t.version }
	return !s.IsRegistered(machine) && slices.ContainsFunc(s.metadata.Machines.tombstones, matches)
}

// IsDecommissioned reports whether machine has the certificate of a decommissioned host, and no version awaits it. No
// machine fault can list it and no later version registers its id, so it may be given an empty table at any address and version.
func (s *State) IsDecommissioned(machine Machine) bool {
	isAwaited := slices.ContainsFunc(s.ListMachineFaults(), func(v MachineFault) bool { return v.Machine == machine })
	return !isAwaited && s.metadata.Machines.isRevoked(s, machine.HostID)
}

// IsForgotten reports whether an unregistered machine may have been registered by a version that s lacks. That
// excludes a host that dials from a wrong address, and a retired machine that has received its empty table.
func (s *State) IsForgotten(machine Machine, installedVersion uint64, hasEntries bool) bool {
	if !s.HasLevel(Level2) || s.metadata.Machines.isRevoked(s, machine.HostID) || !hasEntries && s.IsRetired(machine, 0) {
		return false
	}
	if s.GetHostByID(machine.HostID) == nil {
		return hasEntries || len(s.metadata.Restores) > 0
	}
	return s.checkVersionExists(installedVersion) != nil
}

// BuildForgottenMachineFault returns the machine fault of a machine that holds the certificate of a host that s does not register.
func (s *State) BuildForgottenMachineFault(hostID uint64, hostName, tunnelAddress string) (fault MachineFault, isForgotten bool) {
	address, err := syntax.ParseTunnelAddress(tunnelAddress)
	fault = MachineFault{Machine: Machine{HostID: hostID, TunnelAddress: address}, HostName: hostName, Reason: ReasonUnregistered}
	return fault, err == nil && s.GetHostByID(hostID) == nil && !s.hasLostID(fault.Machine)
}

// AcceptsMachineFault reports whether an Observation would add fault.
func (s *State) AcceptsMachineFault(fault MachineFault) bool {
	return s.metadata.Machines.acceptsMachineFault(s, fault)
}

// ListMachineFaults returns the committed machine faults. The slice is immutable.
func (s *State) ListMachineFaults() []MachineFault { return s.metadata.Machines.faults }

// IsAffectedByRestore reports whether a report of the last restore has listed a disconnected port on the host.
func (s *State) IsAffectedByRestore(hostID uint64) bool {
	_, isAffected := slices.BinarySearch(s.metadata.Machines.affectedHostIDs, hostID)
	return isAffected
}
