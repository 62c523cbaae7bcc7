package client

import (
	"context"
	"net/http"
	"slices"

	"norvale.example/fabric/client/internal/transport"
)

func findReplica(s Status, name string) (ReplicaStatus, bool) {
	if index := slices.IndexFunc(s.Replicas, func(replica ReplicaStatus) bool { return replica.Name == name }); index >= 0 {
		return s.Replicas[index], true
	}
	return ReplicaStatus{}, false
}

// changeMembership calls sendChange with the header for status, so that a delayed attempt has no effect after a later change.
// After a concurrent change it repeats the call with the new version, unless that could change the replica with name twice.
func (c *Client) changeMembership(ctx context.Context, name string, status Status, sendChange func(http.Header) error) error {
	original, _ := findReplica(status, name)
	for isOutcomeUnknown := false; ; {
		err := sendChange(http.Header{ExpectedMembershipVersionHeader: {status.MembershipVersion}})
		if err != nil && isOutcomeUnknown && !IsOutcomeUnknown(err) {
			err = transport.MarkOutcomeUnknown(err)
		}
		if !HasStatus(err, http.StatusPreconditionFailed) {
			return err
		}
		isOutcomeUnknown = IsOutcomeUnknown(err)
		latest, statusErr := c.GetStatus(ctx)
		current, _ := findReplica(latest, name)
		isUnchanged := current.ID != 0 && current.ID == original.ID && current.Replica == original.Replica // Ids are never reused.
		if statusErr != nil || latest.MembershipVersion == status.MembershipVersion || (isOutcomeUnknown && !isUnchanged) {
			return err
		}
		status = latest
	}
}
