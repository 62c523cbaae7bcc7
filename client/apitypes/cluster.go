package apitypes

import "time"

// Status is one replica's view of the cluster.
type Status struct {
	Replica            string          `json:"replica" doc:"The replica that answered."`
	Quorum             bool            `json:"quorum" doc:"Whether the replica confirmed with a majority that this view is current."`
	Leader             string          `json:"leader" doc:"Empty if the replica knows no leader."`
	Version            uint64          `json:"version"`
	FeatureLevel       int             `json:"feature_level"`
	Replicas           []ReplicaStatus `json:"replicas"`
	HostCount          int             `json:"host_count"`
	ConnectedHostCount int             `json:"connected_host_count"`
	PendingHostCount   int             `json:"pending_host_count"`
	TenantCount        int             `json:"tenant_count"`
	NetworkCount       int             `json:"network_count"`
	PortCount          int             `json:"port_count"`
	RuleCount          int             `json:"rule_count"`
	PeeringCount       int             `json:"peering_count"`
	RestoreHeld        bool            `json:"restore_held,omitzero" doc:"Switches are not reconciled until the restore is released."`

	MembershipVersion string `json:"membership_version,omitzero" doc:"Opaque. It changes with any replica's name, addresses, id or vote."`

	// HostsWithoutPrivilegedTunnelPort lists the hosts whose tunnel packets switches accept from any UDP port.
	HostsWithoutPrivilegedTunnelPort []string `json:"hosts_without_privileged_tunnel_port,omitzero"`

	BlockedTunnelCount int             `json:"blocked_tunnel_count,omitzero"`
	BlockedTunnels     []BlockedTunnel `json:"blocked_tunnels,omitzero" doc:"The first 100, by host."`
}

// A BlockedTunnel is a pair of connected hosts. Host sends traffic to Peer, and gets no answer to its probes.
type BlockedTunnel struct {
	Host string `json:"host"`
	Peer string `json:"peer"`
}

// A Replica is a member of the controller cluster. Each address is IP:port.
type Replica struct {
	Name          string `json:"name"`
	APIAddress    string `json:"api_address"`
	PeerAddress   string `json:"peer_address"`
	SwitchAddress string `json:"switch_address"`
	Relay         bool   `json:"relay,omitzero" doc:"The replica serves switches and never votes. It requires feature level 4."`
}

// ReplicaRoleUnreachable is the ReplicaStatus.Role of a replica that did not answer.
const ReplicaRoleUnreachable = "unreachable"

// ReplicaRoleRelay is the ReplicaStatus.Role of a working relay.
const ReplicaRoleRelay = "relay"

// ReplicaStatus is a replica and what it reports about itself.
type ReplicaStatus struct {
	Replica
	ID    uint64 `json:"id" doc:"Raft id. It changes when the replica rejoins with a new disk; 0 until it first joins."`
	Voter bool   `json:"voter"`

	Role string `json:"role" doc:"leader, follower, candidate, learner, relay, verifying, joining, storage_failed, stopped or unreachable."`

	Detail          string `json:"detail,omitzero"`
	Term            uint64 `json:"term,omitzero"`
	Version         uint64 `json:"version,omitzero" doc:"The last version that the replica has applied."`
	StateHash       string `json:"state_hash,omitzero" doc:"Equal on all replicas at one version. Absent at feature level 1."`
	SwitchCount     int    `json:"switch_count" doc:"The number of switches that the replica serves."`
	SoftwareVersion string `json:"software_version,omitzero"`
}

// A ReplicaAdmission holds what a new replica needs to join the cluster.
type ReplicaAdmission struct {
	Authority     string   `json:"authority" doc:"The cluster's CA certificate in PEM."`
	AuthorityKey  string   `json:"authority_key" doc:"The CA's private key in PEM. Every replica signs certificates."`
	PeerAddresses []string `json:"peer_addresses"`
}

// A PendingChange is a version that some affected switch has not applied.
type PendingChange struct {
	Version          uint64   `json:"version"`
	AgeMilliseconds  int64    `json:"age_ms"`
	PendingHostCount int      `json:"pending_host_count"`
	PendingHosts     []string `json:"pending_hosts" doc:"The first 10."`
	Uncertain        bool     `json:"uncertain,omitzero" doc:"The version has expired from the history or has not been looked up there yet, and may not affect these hosts."`
}

// A PendingChangeList holds the oldest versions that are not enforced.
type PendingChangeList struct {
	Items []PendingChange `json:"items"`
	Local bool            `json:"local,omitzero" doc:"The replica has no quorum, so the list may omit changes."`
}

// A LatencySample summarizes the enforcement latency that one replica observed in one second.
type LatencySample struct {
	Time            time.Time `json:"time"`
	ChangeCount     int       `json:"change_count"`
	P50Milliseconds float64   `json:"p50_ms"`
	P99Milliseconds float64   `json:"p99_ms"`
	MaxMilliseconds float64   `json:"max_ms"`
}

// A List is a complete list that has no pages.
type List[Item any] struct {
	Items []Item `json:"items"`
}

// ExpectedReplicaIDHeader limits a removal to the replica with that ReplicaStatus.ID. It is a header, because a replica of an
// earlier release would reject an unknown query parameter.
const ExpectedReplicaIDHeader = "Fabric-Expected-Replica-Id"

// ExpectedMembershipVersionHeader limits the addition or removal of a replica to the cluster with that Status.MembershipVersion.
const ExpectedMembershipVersionHeader = "Fabric-Expected-Membership-Version"
