package api

import (
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/intent"
)

// growthOperations revoke no traffic.
var growthOperations = []string{
	client.OperationPortCreate, client.OperationPortMove, client.OperationMigrationBegin,
	client.OperationPeeringCreate, client.OperationPeeringRequest, client.OperationPeeringAccept,
}

// describeNetworkWrite names no network for a revocation, which congestion must not delay. It reads records.
func (r *request) describeNetworkWrite(state *intent.State, operations []client.Operation) admission.NetworkWrite {
	if intent.IsRevocation(operations) {
		return admission.NetworkWrite{}
	}
	return admission.NetworkWrite{
		NetworkIDs: state.ListWrittenNetworkIDs(r.actor, operations), OperationCount: len(operations), IsTrusted: !r.isFromTenant(),
		IsGrowth: !slices.ContainsFunc(operations, func(operation client.Operation) bool { return !slices.Contains(growthOperations, operation.Type) }),
	}
}

// waitForCongestion delays one transaction. A batch never waits, because its sender's other tenants would wait behind it.
func (s *server) waitForCongestion(r *request, operations []client.Operation) error {
	var write admission.NetworkWrite
	if s.Replica.HasCongestion() {
		s.Replica.ReadLocal(func(state *intent.State) { write = r.describeNetworkWrite(state, operations) })
	}
	if s.congestion.Wait(r.Context(), write) != nil {
		return newCongestionProblem()
	}
	return nil
}

func newCongestionProblem() *client.Problem {
	return newProblem(codeOverloaded, "%v", admission.ErrCongested)
}
