package api

import (
	"net/http"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
)

var (
	waitParameter         = parameter{"wait", "string", "Longest time to wait for enforcement, such as 2s."}
	dryRunParameter       = parameter{"dry_run", "boolean", "Validate the transaction without committing it."}
	hostParameter         = parameter{"host", "string", "Consider only this switch."}
	cursorParameter       = parameter{"cursor", "string", "The cursor of an earlier response: ignore the changes since then."}
	limitParameter        = parameter{"limit", "integer", "Most items in the page."}
	afterNameParameter    = parameter{"after", "string", "The next value of the previous page."}
	afterVersionParameter = parameter{"after", "integer", "Start after this version. Default: at the oldest retained version."}
	beforeParameter       = parameter{"before", "integer", "List the versions below this one, newest first."}
	networkParameter      = parameter{"network", "string", "Select the items of this network."}
	tenantParameter       = parameter{"tenant", "string", "Select the changes of this tenant."}
	localParameter        = parameter{"local", "boolean", "Send no message to other replicas, and omit what only they know."}

	pageParameters        = []parameter{afterNameParameter, limitParameter}
	networkPageParameters = []parameter{afterNameParameter, limitParameter, networkParameter}
)

func (s *server) listRoutes() []route {
	return slices.Concat(
		s.listPolicyRoutes(), s.listBatchRoutes(), s.listTenantRoutes(), s.listHostRoutes(), s.listClusterRoutes(), s.listBackupRoutes(),
		s.listUsageRoutes(), s.listTrafficRoutes(), s.listSearchRoutes(), s.listAuthorityRoutes(),
	)
}

func (s *server) listPolicyRoutes() []route {
	return []route{{
		id: "commit_transaction", method: http.MethodPost, path: "/v1/transactions", roles: addHostRole(writers), consistency: checkedAtCommit,
		summary:    "Apply all operations as one version, or none",
		parameters: []parameter{waitParameter, dryRunParameter},
		handler:    newBodyHandler(s.commitTransaction),
	}, {
		id: "get_version", method: http.MethodGet, path: "/v1/versions/{version}", roles: readers,
		summary:    "Get the old and new values of the resources that a version changed",
		parameters: []parameter{tenantParameter, afterNameParameter},
		handler:    newJSONHandler(s.getVersion),
	}, {
		id: "get_enforcement", method: http.MethodGet, path: "/v1/versions/{version}/enforcement", roles: addHostRole(readers),
		consistency: localWithoutQuorum,
		summary:     "List the switches on which a version is pending",
		parameters:  []parameter{waitParameter, hostParameter},
		handler:     newJSONHandler(s.getEnforcement),
	}, {
		id: "get_tenant_enforcement", method: http.MethodGet, path: "/v1/tenants/{tenant}/enforcement", roles: readers,
		summary:    "List the switches on which any change of a tenant is pending",
		parameters: []parameter{waitParameter, hostParameter, cursorParameter},
		handler:    newJSONHandler(s.getTenantEnforcement),
	}, {
		id: "list_history", method: http.MethodGet, path: "/v1/history", roles: readers,
		summary:    "List who changed what in which version",
		parameters: []parameter{afterVersionParameter, beforeParameter, limitParameter, tenantParameter},
		handler:    newJSONHandler(s.listHistory),
	}, {
		id: "watch_history", method: http.MethodGet, path: "/v1/watch", roles: readers,
		summary:    "Stream the history as it grows, one event per line",
		parameters: []parameter{afterVersionParameter, tenantParameter},
		handler:    newStreamHandler[client.WatchEvent](contentTypeNDJSON, s.watchHistory),
	}, {
		id: "get_identity", method: http.MethodGet, path: "/v1/identity", roles: addHostRole(readers), consistency: confirmedIfPossible,
		summary: "Describe the request's token",
		handler: newJSONHandler(getIdentity),
	}, {
		id: "trace_packet", method: http.MethodPost, path: "/v1/tenants/{tenant}/trace", roles: readers,
		summary: "Give the verdict for a packet, by the desired state and by the installed tables",
		handler: newBodyHandler(s.tracePacket),
	}}
}

func (s *server) listBatchRoutes() []route {
	return []route{{
		id: "create_session", method: http.MethodPost, path: "/v1/sessions", roles: writers, consistency: checkedAtCommit,
		summary: "Create a session, which orders batches",
		handler: newJSONHandler(s.createSession),
		cost:    costPerSession,
	}, {
		id: "commit_batch", method: http.MethodPost, path: "/v1/batches", roles: writers, consistency: checkedAtCommit,
		summary:    "Apply independent transactions in order, at most once",
		parameters: []parameter{waitParameter},
		handler:    s.newBatchHandler(),
	}, {
		id: "stream_enforcement", method: http.MethodPost, path: "/v1/enforcement", roles: readers, consistency: localWithoutQuorum,
		summary:    "Stream one line for each version, when it is enforced or the wait ends",
		parameters: []parameter{waitParameter},
		handler:    s.newEnforcementStreamHandler(),
	}}
}

func (s *server) listTenantRoutes() []route {
	routes := []route{{
		id: "list_tenants", method: http.MethodGet, path: "/v1/tenants", roles: readers,
		summary:    "List tenants",
		parameters: pageParameters,
		handler:    newListHandler(s, (*intent.State).ListTenants),
	}, {
		id: "get_tenant", method: http.MethodGet, path: "/v1/tenants/{tenant}", roles: readers,
		summary: "Get a tenant and its quota",
		handler: newJSONHandler(s.getTenant),
	}, {
		id: "get_policy", method: http.MethodGet, path: "/v1/tenants/{tenant}/policy", roles: readers,
		summary:    "Get all resources of a tenant at one version",
		parameters: []parameter{versionParameter},
		handler:    newJSONHandler(s.getPolicy),
	}, {
		id: "list_groups", method: http.MethodGet, path: "/v1/tenants/{tenant}/groups", roles: readers,
		summary:    "List a tenant's groups",
		parameters: networkPageParameters,
		handler:    newChildListHandler(s, "tenant", (*intent.State).ListGroups),
	}}
	for _, view := range intent.ResourceViews {
		routes = append(routes, s.listResourceRoutes(view)...)
	}
	return routes
}

func (s *server) listHostRoutes() []route {
	return []route{{
		id: "list_hosts", method: http.MethodGet, path: "/v1/hosts", roles: operators,
		summary:    "List hosts and the state of their switches",
		parameters: pageParameters,
		handler:    newJSONHandler(s.listHosts),
	}, {
		id: "get_host", method: http.MethodGet, path: "/v1/hosts/{host}", roles: operators,
		summary: "Get a host and the state of its switch",
		handler: newJSONHandler(s.getHost),
	}, {
		id: "list_host_ports", method: http.MethodGet, path: "/v1/hosts/{host}/ports", roles: operators,
		summary:    "List the ports bound to a host",
		parameters: pageParameters,
		handler:    newChildListHandler(s, "host", (*intent.State).ListHostPorts),
	}, {
		id: "get_host_table", method: http.MethodGet, path: "/v1/hosts/{host}/table", roles: operators,
		summary: "Dump the table installed on a switch",
		handler: newSwitchHandler(s.Diagnostics.GetHostTable),
	}, {
		id: "get_host_difference", method: http.MethodGet, path: "/v1/hosts/{host}/difference", roles: operators,
		summary: "Compare a switch's table with its target",
		handler: newSwitchHandler(s.Diagnostics.GetHostDifference),
	}, {
		id: "get_host_connections", method: http.MethodGet, path: "/v1/hosts/{host}/connections", roles: operators,
		summary: "List the connections that a switch tracks",
		handler: newSwitchHandler(s.Diagnostics.GetHostConnections),
	}, {
		id: "get_host_counters", method: http.MethodGet, path: "/v1/hosts/{host}/counters", roles: operators,
		summary: "Get a switch's packet and drop counters",
		handler: newSwitchHandler(s.Diagnostics.GetHostCounters),
	}, {
		id: "enroll_host", method: http.MethodPost, path: "/v1/enrollments", roles: enrollers,
		summary: "Register a host and sign its certificate",
		handler: newBodyHandler(s.enrollHost),
	}}
}

func (s *server) listClusterRoutes() []route {
	return []route{{
		id: "get_status", method: http.MethodGet, path: "/v1/status", roles: operators, consistency: localForOperators,
		summary:    "Get the replica's view of the cluster",
		parameters: []parameter{localParameter},
		handler:    newJSONHandler(s.getStatus),
	}, {
		id: "list_pending_changes", method: http.MethodGet, path: "/v1/pending", roles: operators, consistency: localForOperators,
		summary: "List the oldest versions that are not enforced",
		handler: newJSONHandler(s.listPendingChanges),
	}, {
		id: "list_latency_samples", method: http.MethodGet, path: "/v1/latency", roles: operators, consistency: confirmedIfPossible,
		summary: "List the recent enforcement latency, one sample per second",
		handler: newJSONHandler(s.listLatencySamples),
	}, {
		id: "get_metrics", method: http.MethodGet, path: "/metrics", roles: operators, consistency: confirmedIfPossible,
		summary: "Get the replica's Prometheus metrics",
		handler: newStreamHandler[string]("text/plain", s.serveMetrics), allowsSuperseded: true,
	}, {
		id: "list_address_pools", method: http.MethodGet, path: "/v1/address-pools", roles: readers,
		summary:    "List the pools of public addresses",
		parameters: pageParameters,
		handler:    newListHandler(s, (*intent.State).ListAddressPools),
	}, {
		id: "list_tokens", method: http.MethodGet, path: "/v1/tokens", roles: administrators,
		summary:    "List tokens, without their secrets",
		parameters: pageParameters,
		handler:    newListHandler(s, (*intent.State).ListTokens),
	}, {
		id: "add_replica", method: http.MethodPost, path: "/v1/replicas", roles: administrators,
		summary: "Add a replica, or replace the one with the same name",
		handler: newBodyHandler(s.addReplica),
	}, {
		id: "remove_replica", method: http.MethodDelete, path: "/v1/replicas/{replica}", roles: administrators,
		summary: "Remove a replica",
		handler: newJSONHandler(s.removeReplica),
	}}
}
