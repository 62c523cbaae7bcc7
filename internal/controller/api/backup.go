package api

import (
	"net/http"

	"norvale.example/fabric/client"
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
		summary: "Report what confirming the latest restore would change",
		handler: newJSONHandler(s.getRestoreReport),
	}, {
		id: "fence_former_replicas", method: http.MethodPost, path: "/v1/restore/fence", roles: administrators,
		summary: "Permanently stop the replicas of the cluster whose backup was restored",
		handler: newJSONHandler(s.fenceFormerReplicas),
	}}
}

func (s *server) serveSnapshot(r *request) error {
	isStale, err := r.getBoolean(staleParameter)
	if err != nil {
		return err
	}
	// A backup holds the CA's key, and a replica without a quorum cannot know whether the token was revoked.
	if isStale && !r.isFromLocalMachine() {
		return newProblem(intent.CodeForbidden, "stale=true is served only to clients on the replica's machine, but the request came from %s", r.RemoteAddr)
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

func (s *server) getRestoreReport(r *request) (client.RestoreReport, error) {
	report, err := readState(s, func(state *intent.State) (client.RestoreReport, error) {
		restore, exists := state.GetLastRestore()
		if !exists {
			return client.RestoreReport{}, newProblem(intent.CodeNotFound, "this cluster was not restored from a backup")
		}
		tokens, _, err := state.ListTokens(r.actor, intent.Page{})
		return client.RestoreReport{BackupVersion: restore.BackupVersion, Version: restore.Version, Held: !restore.Released, Tokens: tokens}, err
	})
	if err != nil {
		return report, err
	}
	r.extendWriteDeadline(maxWait)
	report.Hosts, err = s.Replica.GetRestoreReport(r.Context())
	return report, err
}

func (s *server) fenceFormerReplicas(r *request) (result client.FenceResult, _ error) {
	for _, member := range s.Replica.Consensus().FenceFormerMembers(r.Context()) {
		result.Unreachable = append(result.Unreachable, toClientReplica(member))
	}
	s.Logger.Info("former replicas fenced", "unreachable_count", len(result.Unreachable), "token", r.actor.Name)
	return result, nil
}
