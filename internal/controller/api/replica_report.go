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
	SoftwareVersion string `json:"software_version"`
}

func (report replicaReport) copyTo(status *client.ReplicaStatus) {
	status.Role, status.Detail, status.SoftwareVersion = report.Role, report.Detail, report.SoftwareVersion
	status.Term, status.Version = report.Term, report.Version
}

func (s *server) getLocalReport() replicaReport {
	status := s.Replica.Consensus().GetStatus()
	return replicaReport{
		FormatVersion:   replicaReportFormatVersion,
		Role:            string(status.Role),
		Detail:          status.Detail,
		Term:            status.Term,
		Version:         s.Replica.Version(),
		SoftwareVersion: s.SoftwareVersion,
	}
}

func (s *server) answerStatusCall(context.Context, string, []byte) ([]byte, error) {
	return encodeJSON(s.getLocalReport())
}

func (s *server) fetchReport(ctx context.Context, replicaName string) replicaReport {
	var report replicaReport
	response, err := s.Replica.Transport().Call(ctx, replicaName, transport.KindStatus, nil)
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
