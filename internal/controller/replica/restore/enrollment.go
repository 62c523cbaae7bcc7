package restore

import (
	"context"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/pki"
)

// PrepareEnrollment commits the machine fault that a machine needs to resume its former id during a restore's hold, if it has not dialed.
// The proof of that id is the machine's former certificate, or else the table of another switch.
func (r *Reporter) PrepareEnrollment(ctx context.Context, request *client.EnrollmentRequest) error {
	former, proofErr := r.credentials.VerifyIdentityProof([]byte(request.SigningRequest))
	var fault intent.MachineFault
	var isRequired, isForgotten bool
	r.replica.ReadLocal(func(state *intent.State) { isRequired = state.IsRestoreHeld() })
	isRequired = isRequired && !slices.ContainsFunc(listMachines(r.replica), func(machine namedMachine) bool {
		return machine.name == request.Name && (machine.isUnregistered || r.tracker.IsHostConnected(machine.HostID))
	})
	if isRequired && proofErr == nil && former.Role == pki.RoleHost && former.Name == request.Name {
		r.replica.ReadLocal(func(state *intent.State) {
			fault, isForgotten = state.BuildForgottenMachineFault(former.ID, former.Name, request.TunnelAddress)
		})
	}
	switch {
	case !isRequired:
		return nil
	case isForgotten:
		return r.replica.CommitMachineFaults(ctx, []intent.MachineFault{fault})
	default:
		return r.CompareRestore(ctx, new(client.RestoreReport))
	}
}
