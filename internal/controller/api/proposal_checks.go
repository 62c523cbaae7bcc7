package api

import (
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
)

// checkProposal returns the result of intent.State.CheckProposal. Only a refusal needs a state that a quorum has confirmed.
func (s *server) checkProposal(r *request, transactions ...[]client.Operation) (refusals map[int]*intent.Error, err error) {
	// The state machine forbids these operations to other roles, which must not learn anything about hosts.
	if r.actor.Role != client.RoleAdministrator || !slices.ContainsFunc(transactions, intent.NeedsProposalCheck) {
		return nil, nil
	}
	readRefusals := func(state *intent.State) { refusals = state.CheckProposal(transactions...) }
	if s.Replica.ReadLocal(readRefusals); len(refusals) == 0 {
		return nil, nil
	}
	if err := s.waitForQuorum(r.Context(), quorumTimeout); err != nil {
		return nil, err
	}
	s.Replica.ReadLocal(readRefusals)
	return refusals, s.checkToken(r)
}

// checkProposedCommand is checkProposal for one transaction, whose retry must reach its stored result.
func (s *server) checkProposedCommand(r *request, command *intent.Command) error {
	refusals, err := s.checkProposal(r, command.Operations)
	if err == nil && len(refusals) > 0 {
		s.Replica.ReadLocal(func(state *intent.State) {
			if !state.HasStoredResult(command) {
				err = refusals[0]
			}
		})
	}
	return err
}
