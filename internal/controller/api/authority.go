package api

import (
	"net/http"

	"norvale.example/fabric/client"
)

func (s *server) listAuthorityRoutes() []route {
	return []route{{
		id: "get_authority", method: http.MethodGet, path: "/v1/authority", roles: operators,
		summary: "Get the cluster's CA, and the nodes that have not acknowledged the latest step of its rotation",
		handler: newJSONHandler(func(r *request) (client.AuthorityStatus, error) { return s.Rotation.GetStatus(r.Context()) }),
	}, {
		id: "advance_authority", method: http.MethodPost, path: "/v1/authority", roles: administrators,
		summary: "Take one step of the CA's rotation",
		handler: newBodyHandler(s.advanceAuthority),
	}}
}

func (s *server) advanceAuthority(r *request, step *client.AuthorityStep) (status client.AuthorityStatus, err error) {
	command, err := s.Rotation.BuildCommand(r.Context(), r.actor, step)
	if command != nil {
		if _, err = s.commitCommand(r, *command); err != nil && convertError(err).Status == http.StatusPreconditionFailed {
			_, err = s.Rotation.BuildCommand(r.Context(), r.actor, step) // An earlier attempt may have committed the step meanwhile.
		}
	}
	if err != nil {
		return status, err
	}
	r.hasCommitted = true
	return s.Rotation.GetStatus(r.Context())
}
