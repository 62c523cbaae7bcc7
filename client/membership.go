package client

import (
	"context"
	"net/http"
	"slices"
)

// ExpectedMembershipVersionHeader limits the addition or removal of a replica to the cluster with that Status.MembershipVersion.
const ExpectedMembershipVersionHeader = "Fabric-Expected-Membership-Version"

func (s Status) findReplica(name string) (ReplicaStatus, bool) {
	if index := slices.IndexFunc(s.Replicas, func(replica ReplicaStatus) bool { return replica.Name == name }); index >= 0 {
		return s.Replicas[index], true
	}
	return ReplicaStatus{}, false
}

// changeMembership calls sendChange with the header for status, so that a delayed attempt has no effect after a later change.
// After a concurrent change it repeats the call with the new version, unless that could change the replica with name twice.
func (c *Client) changeMembership(ctx context.Context, name string, status Status, sendChange func(http.Header) error) error {
	original, _ := status.findReplica(name)
	for isOutcomeUnknown := false; ; {
		header := http.Header{}
		if status.MembershipVersion != "" { // A replica of an earlier release reports none.
			header.Set(ExpectedMembershipVersionHeader, status.MembershipVersion)
		}
		err := sendChange(header)
		if err != nil && isOutcomeUnknown && !IsOutcomeUnknown(err) {
			err = markOutcomeUnknown(err)
		}
		if !HasStatus(err, http.StatusPreconditionFailed) {
			return err
		}
		isOutcomeUnknown = IsOutcomeUnknown(err)
		latest, statusErr := c.GetStatus(ctx)
		current, _ := latest.findReplica(name)
		isUnchanged := current.ID != 0 && current.ID == original.ID && current.Replica == original.Replica // Ids are never reused.
		if statusErr != nil || latest.MembershipVersion == status.MembershipVersion || (isOutcomeUnknown && !isUnchanged) {
			return err
		}
		status = latest
	}
}
