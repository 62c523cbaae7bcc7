package api

import (
	"context"
	"fmt"

	"github.com/go-json-experiment/json"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus/transport"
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

func (s *server) answerStatusCall(context.Context, string, []byte) ([]byte, error) {
	return encodeJSON(s.getLocalReport())
}

func (s *server) fetchReport(ctx context.Context, member client.Replica) replicaReport {
	ctx, cancel := s.Replica.Transport().WithAddressTimeout(ctx, member.PeerAddress, statusTimeout)
	defer cancel()
	var report replicaReport
	response, err := s.Replica.Transport().Call(ctx, member.Name, transport.KindStatus, nil)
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
