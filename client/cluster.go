package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"
)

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
}

// A Replica is a member of the controller cluster. Each address is IP:port.
type Replica struct {
	Name          string `json:"name"`
	APIAddress    string `json:"api_address"`
	PeerAddress   string `json:"peer_address"`
	SwitchAddress string `json:"switch_address"`
}

// ReplicaRoleUnreachable is the ReplicaStatus.Role of a replica that did not answer.
const ReplicaRoleUnreachable = "unreachable"

// ReplicaStatus is a replica and what it reports about itself.
type ReplicaStatus struct {
	Replica
	ID    uint64 `json:"id" doc:"Raft id. It changes when the replica rejoins with a new disk; 0 until it first joins."`
	Voter bool   `json:"voter"`

	Role string `json:"role" doc:"leader, follower, candidate, learner, verifying, joining, storage_failed, stopped or unreachable."`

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

// ErrLocalAnswer accompanies a result from a replica without a quorum, which may lack the latest changes.
var ErrLocalAnswer = errors.New("no reachable replica has a quorum, so this answer is local to one replica and may omit changes")

// GetStatus returns the view of a replica that has a quorum or, if none is reachable, of one that has not.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return callPreferringQuorum(ctx, c, request{path: buildPath("status")}, func(status Status) bool { return !status.Quorum })
}

// GetLocalStatus is GetStatus without any message between replicas, so it returns at once during a partition.
// Only the answering replica has a Role, and Quorum is false.
func (c *Client) GetLocalStatus(ctx context.Context) (Status, error) {
	r := request{path: buildPath("status")}
	r.setParameter("local", "true")
	return call[Status](ctx, c, r)
}

// CheckReady returns nil once some replica can serve a linearizable read.
func (c *Client) CheckReady(ctx context.Context) error {
	return c.send(ctx, request{path: "/readyz"}, discardBody)
}

// ListPendingChanges returns the oldest versions that are not enforced. With ErrLocalAnswer, it returns those
// that one replica knows.
func (c *Client) ListPendingChanges(ctx context.Context) ([]PendingChange, error) {
	list, err := callPreferringQuorum(ctx, c, request{path: buildPath("pending")}, func(list PendingChangeList) bool { return list.Local })
	if list.Local {
		err = ErrLocalAnswer
	}
	return list.Items, err
}

// AddReplica registers a replica, or replaces the replica that has the same name.
func (c *Client) AddReplica(ctx context.Context, replica Replica) (ReplicaAdmission, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return ReplicaAdmission{}, err
	}
	var admission ReplicaAdmission
	err = c.changeMembership(ctx, replica.Name, status, func(header http.Header) (err error) {
		r := request{method: http.MethodPost, path: buildPath("replicas"), header: header, body: replica, isMembershipChange: true}
		admission, err = call[ReplicaAdmission](ctx, c, r)
		return err
	})
	return admission, err
}

// ExpectedReplicaIDHeader limits a removal to the replica with that ReplicaStatus.ID. It is a header, because a replica of an
// earlier release would reject an unknown query parameter.
const ExpectedReplicaIDHeader = "Fabric-Expected-Replica-Id"

// RemoveReplica removes a replica from the cluster. It never removes a replacement that joins after the call has started.
func (c *Client) RemoveReplica(ctx context.Context, name string) error {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return err
	}
	member, wasMember := status.findReplica(name)
	err = c.changeMembership(ctx, name, status, func(header http.Header) error {
		header.Set(ExpectedReplicaIDHeader, strconv.FormatUint(member.ID, 10))
		return c.send(ctx, request{method: http.MethodDelete, path: buildPath("replicas", name), header: header, isMembershipChange: true}, discardBody)
	})
	if wasMember && HasStatus(err, http.StatusNotFound) && IsOutcomeUnknown(err) {
		return nil // An earlier attempt removed the replica, and its response was lost.
	}
	return err
}

func discardBody(body io.Reader) error {
	_, err := io.Copy(io.Discard, body)
	return err
}
