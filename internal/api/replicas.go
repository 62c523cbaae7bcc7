package api

import (
	"context"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/consensus"
)

func (s *server) addReplica(r *request, body *client.Replica) (client.ReplicaAdmission, error) {
	ctx, cancel := context.WithTimeout(r.Context(), quorumTimeout)
	defer cancel()
	node := s.Replica.Consensus()
	member := consensus.Member{Name: body.Name, APIAddress: body.APIAddress, PeerAddress: body.PeerAddress, SwitchAddress: body.SwitchAddress}
	if err := node.AddMember(ctx, member); err != nil {
		return client.ReplicaAdmission{}, err
	}
	s.Logger.Info("replica added", "replica", body.Name, "peer_address", body.PeerAddress, "token", r.actor.Name)
	admission := client.ReplicaAdmission{Authority: string(s.Authority.CertificatePEM()), AuthorityKey: string(s.Authority.KeyPEM())}
	for _, member := range node.GetMembers() {
		admission.PeerAddresses = append(admission.PeerAddresses, member.PeerAddress)
	}
	return admission, nil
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
	return client.Replica{Name: member.Name, APIAddress: member.APIAddress, PeerAddress: member.PeerAddress, SwitchAddress: member.SwitchAddress}
}
