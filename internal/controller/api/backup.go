package api

import (
	"context"
	"crypto/hmac"
	"io"
	"net/http"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/backup"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/wallclock"
)

var staleParameter = parameter{
	"stale", "boolean",
	"Accept the state of a replica that has no quorum. It may lack the latest versions. Only for clients on the replica's machine " +
		"that send the header " + client.DirectoryProofHeader + ".",
}

var forceParameter = parameter{
	"force", "boolean", "Also stop a former cluster that has a quorum, or whose switches have not dialed this one.",
}

func (s *server) listBackupRoutes() []route {
	return []route{{
		id: "get_snapshot", method: http.MethodGet, path: "/v1/snapshot", roles: administrators, consistency: localForOperators,
		summary:    "Download a backup, which includes the CA's private key",
		parameters: []parameter{staleParameter},
		handler:    newStreamHandler[string]("application/zip", s.serveSnapshot), allowsSuperseded: true,
	}, {
		id: "get_restore", method: http.MethodGet, path: "/v1/restore", roles: administrators,
		summary: "Report what releasing the latest restore would change",
		handler: newJSONHandler(s.getRestoreReport),
	}, {
		id: "fence_former_replicas", method: http.MethodPost, path: "/v1/restore/fence", roles: administrators,
		summary:    "Permanently stop the replicas of the cluster whose backup was restored",
		parameters: []parameter{forceParameter},
		handler:    newJSONHandler(s.supersedeFormerReplicas),
	}}
}

func (s *server) serveSnapshot(r *request) error {
	isStale, err := r.getBoolean(staleParameter)
	if err != nil {
		return err
	}
	// A backup holds the CA's key, and a replica without a quorum cannot know whether the token was revoked.
	if isStale && !r.isFromLocalMachine() {
		return newProblem(intent.CodeForbidden,
			"stale=true is served only to clients on the replica's machine, but the request came from %s", r.RemoteAddr)
	}
	// A replica whose state a quorum confirms always uses it, so stale cannot bypass a token's revocation there.
	if !isStale || s.Replica.Consensus().HasQuorum() && s.Replica.CheckAgreement() == nil {
		r.consistency = linearizable
		err = s.confirmToken(r)
	} else {
		err = s.prepareStaleSnapshot(r)
	}
	if err != nil {
		return err
	}
	snapshot := s.Replica.CaptureBackup()
	s.Logger.Info("backup requested", "version", snapshot.Version(), "token", r.actor.Name)
	node := s.Replica.Consensus()
	manifest := backup.Manifest{CreatedAt: wallclock.Now(), Members: node.GetMembers(), HighestEpoch: node.GetHighestEpoch()}
	writeUsage := func(file io.Writer) error { return s.Usage.ExportRecords(r.Context(), file) }
	if err := backup.Write(downloadWriter{r}, manifest, s.Replica.GetAuthority(), snapshot, writeUsage); err != nil {
		s.Logger.Warn("backup download failed", "error", err)
		panic(http.ErrAbortHandler)
	}
	return nil
}

// prepareStaleSnapshot returns nil when the state has every commit that the replica knows, and the client may read it.
func (s *server) prepareStaleSnapshot(r *request) error {
	expectedProof := client.ComputeDirectoryProof(s.Replica.GetAuthority().KeyPEM(), r.getBearerToken())
	if !hmac.Equal([]byte(r.Header.Get(client.DirectoryProofHeader)), []byte(expectedProof)) {
		return newProblem(intent.CodeForbidden, "without a quorum, stale=true needs read access to the replica's data directory "+
			"(fabricctl: --data-directory), but the header %s is missing or wrong", client.DirectoryProofHeader)
	}
	ctx, cancel := context.WithTimeout(r.Context(), quorumTimeout)
	defer cancel()
	if err := s.Replica.Consensus().WaitReplayed(ctx); err != nil {
		return err
	}
	return s.checkToken(r) // The replay may have deleted the token.
}

// A downloadWriter applies the transfer timeout to each write instead of the whole response.
type downloadWriter struct{ request *request }

func (w downloadWriter) Write(data []byte) (int, error) {
	w.request.extendWriteDeadline(0)
	return w.request.writer.Write(data)
}
