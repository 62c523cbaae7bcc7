package replica

import (
	"context"
	"errors"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/pki"
)

// CommitInstallation takes its version from an empty host_update in the same log entry, so every state with that version has the
// record. The precondition keeps a delayed proposal from replacing a later record. A change of address provides the version itself.
func (s targetSource) CommitInstallation(ctx context.Context, host pki.Identity, installationID uint64) error {
	for {
		var registered *intent.Host
		var version uint64
		var isCurrent, hasVersion bool
		s.ReadLocal(func(state *intent.State) {
			recorded, isRecorded := state.GetInstallation(host.ID)
			registered = state.GetHostByID(host.ID)
			isCurrent = registered == nil || isRecorded && recorded.ID == installationID && recorded.Version >= registered.EnrolledVersion
			version, hasVersion = state.FindAddressChange(host.ID)
		})
		if isCurrent { // The caller judged by an earlier state.
			return nil
		}
		if hasVersion {
			installations := map[uint64]intent.Installation{host.ID: {ID: installationID, Version: version}}
			_, err := s.Commit(ctx, intent.Command{Observation: &intent.Observation{Installations: installations}})
			return err
		}
		update := client.Operation{Type: client.OperationHostUpdate, Name: host.Name, ExpectedID: &host.ID, ExpectedVersion: new(registered.Version)}
		_, err := s.Commit(ctx, intent.Command{
			Actor: intent.SystemActor, Time: wallclock.Now(), Operations: []client.Operation{update}, InstallationID: &installationID,
		})
		if rejection, isRejected := errors.AsType[*intent.Error](err); !isRejected || rejection.Code != intent.CodePreconditionFailed {
			return err
		}
	}
}

// listUnrecordedInstallations covers the switches that were admitted without CommitInstallation: a host's
// first one, and those admitted below Level3 or by a stale state.
func (m *machineMonitor) listUnrecordedInstallations(switches []reconciler.SwitchAttributes) map[uint64]intent.Installation {
	installations := map[uint64]intent.Installation{}
	m.replica.ReadLocal(func(state *intent.State) {
		for _, reported := range switches {
			recorded, isRecorded := state.GetInstallation(reported.HostID)
			isNew := reported.Installation.Version > recorded.Version && (!isRecorded || reported.Installation.ID != recorded.ID)
			if isNew && state.HasLevel(intent.Level3) && state.IsRegistered(reported.Machine) {
				installations[reported.HostID] = reported.Installation
			}
		}
	})
	return installations
}
