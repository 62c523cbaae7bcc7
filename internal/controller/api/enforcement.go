package api

import (
	"context"
	"fmt"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica/status"
)

// tokenCheckInterval bounds the time for which a wait outlasts its token.
const tokenCheckInterval = 100 * time.Millisecond

func (s *server) getEnforcement(r *request) (enforcement client.Enforcement, err error) {
	query, err := r.parseEnforcementQuery()
	if err != nil {
		return enforcement, err
	}
	query.Version, err = parseVersion("version", r.PathValue("version"))
	if err != nil {
		return enforcement, err
	}
	if err := s.loadStoredEntries(r, []uint64{query.Version}); err != nil {
		return enforcement, err
	}
	s.Replica.ReadLocal(func(state *intent.State) { err = state.CheckVersionAccess(r.actor, query.Version, r.storedEntries) })
	if err != nil {
		return enforcement, err
	}
	return s.waitForEnforcement(r, query)
}

// A tenantCursor identifies the changes of one tenant up to one version. It has the id because names are reused.
type tenantCursor struct{ tenantID, version uint64 }

func (c tenantCursor) String() string { return fmt.Sprintf("%d.%d", c.tenantID, c.version) }

func (s *server) getTenantEnforcement(r *request) (enforcement client.Enforcement, err error) {
	query, err := r.parseEnforcementQuery()
	if err != nil {
		return enforcement, err
	}
	cursor, err := s.resolveTenantCursor(r, r.getString(cursorParameter))
	if err != nil {
		return enforcement, err
	}
	query.Tenant, query.Version = r.PathValue("tenant"), cursor.version
	enforcement, err = s.waitForEnforcement(r, query)
	if err != nil {
		return enforcement, err
	}
	if !enforcement.Enforced {
		enforcement.Cursor = cursor.String()
	}
	// The answer must not be that of the next tenant with the same name.
	_, err = s.resolveTenantCursor(r, cursor.String())
	return enforcement, err
}

// resolveTenantCursor checks that text is a cursor of the request's tenant. Empty text selects all changes so far.
func (s *server) resolveTenantCursor(r *request, text string) (tenantCursor, error) {
	current, err := readState(s, func(state *intent.State) (tenantCursor, error) {
		tenant, err := state.GetTenant(r.actor, r.PathValue("tenant"))
		return tenantCursor{tenant.ID, state.Version()}, err
	})
	if err != nil || text == "" {
		return current, err
	}
	var cursor tenantCursor
	_, err = fmt.Sscanf(text, "%d.%d", &cursor.tenantID, &cursor.version)
	if err != nil || cursor.String() != text {
		return cursor, newFieldProblem(cursorParameter.name, "invalid value %.100q, expected the cursor of an earlier response", text)
	}
	if cursor.tenantID != current.tenantID {
		return cursor, newProblem(intent.CodeNotFound, "tenant %q with id %d does not exist", r.PathValue("tenant"), cursor.tenantID)
	}
	// Every host passes the number of a version that a restore discarded, without enforcing its changes.
	return readState(s, func(state *intent.State) (tenantCursor, error) {
		return cursor, state.CheckVersionCommitted(cursor.version)
	})
}

func (r *request) parseEnforcementQuery() (status.EnforcementQuery, error) {
	wait, err := r.getWait()
	if err == nil && r.isFromTenant() && r.query.Has(hostParameter.name) {
		err = newProblem(intent.CodeForbidden, "a tenant token cannot use the parameter %s", hostParameter.name)
	}
	return status.EnforcementQuery{Host: r.getString(hostParameter), Wait: wait}, err
}

// waitForCommittedVersion returns an error only if the token became invalid while the version was pending. Any other
// failure of the wait must not replace the version with an error.
func (s *server) waitForCommittedVersion(r *request, version uint64, wait time.Duration) (*client.Enforcement, error) {
	enforcement, err := s.waitForEnforcement(r, status.EnforcementQuery{Version: version, Wait: wait})
	if err == nil || enforcement.Enforced {
		return &enforcement, nil
	}
	problem := convertError(err)
	if problem.Code != string(intent.CodeUnauthenticated) {
		if len(enforcement.Pending) == 0 { // The replica cannot know the switches.
			enforcement.Pending, enforcement.Local = []client.PendingHost{{Reason: client.ReasonNoQuorum}}, true
		}
		return &enforcement, nil
	}
	problem.Detail = fmt.Sprintf("version %d is committed, but its wait ended: %s", version, problem.Detail)
	problem.CommittedVersion = version
	return nil, problem
}

func (s *server) waitForEnforcement(r *request, query status.EnforcementQuery) (enforcement client.Enforcement, err error) {
	s.waitForVersions(r, query, []uint64{query.Version}, func(results []status.VersionResult) {
		enforcement, err = results[0].Enforcement, results[0].Err
	})
	return enforcement, err
}

// waitForVersions is status.Reader.WaitForVersions for the actor of r. It ends with the token's error as soon as the token is revoked or
// expires.
func (s *server) waitForVersions(r *request, query status.EnforcementQuery, versions []uint64, report func([]status.VersionResult)) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	// Most waits end before the first check, and start no goroutine.
	monitor := time.AfterFunc(tokenCheckInterval, func() {
		s.waitUntilTokenInvalid(ctx, r)
		cancel()
	})
	defer monitor.Stop()

	query.Actor, query.StoredEntries, query.Meter = r.actor, r.storedEntries, newQueryMeter(r, len(versions))
	s.Status.WaitForVersions(ctx, query, versions, func(results []status.VersionResult) {
		tokenErr, isLocal := s.checkToken(r), s.isAnswerLocal(r)
		for index := range results {
			results[index].Enforcement.Local = isLocal
			s.restrictResult(r, &results[index], tokenErr)
		}
		report(results)
	})
}

// isAnswerLocal reports whether an answer to r may lack acknowledgments or machine faults that a majority knows.
func (s *server) isAnswerLocal(r *request) bool {
	node := s.Replica.Consensus()
	return !node.HasQuorum() || s.Replica.CheckAgreement() != nil || r.isUnconfirmed && node.GetConfirmedTime().Before(r.startTime)
}

// restrictResult reduces result to what the actor of r may see.
func (s *server) restrictResult(r *request, result *status.VersionResult, tokenErr error) {
	enforcement := &result.Enforcement
	switch {
	case tokenErr != nil:
		enforcement.Pending, result.Err = nil, tokenErr
	case len(enforcement.Pending) == 0:
	case !r.mayReadHosts():
		// Even the number of hosts would describe the placement of a peered tenant's ports.
		enforcement.Pending = []client.PendingHost{{Reason: "pending"}}
	}
}

// waitUntilTokenInvalid also returns when ctx ends.
func (s *server) waitUntilTokenInvalid(ctx context.Context, r *request) {
	ticker := time.NewTicker(tokenCheckInterval)
	defer ticker.Stop()
	for {
		if s.checkToken(r) != nil {
			return
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}
