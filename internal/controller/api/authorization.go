package api

import (
	"context"
	"slices"
	"strings"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/wallclock"
)

// authorizeRequest sets r.actor, applies the actor's limits and checks its role. When it returns nil, the
// local state is as current as the route's consistency requires.
func (s *server) authorizeRequest(route *route, r *request) error {
	secret := r.getBearerToken()
	if secret == "" {
		return newProblem(intent.CodeUnauthenticated, "the request has no token: expected the header Authorization: Bearer TOKEN")
	}
	var err error
	confirmed := false
	if r.actor, err = s.authenticateLocally(secret); err != nil {
		if r.actor, err = s.authenticateUnknownToken(r.Context(), secret); err != nil {
			return err
		}
		confirmed = true
	}
	if err := s.admitRequest(r); err != nil {
		return err
	}
	needsQuorum := route.consistency == linearizable || route.consistency == localForOperators && r.isFromTenant()
	if needsQuorum && !confirmed {
		if _, err := s.authenticateWithQuorum(r.Context(), secret); err != nil {
			return err
		}
	}
	if !slices.Contains(route.roles, r.actor.Role) {
		return newProblem(intent.CodeForbidden, "token %q has role %s, expected %s", r.actor.Name, r.actor.Role,
			strings.Join(route.roles, " or "))
	}
	return nil
}

func (r *request) getBearerToken() string {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(secret)
}

func (s *server) authenticateLocally(secret string) (intent.Actor, error) {
	return readState(s, func(state *intent.State) (intent.Actor, error) {
		return state.Authenticate(secret, wallclock.Now())
	})
}

// authenticateUnknownToken asks a quorum, because another replica may already have confirmed the token's creation.
func (s *server) authenticateUnknownToken(ctx context.Context, secret string) (intent.Actor, error) {
	if !s.anonymousMemory.Reserve(0, requestMemorySize) {
		return intent.Actor{}, newMemoryProblem()
	}
	defer s.anonymousMemory.Release(0, requestMemorySize)
	return s.authenticateWithQuorum(ctx, secret)
}

func (s *server) authenticateWithQuorum(ctx context.Context, secret string) (intent.Actor, error) {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	if err := s.Replica.Consensus().WaitCurrent(ctx); err != nil {
		return intent.Actor{}, newRefusal(err)
	}
	return s.authenticateLocally(secret)
}

// readState calls read with the local state locked.
func readState[Result any](s *server, read func(*intent.State) (Result, error)) (result Result, err error) {
	s.Replica.ReadLocal(func(state *intent.State) { result, err = read(state) })
	return result, err
}
