package intent

import (
	"slices"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/storedpb"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// An AuthorityStep is one step of the CA's rotation. It needs Level4.
type AuthorityStep struct {
	Number uint64 `json:"number"`
	// Keys is opaque, and secret. It is in the log and in snapshots, and in no record or history.
	Keys []byte `json:"keys"`
	// AwaitsHosts means that every existing host must acknowledge the step. One that enrolls later gets its credentials.
	AwaitsHosts bool `json:"awaits_hosts,omitzero"`
}

// An AuthorityAcknowledgment lists hosts that have stored the credentials of a step.
type AuthorityAcknowledgment struct {
	Number  uint64   `json:"number"`
	HostIDs []uint64 `json:"host_ids"`
}

// AuthorityState is zero before the first step. Its slices are immutable.
type AuthorityState struct {
	Number         uint64
	Version        uint64 // That committed the step, or 0 if a restore has set it.
	Keys           []byte
	PendingHostIDs []uint64 // Sorted. It may have decommissioned hosts.
}

func init() {
	defineOperations(nil, map[string]operationDescriptor{apitypes.OperationAuthorityStep: {
		level: Level4, effect: effectUpdate, execute: (*transaction).advanceAuthority, estimateCost: countOwnItems,
		required: fieldName, hasNoPreconditions: true,
	}})
}

// GetAuthority returns the latest step of the CA's rotation.
func (s *State) GetAuthority() AuthorityState { return s.metadata.Authority }

func (t *transaction) advanceAuthority(*apitypes.Operation) *Error {
	step := t.command.AuthorityStep
	if step == nil {
		return syntax.NewError(CodeInvalid, "type", "only POST /v1/authority commits %s", apitypes.OperationAuthorityStep)
	}
	if current := t.metadata.Authority.Number; step.Number != current+1 {
		return syntax.NewError(CodePreconditionFailed, "expected_step", "the CA has step %d, but expected_step is %d", current, step.Number-1)
	}
	t.addWork(workPerStep, t.CountHosts())
	t.SetAuthority(*step)
	t.metadata.Authority.Version = t.version
	return nil
}

// SetAuthority is for a restore, whose CA may be at a later step than its state.
func (s *State) SetAuthority(step AuthorityStep) {
	s.metadata.Authority = AuthorityState{Number: step.Number, Keys: step.Keys}
	if step.AwaitsHosts {
		s.metadata.Authority.PendingHostIDs = s.getSharedTables().hosts.Keys()
	}
}

// acknowledgeAuthority ignores nil, and another step. It also drops the hosts that are decommissioned.
func (s *State) acknowledgeAuthority(acknowledgment *AuthorityAcknowledgment) {
	if authority := &s.metadata.Authority; acknowledgment != nil && acknowledgment.Number == authority.Number {
		authority.PendingHostIDs = s.listRemainingHosts(authority.PendingHostIDs, acknowledgment.HostIDs)
	}
}

// listRemainingHosts returns those of hostIDs that exist, and that removedIDs lacks.
func (s *State) listRemainingHosts(hostIDs, removedIDs []uint64) (remaining []uint64) {
	removedIDs = collection.SortUnique(slices.Clone(removedIDs))
	for _, hostID := range hostIDs {
		if _, isRemoved := slices.BinarySearch(removedIDs, hostID); !isRemoved && s.hasHost(hostID) {
			remaining = append(remaining, hostID)
		}
	}
	return remaining
}

func (a AuthorityState) encode() *storedpb.Authority {
	if a.Number == 0 {
		return nil
	}
	return &storedpb.Authority{Number: a.Number, Version: a.Version, Keys: a.Keys, PendingHostIds: a.PendingHostIDs}
}

func decodeAuthority(m *storedpb.Authority) AuthorityState {
	return AuthorityState{m.GetNumber(), m.GetVersion(), slices.Clone(m.GetKeys()), slices.Clone(m.GetPendingHostIds())}
}
