package api

import (
	"context"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/intent"
)

const replicaReportFormatVersion = 1

// A replicaReport is a replica's answer to a transport.KindStatus call.
type replicaReport struct {
	FormatVersion   int    `json:"format_version"`
	Role            string `json:"role"`
	Detail          string `json:"detail"`
	Term            uint64 `json:"term"`
	Version         uint64 `json:"version"`
	StateHash       string `json:"state_hash"`
	SoftwareVersion string `json:"software_version"`
	// IsTokenDeleted answers the tokenQuery of the call.
	IsTokenDeleted bool `json:"is_token_deleted,omitzero"`
}

// A tokenQuery is the body of a transport.KindStatus call. It names a token that exists at Version. Earlier releases ignore it.
type tokenQuery struct {
	TokenID uint64 `json:"token_id"`
	Version uint64 `json:"version"`
}

func (report replicaReport) copyTo(status *client.ReplicaStatus) {
	status.Role, status.Detail, status.SoftwareVersion = report.Role, report.Detail, report.SoftwareVersion
	status.Term, status.Version, status.StateHash = report.Term, report.Version, report.StateHash
}

func (s *server) getLocalReport() replicaReport {
	status := s.Replica.Consensus().GetStatus()
	history := s.Replica.GetHashChain()
	return replicaReport{
		FormatVersion:   replicaReportFormatVersion,
		Role:            string(status.Role),
		Detail:          status.Detail,
		Term:            status.Term,
		Version:         history.Version(),
		StateHash:       history.GetLastHash().String(),
		SoftwareVersion: s.SoftwareVersion,
	}
}

func (s *server) answerStatusCall(_ context.Context, _ string, body []byte) ([]byte, error) {
	report, query := s.getLocalReport(), tokenQuery{}
	if json.Unmarshal(body, &query) == nil && query.TokenID != 0 {
		s.Replica.ReadLocal(func(state *intent.State) { // No token has expired at the zero time.
			report.IsTokenDeleted = state.Version() > query.Version && state.CheckToken(intent.Actor{TokenID: query.TokenID}, time.Time{}) != nil
		})
	}
	return encodeJSON(report)
}

func (s *server) fetchReport(ctx context.Context, member client.Replica, query tokenQuery) replicaReport {
	ctx, cancel := s.Replica.Transport().WithAddressTimeout(ctx, member.PeerAddress, statusTimeout)
	defer cancel()
	var report replicaReport
	body, _ := encodeJSON(query) // Integers are always encodable.
	response, err := s.Replica.Transport().Call(ctx, member.Name, transport.KindStatus, body)
	if err == nil {
		err = json.Unmarshal(response, &report)
	}
	if err == nil && report.FormatVersion != replicaReportFormatVersion {
		err = fmt.Errorf("status report has format_version %d, expected %d", report.FormatVersion, replicaReportFormatVersion)
	}
	if err != nil {
		return replicaReport{Role: client.ReplicaRoleUnreachable, Detail: err.Error()}
	}
	return report
}
