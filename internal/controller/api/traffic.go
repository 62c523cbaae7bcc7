package api

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica/diagnostics"
	"norvale.example/fabric/internal/controller/replica/status"
	"norvale.example/fabric/internal/controller/replica/usage"
	"norvale.example/fabric/internal/controller/usagestore"
)

const (
	// costPerUsageRead covers a TLS connection to each other voter.
	costPerUsageRead  = 2 * time.Millisecond
	costPerUsageTotal = 10 * time.Microsecond
	// costPerSurveyedHost covers a request and a response on the host's replica.
	costPerSurveyedHost = 25 * time.Microsecond
	// pendingChangeWait keeps a change that is merely in flight out of a port's problems.
	pendingChangeWait = 250 * time.Millisecond
)

var (
	afterIDParameter  = parameter{"after", "integer", "The next value of the previous page."}
	intervalParameter = parameter{"interval", "string", "minute, hour or day. Default: hour."}
)

func (s *server) listTrafficRoutes() []route {
	return []route{{
		id: "get_usage", method: http.MethodGet, path: "/v1/tenants/{tenant}/usage", roles: readers,
		summary: "Get the bytes of all ports that a tenant has or has had",
		handler: newJSONHandler(s.getUsage),
	}, {
		id: "get_port_usage", method: http.MethodGet, path: "/v1/tenants/{tenant}/ports/{name}/usage", roles: readers,
		summary: "Get the bytes of a port",
		handler: newJSONHandler(s.getPortUsage),
	}, {
		id: "list_port_usage", method: http.MethodGet, path: "/v1/tenants/{tenant}/usage/ports", roles: readers,
		summary:    "List the bytes of a tenant's ports by id, including deleted ones",
		parameters: []parameter{afterIDParameter, limitParameter},
		handler:    newJSONHandler(s.listPortUsage),
	}, {
		id: "list_usage_samples", method: http.MethodGet, path: "/v1/tenants/{tenant}/usage/samples", roles: readers,
		summary:    "List a tenant's recent bytes by interval",
		parameters: []parameter{intervalParameter},
		handler:    newJSONHandler(s.listUsageSamples),
	}, {
		id: "list_usage", method: http.MethodGet, path: "/v1/usage/tenants", roles: operators,
		summary:    "List the bytes of all tenants by id, including deleted ones",
		parameters: []parameter{afterIDParameter, limitParameter},
		handler:    newJSONHandler(s.listUsage),
	}, {
		id: "get_port_status", method: http.MethodGet, path: "/v1/tenants/{tenant}/ports/{name}/status", roles: readers,
		summary: "Get a port's attachment, counts and problems",
		handler: newJSONHandler(s.getPortStatus),
	}, {
		id: "get_rule_hits", method: http.MethodGet, path: "/v1/tenants/{tenant}/networks/{name}/rule-hits", roles: readers,
		summary: "Count the packets that each rule of a network has decided",
		handler: newJSONHandler(s.getRuleHits),
	}}
}

// chargeInAdvance admits work that waits for other replicas or for switches.
func (s *server) chargeInAdvance(r *request, cost time.Duration) error {
	if !s.Usage.IsEnabled() {
		return newProblem(intent.CodeStateConflict, "usage, port status and rule hits need feature level %d: finish the upgrade", intent.Level4)
	}
	if err := s.beginResourceRead(r, 0); err != nil {
		return err
	}
	r.workCost += cost
	s.finishWork(r, 0)
	return nil
}

func toUsageBytes(bytes usagestore.Bytes) client.UsageBytes {
	return client.UsageBytes{InternalSentBytes: bytes[0], OutsideSentBytes: bytes[1], OutsideReceivedBytes: bytes[2]}
}

// readUsage returns the ports of a tenant, or with tenantID 0 the tenants.
func (s *server) readUsage(r *request, tenantID uint64, ids []uint64, names []string) (items []client.Usage, err error) {
	if err := s.chargeInAdvance(r, costPerUsageRead+time.Duration(len(ids))*costPerUsageTotal); err != nil {
		return nil, err
	}
	totals, err := s.Usage.ReadTotals(r.Context(), tenantID, ids)
	for index, total := range totals {
		items = append(items, client.Usage{ID: ids[index], Name: names[index], UsageBytes: toUsageBytes(total)})
	}
	return items, cmp.Or(s.checkToken(r), err)
}

func (s *server) readSingleUsage(r *request, tenantID, id uint64, name string) (result client.Usage, err error) {
	items, err := s.readUsage(r, tenantID, []uint64{id}, []string{name})
	if err != nil {
		return result, err
	}
	s.Replica.ReadLocal(func(state *intent.State) {
		items[0].CollectionIntervalMilliseconds = usage.GetCollectionInterval(state.CountHosts()).Milliseconds()
	})
	return items[0], nil
}

func (s *server) getUsage(r *request) (client.Usage, error) {
	tenant, err := s.getTenant(r)
	if err != nil {
		return client.Usage{}, err
	}
	return s.readSingleUsage(r, 0, tenant.ID, tenant.Name)
}

func (s *server) getPortUsage(r *request) (client.Usage, error) {
	var tenantID uint64
	port, err := readState(s, func(state *intent.State) (*intent.Port, error) {
		port, err := state.ResolvePort(r.actor, r.PathValue("tenant"), r.PathValue("name"))
		if err == nil {
			tenantID = state.GetNetworkByID(port.NetworkID).TenantID
		}
		return port, err
	})
	if err != nil {
		return client.Usage{}, err
	}
	return s.readSingleUsage(r, tenantID, port.ID, port.Name)
}

func (r *request) getIDPageParameters() (afterID uint64, limit int, err error) {
	if text := r.getString(afterIDParameter); text != "" {
		if afterID, err = strconv.ParseUint(text, 10, 64); err != nil {
			return 0, 0, newFieldProblem(afterIDParameter.name, "invalid value %.100q, expected an id", text)
		}
	}
	limit, err = r.getLimit(maxUsagePageSize)
	return afterID, limit, err
}

// readUsagePage is readUsage for a page of ids from this voter's store.
func (s *server) readUsagePage(r *request, tenantID uint64, nameIDs func([]uint64) ([]string, error)) (page client.Page[client.Usage], err error) {
	afterID, limit, err := r.getIDPageParameters()
	if err != nil {
		return page, err
	}
	ids, err := s.Usage.ListIDs(r.Context(), tenantID, afterID, limit)
	if err != nil {
		return page, err
	}
	names, err := nameIDs(ids.IDs)
	if err != nil {
		return page, err
	}
	if ids.HasMore {
		page.Next = strconv.FormatUint(ids.IDs[len(ids.IDs)-1], 10)
	}
	s.Replica.ReadLocal(func(state *intent.State) { page.Version = state.GetVisibleVersion(r.actor) })
	page.Items, err = s.readUsage(r, tenantID, ids.IDs, names)
	return page, err
}

func (s *server) listPortUsage(r *request) (client.Page[client.Usage], error) {
	tenant, err := s.getTenant(r)
	if err != nil {
		return client.Page[client.Usage]{}, err
	}
	return s.readUsagePage(r, tenant.ID, func(portIDs []uint64) ([]string, error) {
		if err := s.beginResourceRead(r, math.MaxInt); err != nil {
			return nil, err
		}
		defer s.finishWork(r, 0)
		return readTenant(s, r, func(state *intent.State) ([]string, error) { return state.NamePorts(tenant.ID, portIDs), nil })
	})
}

func (s *server) listUsage(r *request) (client.Page[client.Usage], error) {
	return s.readUsagePage(r, 0, func(tenantIDs []uint64) ([]string, error) {
		return readState(s, func(state *intent.State) ([]string, error) {
			names := make([]string, len(tenantIDs))
			for index, tenantID := range tenantIDs {
				if tenant := state.GetTenantByID(tenantID); tenant != nil {
					names[index] = tenant.Name
				}
			}
			return names, nil
		})
	})
}

func (s *server) listUsageSamples(r *request) (list client.List[client.UsageSample], err error) {
	interval := cmp.Or(r.getString(intervalParameter), "hour")
	index := slices.IndexFunc(usagestore.Resolutions, func(resolution usagestore.Resolution) bool { return resolution.Name == interval })
	if index < 0 {
		return list, newFieldProblem(intervalParameter.name, "invalid value %.100q, expected minute, hour or day", interval)
	}
	tenant, err := s.getTenant(r)
	if err == nil {
		err = s.chargeInAdvance(r, time.Duration(usagestore.Resolutions[index].Count)*costPerReadResource)
	}
	if err != nil {
		return list, err
	}
	samples, err := s.Usage.ListSamples(r.Context(), tenant.ID, index)
	for _, sample := range samples {
		list.Items = append(list.Items, client.UsageSample{StartTime: sample.StartTime, UsageBytes: toUsageBytes(sample.Bytes)})
	}
	return list, err
}

func (s *server) getPortStatus(r *request) (client.PortStatus, error) {
	if err := s.chargeInAdvance(r, costPerTrace); err != nil {
		return client.PortStatus{}, err
	}
	portStatus, err := s.Diagnostics.GetPortStatus(r.Context(), r.actor, r.PathValue("tenant"), r.PathValue("name"))
	if err != nil {
		return portStatus, err
	}
	query := status.EnforcementQuery{Tenant: r.PathValue("tenant"), Version: s.Replica.Version(), Wait: pendingChangeWait}
	enforcement, err := s.waitForEnforcement(r, query)
	if err == nil && !enforcement.Enforced {
		portStatus.Problems = append(portStatus.Problems, diagnostics.DescribePendingChange(enforcement.Pending))
	}
	return portStatus, err
}

func (s *server) getRuleHits(r *request) (client.NetworkRuleHits, error) {
	var spanSize int
	network, err := readState(s, func(state *intent.State) (client.Network, error) {
		network, err := state.GetNetwork(r.actor, r.PathValue("tenant"), r.PathValue("name"))
		spanSize = state.GetSpanSize(network.ID)
		return network, err
	})
	if err != nil {
		return client.NetworkRuleHits{}, err
	}
	if err := s.chargeInAdvance(r, costPerTrace); err != nil {
		return client.NetworkRuleHits{}, err
	}
	if !s.RuleHits.IsCached(network.ID) {
		// Admission by its own estimate makes a wide survey bulk work, for which the tenant's small reads do not wait.
		if err := s.beginWork(r, time.Duration(spanSize)*costPerSurveyedHost); err != nil {
			return client.NetworkRuleHits{}, err
		}
		s.finishWork(r, 0)
	}
	hits, err := s.RuleHits.CountHits(r.Context(), r.actor, network.ID)
	return hits, cmp.Or(s.checkToken(r), err)
}
