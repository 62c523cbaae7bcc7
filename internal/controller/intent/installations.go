package intent

import (
	"maps"
	"slices"
	"time"

	"norvale.example/fabric/client/apitypes"
)

// An Installation is the credentials directory whose switch acknowledges for a host.
type Installation struct {
	ID uint64 `json:"id"`
	// Version is a lower bound for the table that this installation receives. The tables of its predecessors are older.
	Version uint64 `json:"version"`
}

// recordInstallations keeps the installation with the highest version of each existing host.
func (m *machineState) recordInstallations(s *State, observed map[uint64]Installation) {
	observed = maps.Clone(observed)
	maps.DeleteFunc(observed, func(hostID uint64, installation Installation) bool {
		recorded, _ := m.installations.getValue(hostID)
		return installation.Version <= recorded.Version
	})
	m.installations.setValues(s, observed)
}

// NewInstallationCommand returns the command that takes a version with an empty host_update. From Level4 it also records
// installationID with that version.
func (s *State) NewInstallationCommand(host *Host, installationID uint64, now time.Time) Command {
	operation := apitypes.Operation{Type: apitypes.OperationHostUpdate, Name: host.Name, ExpectedID: new(host.ID)}
	command := Command{Actor: SystemActor, Time: now, Operations: []apitypes.Operation{operation}}
	if s.HasLevel(Level4) {
		command.Observation = &Observation{Installations: map[uint64]Installation{host.ID: {ID: installationID}}}
	}
	return command
}

func (s *State) applyInstallationCommand(command *Command) (Result, error) {
	result, rejection := s.applyTransaction(command)
	if rejection != nil {
		return Result{}, rejection
	}
	installations := map[uint64]Installation{}
	for hostID, installation := range command.Observation.Installations {
		installations[hostID] = Installation{ID: installation.ID, Version: result.Version}
	}
	s.metadata.Machines.applyObservation(s, &Observation{Installations: installations})
	return result, nil
}

// GetInstallation returns the host's latest installation. None is recorded below Level3.
func (s *State) GetInstallation(hostID uint64) (installation Installation, isRecorded bool) {
	return s.metadata.Machines.installations.getValue(hostID)
}

// FindAddressChange returns the version of the host's last change of address, unless an enrollment or an installation has followed it.
func (s *State) FindAddressChange(hostID uint64) (version uint64, isFound bool) {
	host, machines := s.GetHostByID(hostID), &s.metadata.Machines
	if installation, _ := s.GetInstallation(hostID); host == nil || installation.Version >= host.EnrolledVersion {
		return 0, false
	}
	isChange := func(t tombstone) bool { return t.HostID == hostID && t.version == host.EnrolledVersion }
	return host.EnrolledVersion, slices.ContainsFunc(machines.tombstones, isChange)
}

// HasEnrolledAtMostOnce reports whether at most one machine can have a table of host. Level1 records no enrollment, and a
// restore may have lost one.
func (s *State) HasEnrolledAtMostOnce(host *Host) bool {
	restore, _ := s.GetLastRestore()
	isRecorded := s.HasLevel(Level2) && host.CreatedVersion > s.metadata.LastLevel1Version && min(host.ID, host.CreatedVersion) > restore.Version
	return isRecorded && host.EnrolledVersion == 0
}

// GetEnrollmentBound returns a version that no repeated enrollment or change of address of host exceeds, or 0 if it had none.
// At Level1 those change only host.Version.
func (s *State) GetEnrollmentBound(host *Host) uint64 {
	if version := min(host.Version, s.getLastLevel1Version()); version > host.CreatedVersion {
		return max(version, host.EnrolledVersion)
	}
	return host.EnrolledVersion
}
