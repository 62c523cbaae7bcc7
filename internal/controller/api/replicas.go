package api

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
)

// maxReplicaFieldSize, in bytes, fits a DNS name. The header of every snapshot holds each replica's name and addresses.
const maxReplicaFieldSize = 253

// setupRouteIDs are the routes that the first replica serves before the expected replicas have joined.
var setupRouteIDs = []string{
	"get_status", "get_metrics", "get_identity", "add_replica", "remove_replica", "get_restore", "fence_former_replicas",
}

// checkClusterCompletion refuses the other routes until then, because the replica's state may be that of a rolled-back disk.
func (s *server) checkClusterCompletion(route *route, r *request) error {
	node := s.Replica.Consensus()
	if node.GetCompletionIndex() != 0 || slices.Contains(setupRouteIDs, route.id) {
		return nil
	}
	if isStale, _ := strconv.ParseBool(r.URL.Query().Get(staleParameter.name)); isStale && route.id == "get_snapshot" {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), quorumTimeout)
	defer cancel()
	if err := node.CheckCompletion(ctx); err != nil {
		return newRefusal(err)
	}
	return nil
}

// isValidReplicaName reports whether name fits into a snapshot's header, and into the path of the replica's removal.
func isValidReplicaName(name string) bool {
	isForbidden := func(character rune) bool { return character == '/' || unicode.IsControl(character) }
	return strings.Trim(name, ".") != "" && len(name) <= maxReplicaFieldSize && !strings.ContainsFunc(name, isForbidden)
}

func (s *server) addReplica(r *request, body *client.Replica) (client.ReplicaAdmission, error) {
	if err := r.checkOptionalHeader(client.ExpectedMembershipVersionHeader); err != nil {
		return client.ReplicaAdmission{}, err
	}
	if err := s.checkNewReplica(r.Context(), *body); err != nil {
		return client.ReplicaAdmission{}, err
	}
	node := s.Replica.Consensus()
	ctx, cancel := node.WithCommitTimeout(r.Context(), quorumTimeout, 1)
	defer cancel()
	member := consensus.Member{
		Name: body.Name, APIAddress: body.APIAddress, PeerAddress: body.PeerAddress, SwitchAddress: body.SwitchAddress, Relay: body.Relay,
	}
	err := node.AddMember(ctx, member, s.getReplacedIndex(r), func() error {
		if err := cmp.Or(s.confirmToken(r), s.checkRequestAge(r)); err != nil { // checkNewReplica can wait for other replicas.
			return err
		}
		if listed, _ := node.GetMembership().FindByName(body.Name); toClientReplica(listed) == *body {
			return nil // The request changes no member, like the retry of one that has committed.
		}
		return s.checkMembershipVersion(r, body.Name, false)
	})
	if err != nil {
		return client.ReplicaAdmission{}, err
	}
	r.hasCommitted = true
	s.Logger.Info("replica added", "replica", body.Name, "peer_address", body.PeerAddress, "token", r.actor.Name)
	// The log does not authorize a membership change, so a revocation may have been committed just before it.
	if err := s.checkToken(r); err != nil {
		return client.ReplicaAdmission{}, newProblem(intent.CodeUnauthenticated,
			"replica %q was added, but gets no credentials: %v", body.Name, err)
	}
	admission := client.ReplicaAdmission{Authority: string(s.Replica.GetAuthority().CertificatePEM()), AuthorityKey: string(s.Replica.GetAuthority().KeyPEM())}
	for _, member := range node.GetMembership().ListNonRelays() {
		admission.PeerAddresses = append(admission.PeerAddresses, member.PeerAddress)
	}
	return admission, nil
}

// checkNewReplica refuses to replace a running replica: a name repeated by mistake would cut it off, which
// costs a cluster of two its quorum.
func (s *server) checkNewReplica(ctx context.Context, replica client.Replica) error {
	if _, isMember := s.Replica.Consensus().GetMembership().FindByName(replica.Name); !isMember && !isValidReplicaName(replica.Name) {
		return newFieldProblem("name", "invalid value %.100q, expected 1 to %d bytes without a slash or control character, not only dots",
			replica.Name, maxReplicaFieldSize)
	}
	for _, field := range []struct{ name, address string }{
		{"api_address", replica.APIAddress}, {"peer_address", replica.PeerAddress}, {"switch_address", replica.SwitchAddress},
	} {
		if _, err := netip.ParseAddrPort(field.address); err != nil || len(field.address) > maxReplicaFieldSize {
			return newFieldProblem(field.name, "invalid value %.100q, expected IP:port", field.address)
		}
	}
	if err := s.checkRelayLevel(ctx, replica); err != nil {
		return err
	}
	for _, existing := range s.listReplicas(s.Replica.Consensus().GetMembership()) {
		if existing.Name != replica.Name {
			continue
		}
		if s.isReplicaRunning(ctx, existing.Replica) {
			return newProblem(intent.CodeStateConflict, "replica %q is running at %s: stop it first, or choose another name",
				existing.Name, existing.APIAddress)
		}
	}
	return nil
}

// checkRelayLevel refuses a relay while a replica of 0.3.0 may run, which would promote it. It also refuses one
// before the expected voters have joined, because the relay would serve the state of a first replica that may be rolled back.
func (s *server) checkRelayLevel(ctx context.Context, replica client.Replica) error {
	if !replica.Relay {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	if err := s.Replica.Consensus().CheckCompletion(ctx); err != nil {
		return err
	}
	return s.Replica.Read(ctx, func(state *intent.State) error {
		if state.HasLevel(intent.Level4) {
			return nil
		}
		return newProblem(intent.CodeStateConflict, "a relay requires feature level %d, but the cluster has level %d: raise it first",
			intent.Level4, state.FeatureLevel())
	})
}

// isReplicaRunning also counts a message that arrives during the call, because a busy replica can be too slow for a handshake.
func (s *server) isReplicaRunning(ctx context.Context, member client.Replica) bool {
	peers, startTime := s.Replica.Transport(), time.Now()
	return member.Name == peers.Name() || s.fetchReport(ctx, member, tokenQuery{}).Role != client.ReplicaRoleUnreachable ||
		peers.GetContactTime(member.Name).After(startTime) || s.Replica.Consensus().HasPeerContact(ctx, member.Name)
}

func (s *server) removeReplica(r *request) (struct{}, error) {
	// The voters store the entry that checks their disks, the removal, and its commit.
	ctx, cancel := s.Replica.Consensus().WithCommitTimeout(r.Context(), quorumTimeout, 3)
	defer cancel()
	if err := s.checkRequestAge(r); err != nil {
		return struct{}{}, err
	}
	if err := cmp.Or(r.checkOptionalHeader(client.ExpectedReplicaIDHeader), r.checkOptionalHeader(client.ExpectedMembershipVersionHeader)); err != nil {
		return struct{}{}, err
	}
	name := r.PathValue("replica")
	err := s.Replica.Consensus().RemoveMember(ctx, name, func() error {
		return cmp.Or(s.confirmToken(r), s.checkRequestAge(r), s.checkReplicaID(r, name),
			s.checkMembershipVersion(r, name, r.Header.Get(client.ExpectedReplicaIDHeader) != ""))
	})
	if err == nil {
		s.Logger.Info("replica removed", "replica", name, "token", r.actor.Name)
	}
	return struct{}{}, err
}

// checkReplicaID keeps a delayed or repeated removal from removing a later replica with the same name.
func (s *server) checkReplicaID(r *request, name string) error {
	expectedID := r.Header.Get(client.ExpectedReplicaIDHeader)
	member, isMember := s.Replica.Consensus().GetMembership().FindByName(name)
	if expectedID == "" || !isMember || expectedID == strconv.FormatUint(member.ID, 10) {
		return nil
	}
	return newProblem(intent.CodePreconditionFailed, "replica %q has id %d, expected %.20q: it was replaced or has rejoined",
		name, member.ID, expectedID)
}

func toClientReplica(member consensus.Member) client.Replica {
	return client.Replica{
		Name: member.Name, APIAddress: member.APIAddress, PeerAddress: member.PeerAddress, SwitchAddress: member.SwitchAddress, Relay: member.Relay,
	}
}
