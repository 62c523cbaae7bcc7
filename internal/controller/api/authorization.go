package api

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/pki"
)

// optionalQuorumTimeout outlasts an election. After it, a route with localWithoutQuorum answers from the local state.
const optionalQuorumTimeout = time.Second

// authorizeRequest sets r.actor, applies the actor's limits and checks its role. When it returns nil for a route without
// a body, the local state is as current as the route's consistency requires. For other routes, receiveBody ensures that.
func (s *server) authorizeRequest(route *route, r *request) error {
	secret := r.getBearerToken()
	if secret == "" {
		return newProblem(intent.CodeUnauthenticated, "the request has no token: expected the header Authorization: Bearer TOKEN")
	}
	err := s.checkClusterCompletion(route, r)
	if err != nil {
		return err
	}
	confirmed := false
	if pki.IsHostToken(secret) {
		if err := s.authenticateHost(r, secret); err != nil {
			return err
		}
		confirmed = true
	} else if r.actor, err = s.authenticateLocally(secret); err != nil {
		if r.actor, err = s.authenticateUnknownToken(r.Context(), secret); err != nil {
			return err
		}
		confirmed = true
	}
	if err := s.admitRequest(r); err != nil {
		return err
	}
	if !confirmed && route.handler.requestType == nil {
		if err := s.updateActor(r); err != nil {
			return err
		}
	}
	if !slices.Contains(route.roles, r.actor.Role) {
		return newProblem(intent.CodeForbidden, "token %q has role %s, expected %s", r.actor.Name, r.actor.Role,
			strings.Join(route.roles, " or "))
	}
	return nil
}

// updateActor replaces r.actor if the local state was stale and the secret now belongs to another token.
func (s *server) updateActor(r *request) error {
	if isConfirmed, err := s.confirmState(r); !isConfirmed {
		return err
	}
	actor, err := s.authenticateLocally(r.getBearerToken())
	if err != nil || actor.TokenID == r.actor.TokenID {
		return err
	}
	r.reduceMemory(0)
	r.actor = actor
	return s.admitRequest(r)
}

// refuseIfTokenRenewed replaces a 401 or 403 with a refusal that clients repeat, if r was authenticated as a token whose secret
// now belongs to another one that may use route. The local state may have been stale, and only reads confirm it in advance.
func (s *server) refuseIfTokenRenewed(route *route, r *request, err error) error {
	if err == nil || route.handler.requestType == nil || r.actor.TokenID == 0 || r.hasCommitted {
		return err
	}
	problem := convertError(err)
	if problem.Status != http.StatusUnauthorized && problem.Status != http.StatusForbidden ||
		s.waitForQuorum(r.Context(), optionalQuorumTimeout) != nil {
		return err
	}
	actor, tokenErr := s.authenticateLocally(r.getBearerToken())
	if tokenErr != nil || actor.TokenID == r.actor.TokenID || !slices.Contains(route.roles, actor.Role) {
		return err
	}
	return newRefusal(fmt.Errorf("this replica had not applied the replacement of token %q", r.actor.Name))
}

// confirmState makes the local state as current as r.consistency requires, and reports whether a quorum confirmed it.
func (s *server) confirmState(r *request) (isConfirmed bool, err error) {
	switch {
	case r.consistency == checkedAtCommit, r.consistency == localForOperators && !r.isFromTenant():
		return false, nil
	case (r.consistency == confirmedIfPossible || r.consistency == localWithoutQuorum) && !r.isFromTenant():
		r.isUnconfirmed = !s.Replica.Consensus().HasQuorum() || s.waitForQuorum(r.Context(), optionalQuorumTimeout) != nil
		if !r.isUnconfirmed {
			return true, nil
		}
		if err := s.checkTokenWithPeers(r); err != nil || r.consistency != localWithoutQuorum {
			return false, err
		}
		return false, s.Replica.CheckAgreement()
	default:
		err := s.waitForQuorum(r.Context(), quorumTimeout)
		return err == nil, err
	}
}

// receiveBody decodes the body and authenticates r again, because the client decides when the body arrives.
func (r *request) receiveBody(destination any) error {
	if err := r.decodeBody(destination); err != nil {
		return err
	}
	return r.server.confirmToken(r)
}

// receiveEmptyBody is receiveBody for a route without a body. It refuses any field, because ignoring one could execute a dry run.
func (r *request) receiveEmptyBody() error {
	body, err := r.readBody(smallBodySize)
	if err == nil && len(bytes.TrimSpace(body)) > 0 {
		err = decodeJSON(body, &struct{}{})
	}
	if err != nil {
		return err
	}
	return r.server.confirmToken(r)
}

// confirmToken is checkToken on a state that is as current as r.consistency requires.
func (s *server) confirmToken(r *request) error {
	if _, err := s.confirmState(r); err != nil {
		return err
	}
	return s.checkToken(r)
}

// checkToken returns an error if the token that authorized r is revoked or expired in the local state, or if a restore
// has discarded that state.
func (s *server) checkToken(r *request) (err error) {
	if err := s.checkSupersession(r); err != nil {
		return err
	}
	s.Replica.ReadLocal(func(state *intent.State) { err = state.CheckToken(r.actor, wallclock.Now()) })
	return err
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
	if err := s.waitForQuorum(ctx, quorumTimeout); err != nil {
		return intent.Actor{}, err
	}
	return s.authenticateLocally(secret)
}

// waitForQuorum returns nil once the local state includes every committed change, unless that state is disputed.
func (s *server) waitForQuorum(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := s.Replica.Transport().WithCallTimeout(ctx, timeout)
	defer cancel()
	if err := s.Replica.CheckReady(ctx); err != nil {
		return newRefusal(err)
	}
	return nil
}

// readState calls read with the local state locked.
func readState[Result any](s *server, read func(*intent.State) (Result, error)) (result Result, err error) {
	s.Replica.ReadLocal(func(state *intent.State) { result, err = read(state) })
	return result, err
}
