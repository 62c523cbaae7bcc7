package api

import (
	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
)

// The limits of a host. It may start or migrate 500 VMs at once.
const (
	hostRequestRate, hostBurstSeconds = 50, 60
	maxHostOperationCount             = 64
)

// authenticateHost verifies a host token. It sets the actor of r, and limits it so that a compromised host cannot fill the log.
func (s *server) authenticateHost(r *request, token string) error {
	subject, err := s.Credentials.VerifyHostToken(token)
	if err != nil {
		return newProblem(intent.CodeUnauthenticated, "%v", err)
	}
	if !s.hostLimiter.Take(subject.ID, hostRequestRate, 1) {
		return newProblem(codeRateLimited, "host %q exceeds its limit of %d requests per second", subject.Name, hostRequestRate)
	}
	// The host may have enrolled through another replica a moment ago.
	if err := s.waitForQuorum(r.Context(), quorumTimeout); err != nil {
		return err
	}
	r.actor, err = readState(s, func(state *intent.State) (intent.Actor, error) {
		if host := state.GetHostByID(subject.ID); host != nil && subject.EnrolledVersion != 0 && subject.EnrolledVersion < host.EnrolledVersion {
			return intent.Actor{}, newProblem(intent.CodeUnauthenticated,
				"host %q was enrolled again or changed its address in version %d, but this certificate is from version %d: enroll this machine again",
				host.Name, host.EnrolledVersion, subject.EnrolledVersion)
		}
		return state.AuthenticateHost(subject.ID)
	})
	r.consistency = checkedAtCommit // The state is confirmed, and no route may answer a host without a quorum.
	return err
}

// getPort serves a host only the ports that are granted or bound to it.
func (s *server) getPort(r *request, getResource func(*request) (any, error)) (any, error) {
	if !r.actor.IsHost() {
		return getResource(r)
	}
	return readState(s, func(state *intent.State) (client.Port, error) {
		return state.GetHostPort(r.actor, r.PathValue("tenant"), r.PathValue("name"))
	})
}

// mayReadHosts reports whether a response to r may list hosts.
func (r *request) mayReadHosts() bool { return !r.isFromTenant() && !r.actor.IsHost() }
