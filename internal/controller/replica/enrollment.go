package replica

import (
	"context"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/pki"
)

// PrepareEnrollment commits the verdict that a machine needs to resume its former id during a restore's hold, if it has not dialed.
// The evidence is the machine's former certificate, or else the table of another switch.
func (r *Replica) PrepareEnrollment(ctx context.Context, request *client.EnrollmentRequest) error {
	former, proofErr := r.config.Credentials.VerifyIdentityProof([]byte(request.SigningRequest))
	var verdict intent.Verdict
	var isRequired, isForgotten bool
	r.ReadLocal(func(state *intent.State) {
		isRequired = state.IsRestoreHeld() && state.HasLevel(intent.Level3) &&
			!slices.ContainsFunc(listMachines(state), func(machine namedMachine) bool {
				return machine.name == request.Name && (machine.isUnregistered || r.isConnected(machine.HostID))
			})
		if isRequired && proofErr == nil && former.Role == pki.RoleHost && former.Name == request.Name {
			verdict, isForgotten = state.BuildForgottenVerdict(former.ID, former.Name, request.TunnelAddress)
		}
	})
	switch {
	case !isRequired:
		return nil
	case isForgotten:
		return r.machines.commitVerdicts(ctx, []intent.Verdict{verdict})
	default:
		return r.CompareRestore(ctx, new(client.RestoreReport))
	}
}

// HasEnrolledAtMostOnce reports whether at most one machine can have a table of the named host. A restore may have lost an enrollment.
func (r *Replica) HasEnrolledAtMostOnce(hostName string) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	host := r.state.FindHost(hostName)
	restore, _ := r.state.GetLastRestore()
	return host == nil || host.EnrolledVersion == 0 && min(host.ID, host.CreatedVersion) > restore.Version
}

// GetMinTableVersion returns the lowest version by which the machine that has just enrolled as host may forward. Another machine may
// have acknowledged that version for the host. hadEnrolledAtMostOnce is the result of HasEnrolledAtMostOnce before the enrollment.
func (r *Replica) GetMinTableVersion(ctx context.Context, host *intent.Host, hadEnrolledAtMostOnce bool) uint64 {
	if hadEnrolledAtMostOnce {
		return 0
	}
	var installation intent.Installation
	var isRecorded, isHeld bool
	r.ReadLocal(func(state *intent.State) {
		installation, isRecorded = state.GetInstallation(host.ID)
		isHeld = state.IsRestoreHeld()
	})
	if isHeld { // Every version awaits the host, so an installation that the backup lacks needs no bound.
		return installation.Version
	}
	if version := r.confirmVersions(ctx, []uint64{host.ID}).getVersion(host.ID); version != nil {
		return *version
	}
	if isRecorded {
		return installation.Version
	}
	return host.EnrolledVersion // It exceeds every acknowledgment that the replicas have forgotten.
}
