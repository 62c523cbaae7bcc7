package api

import "norvale.example/fabric/internal/controller/intent"

// checkTokenExpiries lets the retry of a command that an earlier release has accepted reach its stored result.
func (s *server) checkTokenExpiries(r *request, command *intent.Command) error {
	refusal := intent.CheckTokenExpiries(command.Operations)
	if refusal == nil || command.IdempotencyKey == "" {
		return refusal
	}
	if err := s.waitForQuorum(r.Context(), quorumTimeout); err != nil {
		return err
	}
	s.Replica.ReadLocal(func(state *intent.State) {
		if state.HasStoredResult(command) {
			refusal = nil
		}
	})
	return refusal
}
