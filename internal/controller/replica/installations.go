package replica

import (
	"context"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/pki"
)

// CommitInstallation needs a version that no table of the host has yet. Unless a change of address provides
// one, it commits an empty host_update, because an observation takes no version.
func (s targetSource) CommitInstallation(ctx context.Context, host pki.Identity, installationID uint64) (err error) {
	var version uint64
	var isCurrent, hasVersion bool
	s.ReadLocal(func(state *intent.State) {
		recorded, isRecorded := state.GetInstallation(host.ID)
		registered := state.GetHostByID(host.ID)
		isCurrent = registered == nil || isRecorded && recorded.ID == installationID && recorded.Version >= registered.EnrolledVersion
		version, hasVersion = state.FindAddressChange(host.ID)
	})
	if isCurrent { // The caller evaluated by an earlier state.
		return nil
	}
	if !hasVersion {
		operations := []client.Operation{{Type: client.OperationHostUpdate, Name: host.Name, ExpectedID: &host.ID}}
		if version, err = s.Commit(ctx, intent.Command{Actor: intent.SystemActor, Time: wallclock.Now(), Operations: operations}); err != nil {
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
