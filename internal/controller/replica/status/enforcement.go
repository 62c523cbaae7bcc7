package status

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/enforcement/pending"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/replica"
)

// An EnforcementQuery asks where a version is pending.
type EnforcementQuery struct {
	Version uint64
	// Tenant, if not empty, asks about all changes of that tenant, which Actor must be allowed to read. Version is then
	// 0 or the last version to consider.
	Tenant string
	// Actor defaults to intent.SystemActor. A tenant's actor awaits only the spans of its own networks.
	Actor intent.Actor
	// Host, if not empty, restricts the answer to one host.
	Host string
	// Wait is the longest time to wait for the version to be enforced.
	Wait time.Duration
	// StoredEntries is the result of Replica.LoadStoredEntries. Without it, an old version awaits more hosts.
	StoredEntries intent.StoredEntries
	// Meter, if set, accounts for the query's cost.
	Meter QueryMeter
}

// isFromTenant reports whether one pending host suffices for the answer, which must not name any.
func (q EnforcementQuery) isFromTenant() bool { return q.Actor.IsTenant() }

// A QueryMeter is called without a lock, so it may delay its query.
type QueryMeter interface {
	// ChargeWork follows each read of the state or of a span.
	ChargeWork(ctx context.Context, cost time.Duration)
	// ReserveDependencies reports whether the query may keep count dependencies of scopes in memory while it reads more.
	ReserveDependencies(count int) (isReserved bool)
	// SetDependencyCount reports what the query holds in memory while it waits. A query that may not wait polls instead.
	SetDependencyCount(count int) (mayWait bool)
}

// A loggedScope is the result of pending.Index.FindScope. The index has the pending versions that the history has lost.
type loggedScope struct {
	scope   span.Scope
	isKnown bool
}

// findLoggedScope needs no lock. The index's scopes are not divided by tenant, and omit the hosts that a clone shares its table with.
func (r *Reader) findLoggedScope(query EnforcementQuery) (logged loggedScope) {
	if query.Tenant != "" || query.isFromTenant() {
		return logged
	}
	logged.scope, logged.isKnown = r.index.FindScope(query.Version)
	if logged.scope.CountDependencies() == 0 && slices.ContainsFunc(r.replica.GetMachineFaults().Faults, isDuplicate) {
		logged.isKnown = false
	}
	return logged
}

func isDuplicate(fault intent.MachineFault) bool { return fault.Reason == intent.ReasonDuplicate }

func resolveQuery(state *intent.State, query EnforcementQuery, logged loggedScope) (resolved pending.Query, work intent.Work, err error) {
	switch actor := cmp.Or(query.Actor, intent.SystemActor); {
	case query.Tenant != "":
		resolved.Scope, work, err = state.ResolveTenantScope(actor, query.Tenant, cmp.Or(query.Version, state.Version()))
	case query.Version == 0:
		err = &intent.Error{Code: intent.CodeNotFound, OperationIndex: -1, Message: "version 0 does not exist"}
	case logged.isKnown:
		resolved.Scope, work = state.NarrowScope(logged.scope, nil)
		err = state.CheckVersionCommitted(query.Version)
	default:
		resolved.Scope, work, err = state.ResolveVersionScope(actor, query.Version, query.StoredEntries)
	}
	if err != nil || query.Host == "" {
		return resolved, work, err
	}
	host, err := replica.FindHost(state, query.Host)
	if err == nil {
		resolved.HostID = host.ID
		return resolved, work, nil
	}
	if slices.ContainsFunc(state.ListMachineFaults(), func(fault intent.MachineFault) bool { return fault.HostName == query.Host }) {
		err = nil
	}
	return pending.Query{}, work, err
}

// selectMachineFaults returns the machine faults that keep a query with the given scope pending. A clone receives only its
// host's segments, whereas the table of a diverged or unregistered machine is unknown.
func (r *Reader) selectMachineFaults(list *replica.MachineFaultList, query EnforcementQuery, scope span.Scope) (selected []intent.MachineFault) {
	for _, fault := range list.Faults {
		if (query.Host == "" || query.Host == fault.HostName) && (!isDuplicate(fault) || r.index.AffectsHost(scope, fault.HostID)) {
			selected = append(selected, fault)
		}
	}
	return selected
}

// IsEnforced reports whether no host and no machine fault keeps scope pending. The replica must have applied scope.Version.
func (r *Reader) IsEnforced(scope span.Scope) bool {
	hostIDs, _ := r.index.ListPendingHosts(pending.Query{Scope: scope}, true)
	return len(hostIDs)+len(r.selectMachineFaults(r.replica.GetMachineFaults(), EnforcementQuery{}, scope)) == 0
}

// hostDetails is read once for all versions of a query.
type hostDetails struct {
	*intent.HostSet
	versions  replica.AppliedVersions
	getStream func(hostID uint64) (stream *enforcement.Stream, replicaName string)
}

// describePendingHosts returns the machines whose faults keep scope pending, and those of hostIDs that hosts has.
func (r *Reader) describePendingHosts(query EnforcementQuery, scope span.Scope, hostIDs []uint64, hosts hostDetails) []client.PendingHost {
	described := make([]client.PendingHost, 0, len(hostIDs))
	listed, listedHostIDs := map[intent.Machine]bool{}, map[uint64]bool{}
	for _, fault := range r.selectMachineFaults(r.replica.GetMachineFaults(), query, scope) {
		if fault.Reason != intent.ReasonUnregistered {
			listedHostIDs[fault.HostID] = true
		}
		if !listed[fault.Machine] {
			listed[fault.Machine] = true
			described = append(described, client.PendingHost{Host: fault.HostName, Reason: fault.Reason})
		}
	}
	for _, hostID := range hostIDs {
		if host := hosts.GetByID(hostID); host != nil && !listed[host.GetMachine()] && !listedHostIDs[hostID] {
			stream, _ := hosts.getStream(hostID)
			described = append(described, client.PendingHost{Host: host.Name, AppliedVersion: hosts.versions.GetVersion(hostID), Reason: stream.GetReason()})
		}
	}
	slices.SortFunc(described, func(a, b client.PendingHost) int { return strings.Compare(a.Host, b.Host) })
	return described
}
