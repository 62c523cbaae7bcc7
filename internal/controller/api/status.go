package api

import (
	"context"
	"sync"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
)

const maxListedTunnelCount = 100

const (
	// statusTimeout lets the status route answer within a second although replicas are unreachable. A call to a
	// responsive replica also gets the measured latency of its address.
	statusTimeout = 800 * time.Millisecond
	// pendingListTimeout outlasts an election, and ends before a client abandons its attempt. It also limits the status
	// route's quorum read, which fails sooner if the replica has no quorum.
	pendingListTimeout = 3 * time.Second
)

func (s *server) getStatus(r *request) (client.Status, error) {
	local, err := r.getBoolean(localParameter)
	if err != nil || local {
		return s.getLocalStatus(), err
	}
	ctx, cancel := context.WithTimeout(r.Context(), statusTimeout)
	defer cancel()
	var calls sync.WaitGroup
	node := s.Replica.Consensus()
	var members consensus.Membership
	startReports := func() []client.ReplicaStatus {
		members = node.GetMembership()
		replicas := s.listReplicas(members)
		for index := range replicas {
			if replica := &replicas[index]; replica.Role == "" {
				callCtx := r.Context()
				if !s.Replica.Transport().IsResponsive(replica.Name) {
					callCtx = ctx // The measured latency of a silent replica may be the duration of an earlier stall.
				}
				calls.Go(func() { s.fetchReport(callCtx, replica.Replica, tokenQuery{}).copyTo(replica) })
			}
		}
		return replicas
	}
	replicas := startReports()
	hasQuorum, err := s.confirmWithQuorum(r, pendingListTimeout)
	if err != nil {
		return client.Status{}, err
	}
	if node.GetMembership().Index != members.Index { // The replica lagged.
		replicas = startReports()
	}
	status := s.getLocalStatus()
	status.Quorum, status.Replicas, status.MembershipVersion = hasQuorum, replicas, s.formatMembershipVersion(members)
	hosts, err := s.Status.SummarizeHosts(r.Context())
	calls.Wait()
	status.PendingHostCount, status.HostsWithoutPrivilegedTunnelPort = hosts.PendingCount, hosts.WithoutPrivilegedTunnelPort
	status.BlockedTunnelCount, status.BlockedTunnels = len(hosts.BlockedTunnels), hosts.BlockedTunnels[:min(len(hosts.BlockedTunnels), maxListedTunnelCount)]
	for _, count := range hosts.ConnectedCounts {
		status.ConnectedHostCount += count
	}
	for index := range status.Replicas {
		status.Replicas[index].SwitchCount = hosts.ConnectedCounts[status.Replicas[index].Name]
	}
	return status, err
}

func (s *server) getLocalStatus() client.Status {
	node, members := s.Replica.Consensus().GetStatus(), s.Replica.Consensus().GetMembership()
	status := client.Status{
		Replica: node.Name, Leader: node.Leader, Replicas: s.listReplicas(members), MembershipVersion: s.formatMembershipVersion(members),
	}
	s.Replica.ReadLocal(func(state *intent.State) {
		counts := state.GetCounts()
		status.Version, status.FeatureLevel = state.Version(), state.FeatureLevel()
		status.HostCount, status.TenantCount, status.NetworkCount = counts.Hosts, counts.Tenants, counts.Networks
		status.PortCount, status.RuleCount, status.PeeringCount = counts.Ports, counts.Rules, counts.Peerings
		status.RestoreHeld = state.IsRestoreHeld()
	})
	return status
}

// listReplicas returns the members. Only the local replica has a role.
func (s *server) listReplicas(members consensus.Membership) []client.ReplicaStatus {
	var replicas []client.ReplicaStatus
	for _, member := range members.Members {
		status := client.ReplicaStatus{
			Replica: toClientReplica(member),
			ID:      member.ID,
			Voter:   member.Voter,
		}
		if member.Name == s.Replica.Transport().Name() {
			s.getLocalReport().copyTo(&status)
		}
		replicas = append(replicas, status)
	}
	return replicas
}

func (s *server) listPendingChanges(r *request) (client.PendingChangeList, error) {
	hasQuorum, err := s.confirmWithQuorum(r, pendingListTimeout)
	if err != nil {
		return client.PendingChangeList{}, err
	}
	changes, err := s.Status.ListPendingChanges(r.Context())
	return client.PendingChangeList{Items: changes, Local: !hasQuorum}, err
}

func (s *server) listLatencySamples(*request) (client.List[client.LatencySample], error) {
	return client.List[client.LatencySample]{Items: s.Status.ListLatencySamples()}, nil
}

func (s *server) serveMetrics(r *request) error {
	s.Monitoring.ServeHTTP(r.writer, r.Request)
	return nil
}
