package api

import (
	"math"
	"net/http"
	"strings"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
)

// listResourceRoutes returns the routes that list and get the resources of view.
func (s *server) listResourceRoutes(view *intent.ResourceView) []route {
	path, noun := "/v1/tenants/{tenant}/"+view.Collection, strings.ReplaceAll(view.Name, "_", " ")
	list := route{
		id: "list_" + strings.ReplaceAll(view.Collection, "-", "_"), method: http.MethodGet, path: path, roles: readers,
		summary: "List a tenant's " + strings.ReplaceAll(view.Collection, "-", " "), parameters: pageParameters,
		handler: newJSONHandler(func(r *request) (any, error) {
			return readPage(s, r, view.HasNetworkFilter, false, func(state *intent.State, page intent.Page) (any, error) {
				return view.ListPage(state, r.actor, r.PathValue("tenant"), page)
			})
		}),
	}
	list.handler.responseType = view.PageType
	if view.HasNetworkFilter {
		list.parameters = networkPageParameters
	}
	if view.Get == nil {
		return []route{list}
	}
	get := route{
		id: "get_" + view.Name, method: http.MethodGet, path: path + "/{name}", roles: readers, summary: "Get a " + noun,
		handler: newJSONHandler(func(r *request) (any, error) {
			return readState(s, func(state *intent.State) (any, error) {
				return view.Get(state, r.actor, r.PathValue("tenant"), r.PathValue("name"))
			})
		}),
	}
	get.handler.responseType = view.ItemType
	if getResource := get.handler.serve; view.Name == "port" {
		get.roles, get.handler.serve = addHostRole(readers), func(r *request) (any, error) { return s.getPort(r, getResource) }
	}
	return []route{list, get}
}

// newListHandler serves a top-level collection.
func newListHandler[Item any](s *server, list func(*intent.State, intent.Actor, intent.Page) ([]Item, string, error)) handler {
	return newJSONHandler(func(r *request) (client.Page[Item], error) { return readItems(s, r, list) })
}

// newChildListHandler serves a collection of the resource that the path value parentKey names.
func newChildListHandler[Item any](
	s *server, parentKey string, list func(*intent.State, intent.Actor, string, intent.Page) ([]Item, string, error),
) handler {
	return newJSONHandler(func(r *request) (client.Page[Item], error) {
		return readItems(s, r, func(state *intent.State, actor intent.Actor, page intent.Page) ([]Item, string, error) {
			return list(state, actor, r.PathValue(parentKey), page)
		})
	})
}

func readItems[Item any](
	s *server, r *request, list func(*intent.State, intent.Actor, intent.Page) ([]Item, string, error),
) (client.Page[Item], error) {
	_, isGroup := any((*Item)(nil)).(*client.Group)
	return readPage(s, r, isGroup, isGroup, func(state *intent.State, page intent.Page) (client.Page[Item], error) {
		items, next, err := list(state, r.actor, page)
		return client.Page[Item]{Items: items, Next: next, Version: state.GetVisibleVersion(r.actor)}, err
	})
}

// readPage admits the read of a list with a network filter by the resources that it visits.
func readPage[Page any](
	s *server, r *request, hasNetworkFilter, readsWholeTenant bool, read func(*intent.State, intent.Page) (Page, error),
) (zero Page, _ error) {
	limit, err := r.getLimit(maxPageSize)
	if err != nil {
		return zero, err
	}
	page, scanLimit := intent.Page{After: r.getString(afterNameParameter), Limit: limit, Network: r.getString(networkParameter)}, 0
	if readsWholeTenant || hasNetworkFilter && page.Network != "" {
		scanLimit = math.MaxInt
	} else if hasNetworkFilter {
		scanLimit = limit
	}
	if err := s.beginResourceRead(r, scanLimit); err != nil {
		return zero, err
	}
	return readTenant(s, r, func(state *intent.State) (Page, error) { return read(state, page) })
}

// readTenant is readState after beginResourceRead. A long read does not delay the applier.
func readTenant[Result any](s *server, r *request, read func(*intent.State) (Result, error)) (result Result, err error) {
	if r.resourceCount == 0 {
		return readState(s, read)
	}
	s.Replica.ReadTenant(r.pathTenant, r.actor, func(state *intent.State) { result, err = read(state) })
	return result, err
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
	if r.query.Has(versionParameter.name) {
		return s.getPastPolicy(r)
	}
	return readTenant(s, r, func(state *intent.State) (client.Policy, error) {
		policy, err := state.GetPolicy(r.actor, r.PathValue("tenant"))
		policy.ClusterID = s.clusterID
		return policy, err
	})
}

func getIdentity(r *request) (client.Identity, error) {
	return client.Identity{Name: r.actor.Name, Role: r.actor.Role, Tenant: r.actor.TenantName, ClusterID: r.server.clusterID}, nil
}
