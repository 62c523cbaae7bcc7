package api

import (
	"math"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
)

// newGetHandler serves the resource that the path values tenant and name identify.
func newGetHandler[Resource any](s *server, get func(*intent.State, intent.Actor, string, string) (Resource, error)) handler {
	return newJSONHandler(func(r *request) (Resource, error) {
		return readState(s, func(state *intent.State) (Resource, error) {
			return get(state, r.actor, r.PathValue("tenant"), r.PathValue("name"))
		})
	})
}

// newListHandler serves a top-level collection.
func newListHandler[Item any](s *server, list func(*intent.State, intent.Actor, intent.Page) ([]Item, string, error)) handler {
	return newJSONHandler(func(r *request) (client.Page[Item], error) { return readPage(s, r, list) })
}

// newChildListHandler serves a collection of the resource that the path value parentKey names.
func newChildListHandler[Item any](
	s *server, parentKey string, list func(*intent.State, intent.Actor, string, intent.Page) ([]Item, string, error),
) handler {
	return newJSONHandler(func(r *request) (client.Page[Item], error) {
		return readPage(s, r, func(state *intent.State, actor intent.Actor, page intent.Page) ([]Item, string, error) {
			return list(state, actor, r.PathValue(parentKey), page)
		})
	})
}

func readPage[Item any](
	s *server, r *request, list func(*intent.State, intent.Actor, intent.Page) ([]Item, string, error),
) (client.Page[Item], error) {
	limit, err := r.getLimit(maxPageSize)
	if err != nil {
		return client.Page[Item]{}, err
	}
	page := intent.Page{After: r.getString(afterNameParameter), Limit: limit, Network: r.getString(networkParameter)}
	if err := s.beginResourceRead(r, getScanLimit[Item](page)); err != nil {
		return client.Page[Item]{}, err
	}
	return readTenant(s, r, func(state *intent.State) (client.Page[Item], error) {
		items, next, err := list(state, r.actor, page)
		return client.Page[Item]{Items: items, Next: next, Version: state.GetVisibleVersion(r.actor)}, err
	})
}

// readTenant is readState after beginResourceRead. A long read does not delay the applier.
func readTenant[Result any](s *server, r *request, read func(*intent.State) (Result, error)) (result Result, err error) {
	if r.resourceCount == 0 {
		return readState(s, read)
	}
	s.Replica.ReadTenant(r.pathTenant, r.actor, func(state *intent.State) { result, err = read(state) })
	return result, err
}

// getScanLimit returns the most ports and rules that reading page visits.
func getScanLimit[Item any](page intent.Page) int {
	switch any((*Item)(nil)).(type) {
	case *client.Port, *client.Rule, *client.Group:
		if page.Network != "" {
			return math.MaxInt
		}
		return page.Limit
	default:
		return 0
	}
}

func (s *server) getTenant(r *request) (client.Tenant, error) {
	return readState(s, func(state *intent.State) (client.Tenant, error) {
		return state.GetTenant(r.actor, r.PathValue("tenant"))
	})
}

func (s *server) getPolicy(r *request) (client.Policy, error) {
	if err := s.beginResourceRead(r, math.MaxInt); err != nil {
		return client.Policy{}, err
	}
	return readTenant(s, r, func(state *intent.State) (client.Policy, error) {
		return state.GetPolicy(r.actor, r.PathValue("tenant"))
	})
}

func getIdentity(r *request) (client.Identity, error) {
	return client.Identity{Name: r.actor.Name, Role: r.actor.Role, Tenant: r.actor.TenantName}, nil
}
