package replica

import (
	"context"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/pki"
)

// CommitInstallation needs a version that no table of the host has yet. Unless a change of address provides
// one, it commits an empty host_update, because an observation takes no version. From level 4 that is a part of the same entry.
func (s targetSource) CommitInstallation(ctx context.Context, host pki.Identity, installationID uint64) (err error) {
	var version uint64
	var isCurrent, hasVersion bool
	var command intent.Command
	s.ReadLocal(func(state *intent.State) {
		recorded, isRecorded := state.GetInstallation(host.ID)
		registered := state.GetHostByID(host.ID)
		isCurrent = registered == nil || isRecorded && recorded.ID == installationID && recorded.Version >= registered.EnrolledVersion
		if version, hasVersion = state.FindAddressChange(host.ID); !isCurrent {
			command = state.NewInstallationCommand(registered, installationID, wallclock.Now())
		}
	})
	if isCurrent { // The caller evaluated by an earlier state.
		return nil
	}
	if !hasVersion {
		if version, err = s.Commit(ctx, command); err != nil || command.Observation != nil {
			return err
		}
	}
	installations := map[uint64]intent.Installation{host.ID: {ID: installationID, Version: version}}
	_, err = s.Commit(ctx, intent.Command{Observation: &intent.Observation{Installations: installations}})
	return err
}

// listUnrecordedInstallations covers the switches that were admitted without CommitInstallation: a host's
// first one, and those admitted by a stale state.
func (m *machineMonitor) listUnrecordedInstallations(switches []reconciler.SwitchAttributes) map[uint64]intent.Installation {
	installations, hosts := map[uint64]intent.Installation{}, m.replica.CaptureHosts()
	for _, reported := range switches {
		recorded, isRecorded := hosts.GetInstallation(reported.HostID)
		isNew := reported.Installation.Version > recorded.Version && (!isRecorded || reported.Installation.ID != recorded.ID)
		if isNew && hosts.FindMachine(reported.Machine) != nil {
			installations[reported.HostID] = reported.Installation
		}
	}
	return installations
}
