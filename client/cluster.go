package client

import (
	"context"
	"errors"
	"net/http"
	"strconv"

	"norvale.example/fabric/client/internal/transport"
)

// ErrLocalAnswer accompanies a result from a replica without a quorum, which may lack the latest changes.
var ErrLocalAnswer = errors.New("no reachable replica has a quorum, so this answer is local to one replica and may omit changes")

// GetStatus returns the view of a replica that has a quorum or, if none is reachable, of one that has not.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return transport.CallPreferringQuorum(ctx, c.sender, transport.Request{Path: transport.BuildPath("status")}, func(status Status) bool { return !status.Quorum })
}

// GetLocalStatus is GetStatus without any message between replicas, so it returns at once during a partition.
// Only the answering replica has a Role, and Quorum is false.
func (c *Client) GetLocalStatus(ctx context.Context) (Status, error) {
	r := transport.Request{Path: transport.BuildPath("status")}
	r.SetParameter("local", "true")
	return transport.Call[Status](ctx, c.sender, r)
}

// CheckReady returns nil once some replica can serve a linearizable read.
func (c *Client) CheckReady(ctx context.Context) error {
	return c.sender.Send(ctx, transport.Request{Path: "/readyz"}, transport.DiscardBody)
}

// ListPendingChanges returns the oldest versions that are not enforced. With ErrLocalAnswer, it returns those
// that one replica knows.
func (c *Client) ListPendingChanges(ctx context.Context) ([]PendingChange, error) {
	list, err := transport.CallPreferringQuorum(ctx, c.sender, transport.Request{Path: transport.BuildPath("pending")}, func(list PendingChangeList) bool { return list.Local })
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
		r := transport.Request{Method: http.MethodPost, Path: transport.BuildPath("replicas"), Header: header, Body: replica, IsMembershipChange: true}
		admission, err = transport.Call[ReplicaAdmission](ctx, c.sender, r)
		return err
	})
	return admission, err
}

// RemoveReplica removes a replica from the cluster. It never removes a replacement that joins after the call has started.
func (c *Client) RemoveReplica(ctx context.Context, name string) error {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return err
	}
	member, wasMember := findReplica(status, name)
	err = c.changeMembership(ctx, name, status, func(header http.Header) error {
		header.Set(ExpectedReplicaIDHeader, strconv.FormatUint(member.ID, 10))
		return c.sender.Send(ctx, transport.Request{Method: http.MethodDelete, Path: transport.BuildPath("replicas", name), Header: header, IsMembershipChange: true}, transport.DiscardBody)
	})
	if wasMember && HasStatus(err, http.StatusNotFound) && IsOutcomeUnknown(err) {
		return nil // An earlier attempt removed the replica, and its response was lost.
	}
	return err
}
