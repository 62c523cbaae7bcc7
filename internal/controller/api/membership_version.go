package api

import (
	"fmt"
	"strconv"
	"strings"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
)

// formatMembershipVersion includes the cluster id, because log indexes start again at a restore.
func (s *server) formatMembershipVersion(members consensus.Membership) string {
	return fmt.Sprintf("%x-%d", s.Replica.Consensus().GetStatus().ClusterID, members.Index)
}

// getReplacedIndex returns the index of this cluster's membership that r expects, or 0. Advancing that membership
// invalidates a delayed removal. A retry of r expects the former index, and so does not advance it again.
func (s *server) getReplacedIndex(r *request) uint64 {
	clusterID, _, _ := strings.Cut(s.formatMembershipVersion(consensus.Membership{}), "-")
	digits, isSameCluster := strings.CutPrefix(r.Header.Get(client.ExpectedMembershipVersionHeader), clusterID+"-")
	expectedIndex, err := strconv.ParseUint(digits, 10, 64)
	if !isSameCluster || err != nil {
		return 0
	}
	return expectedIndex
}

// checkMembershipVersion keeps a delayed request for the replica with name from undoing a later change. A request
// without the header needs hasOtherPrecondition if it could have been meant for an earlier replica with that name.
func (s *server) checkMembershipVersion(r *request, name string, hasOtherPrecondition bool) error {
	members := s.Replica.Consensus().GetMembership()
	expected, actual := r.Header.Get(client.ExpectedMembershipVersionHeader), s.formatMembershipVersion(members)
	_, isMember := members.FindByName(name)
	clusterID, _, _ := strings.Cut(actual, "-")
	isNewName := !isMember && !members.MayHaveRetiredName(name) && strings.HasPrefix(expected, clusterID+"-")
	switch {
	case expected != "" && expected != actual && !isNewName:
		return newProblem(intent.CodePreconditionFailed, "membership_version is %q, expected %.50q: the replicas have changed", actual, expected)
	case expected == "" && !hasOtherPrecondition && members.MayHaveRetiredName(name):
		return newProblem(intent.CodePreconditionFailed, "an earlier replica may have had the name %q, so the request needs the header %s "+
			"with the membership_version of the status: upgrade the client", name, client.ExpectedMembershipVersionHeader)
	default:
		return nil
	}
}
