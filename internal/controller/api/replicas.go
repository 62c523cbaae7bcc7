package api

import (
	"context"
	"net/netip"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
)

func (s *server) addReplica(r *request, body *client.Replica) (client.ReplicaAdmission, error) {
	if err := s.checkNewReplica(r.Context(), *body); err != nil {
		return client.ReplicaAdmission{}, err
	}
	if err := s.confirmToken(r); err != nil { // checkNewReplica can wait for statusTimeout.
		return client.ReplicaAdmission{}, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), quorumTimeout)
	defer cancel()
	node := s.Replica.Consensus()
	member := consensus.Member{
		Name: body.Name, APIAddress: body.APIAddress, PeerAddress: body.PeerAddress, SwitchAddress: body.SwitchAddress,
	}
	if err := node.AddMember(ctx, member); err != nil {
		return client.ReplicaAdmission{}, err
	}
	s.Logger.Info("replica added", "replica", body.Name, "peer_address", body.PeerAddress, "token", r.actor.Name)
	// The log does not authorize a membership change, so a revocation may have been committed just before it.
	if err := s.checkToken(r); err != nil {
		return client.ReplicaAdmission{}, newProblem(intent.CodeUnauthenticated,
			"replica %q was added, but gets no credentials: %v", body.Name, err)
	}
	admission := client.ReplicaAdmission{Authority: string(s.Authority.CertificatePEM()), AuthorityKey: string(s.Authority.KeyPEM())}
	for _, member := range node.GetMembers() {
		admission.PeerAddresses = append(admission.PeerAddresses, member.PeerAddress)
	}
	return admission, nil
}

// checkNewReplica refuses to replace a running replica: a name repeated by mistake would cut it off, which
// costs a cluster of two its quorum.
func (s *server) checkNewReplica(ctx context.Context, replica client.Replica) error {
	for _, field := range []struct{ name, address string }{
		{"api_address", replica.APIAddress}, {"peer_address", replica.PeerAddress}, {"switch_address", replica.SwitchAddress},
	} {
		if _, err := netip.ParseAddrPort(field.address); err != nil {
			return newFieldProblem(field.name, "invalid value %.100q, expected IP:port", field.address)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	for _, existing := range s.listReplicas() {
		if existing.Name != replica.Name || existing.Replica == replica {
			continue
		}
		if existing.Name == s.Replica.Transport().Name() || s.fetchReport(ctx, existing.Name).Role != client.ReplicaRoleUnreachable {
			return newProblem(intent.CodeStateConflict, "replica %q is running at %s: stop it first, or choose another name",
				existing.Name, existing.APIAddress)
		}
	}
	return nil
}

func (s *server) removeReplica(r *request) (struct{}, error) {
	ctx, cancel := context.WithTimeout(r.Context(), quorumTimeout)
	defer cancel()
	name := r.PathValue("replica")
	err := s.Replica.Consensus().RemoveMember(ctx, name)
	if err == nil {
		s.Logger.Info("replica removed", "replica", name, "token", r.actor.Name)
	}
	return struct{}{}, err
}

func toClientReplica(member consensus.Member) client.Replica {
	return client.Replica{
		Name: member.Name, APIAddress: member.APIAddress, PeerAddress: member.PeerAddress, SwitchAddress: member.SwitchAddress,
	}
}
