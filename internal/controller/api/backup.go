package api

import (
	"net/http"

	"norvale.example/fabric/internal/controller/backup"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/wallclock"
)

var staleParameter = parameter{
	"stale", "boolean",
	"Accept the state of a replica that has no quorum. It may lack the latest versions. Only for clients on the replica's machine.",
}

func (s *server) listBackupRoutes() []route {
	return []route{{
		id: "get_snapshot", method: http.MethodGet, path: "/v1/snapshot", roles: administrators, consistency: localForOperators,
		summary:    "Download a backup, which includes the CA's private key",
		parameters: []parameter{staleParameter},
		handler:    newStreamHandler[string]("application/zip", s.serveSnapshot),
	}, {
		id: "get_restore", method: http.MethodGet, path: "/v1/restore", roles: administrators,
		summary: "Report what releasing the latest restore would change",
		handler: newJSONHandler(s.getRestoreReport),
	}, {
		id: "fence_former_replicas", method: http.MethodPost, path: "/v1/restore/fence", roles: administrators,
		summary: "Permanently stop the replicas of the cluster whose backup was restored",
		handler: newJSONHandler(s.supersedeFormerReplicas),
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
	// A replica that has a quorum always uses it, so stale cannot bypass a token's revocation there.
	if !isStale || s.Replica.Consensus().GetStatus().HasQuorum {
		if _, err := s.authenticateWithQuorum(r.Context(), r.getBearerToken()); err != nil {
			return err
		}
	}
	snapshot := s.Replica.CaptureSnapshot()
	s.Logger.Info("backup requested", "version", snapshot.Version(), "token", r.actor.Name)
	manifest := backup.Manifest{CreatedAt: wallclock.Now(), Members: s.Replica.Consensus().GetMembers()}
	if err := backup.Write(downloadWriter{r}, manifest, s.Authority, snapshot); err != nil {
		s.Logger.Warn("backup download failed", "error", err)
		panic(http.ErrAbortHandler)
	}
	return nil
}

// A downloadWriter applies the transfer timeout to each write instead of the whole response.
type downloadWriter struct{ request *request }

func (w downloadWriter) Write(data []byte) (int, error) {
	w.request.extendWriteDeadline(0)
	return w.request.writer.Write(data)
}
