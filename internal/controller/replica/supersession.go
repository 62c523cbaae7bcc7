package replica

import (
	"context"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
)

// SupersedeFormerReplicas permanently stops the replicas of the cluster whose backup was restored, under the conditions of
// consensus.Node.SupersedeFormerMembers.
func (r *Replica) SupersedeFormerReplicas(ctx context.Context, isForced bool, preconditions ...func() error) (
	consensus.SupersessionResult, error,
) {
	defer r.machines.restartGracePeriod()
	return r.node.SupersedeFormerMembers(ctx, consensus.SupersessionOptions{
		IsForced: isForced, HasSwitchContact: r.hasFormerSwitchContact, Preconditions: preconditions,
	})
}

// hasFormerSwitchContact reports whether a machine of the backup has dialed this replica, or is connected to any.
func (r *Replica) hasFormerSwitchContact() bool {
	var hosts *intent.HostSet
	var restore intent.Restore
	r.ReadLocal(func(state *intent.State) {
		hosts = state.CaptureHosts()
		restore, _ = state.GetLastRestore()
	})
	for _, host := range hosts.ListByName() {
		earlyMachine, _ := r.earlyMachines.Load(host.ID)
		if isHostFromBackup(restore, host) && (earlyMachine == host.GetMachine() || r.tracker.IsHostConnected(host.ID)) {
			return true
		}
	}
	return r.hasFormerSwitchDialed.Load()
}

// isHostFromBackup is false for a host that has enrolled since the last restore, as in a rehearsal with its own switches.
func isHostFromBackup(restore intent.Restore, host *intent.Host) bool {
	return max(host.CreatedVersion, host.EnrolledVersion) < restore.Version
}
