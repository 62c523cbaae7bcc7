package api

import (
	"context"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/controller/intent"
)

// peerTokenTimeout is short, because the replica that has stalled the quorum read counts as responsive at first.
const peerTokenTimeout = 150 * time.Millisecond

// confirmWithQuorum reports whether a quorum read succeeds within timeout. If not, it returns the result of checkTokenWithPeers.
func (s *server) confirmWithQuorum(r *request, timeout time.Duration) (hasQuorum bool, _ error) {
	if s.waitForQuorum(r.Context(), timeout) == nil {
		return true, nil
	}
	return false, s.checkTokenWithPeers(r)
}

// checkTokenWithPeers returns an error if a responsive replica has applied the deletion of r's token. Concurrent requests share their calls.
func (s *server) checkTokenWithPeers(r *request) error {
	key, isOwnCall := strconv.FormatUint(r.actor.TokenID, 10), false
	for range 2 { // The first call may have started before r.
		_, err, _ := s.peerTokenChecks.Do(key, func() (any, error) {
			isOwnCall = true
			return nil, s.queryPeersForToken(r)
		})
		if err != nil || isOwnCall {
			return err
		}
	}
	return nil
}

func (s *server) queryPeersForToken(r *request) error {
	peers, query := s.Replica.Transport(), tokenQuery{r.actor.TokenID, s.Replica.Version()}
	ctx, cancel := peers.WithCallTimeout(context.WithoutCancel(r.Context()), peerTokenTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, member := range s.Replica.Consensus().GetMembership().ListNonRelays() {
		if member.Name == peers.Name() || !peers.IsResponsive(member.Name) {
			continue
		}
		calls.Go(func() error {
			if s.fetchReport(ctx, toClientReplica(member), query).IsTokenDeleted {
				return newProblem(intent.CodeUnauthenticated, "the token is unknown or revoked")
			}
			return nil
		})
	}
	return calls.Wait()
}
