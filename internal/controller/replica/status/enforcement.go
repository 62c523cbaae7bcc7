package status

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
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
	// Meter, if set, accounts for the query's cost.
	Meter QueryMeter
}

// isFromTenant reports whether one pending host suffices for the answer, which must not name any.
func (q EnforcementQuery) isFromTenant() bool { return q.Actor.Role == client.RoleTenant }

// A QueryMeter is called without a lock, so it may delay its query.
type QueryMeter interface {
	// ChargeWork follows each read of the state.
	ChargeWork(ctx context.Context, cost time.Duration)
	// ReserveRequirements reports whether the query may keep count requirements in memory while it reads more.
	ReserveRequirements(count int) (isReserved bool)
	// SetRequirementCount reports what the query holds in memory while it waits. A query that may not wait polls instead.
	SetRequirementCount(count int) (mayWait bool)
}

func listRequirements(state *intent.State, query EnforcementQuery) (requirements []intent.Requirement, work intent.Work, err error) {
	actor := cmp.Or(query.Actor, intent.SystemActor)
	if query.Tenant == "" && query.Version == 0 {
		err = &intent.Error{Code: intent.CodeNotFound, OperationIndex: -1, Message: "version 0 does not exist"}
	} else if query.Tenant == "" {
		requirements, work, err = state.MeasureVersionRequirements(actor, query.Version)
	} else {
		requirements, work, err = state.MeasureTenantRequirements(actor, query.Tenant, cmp.Or(query.Version, state.Version()))
	}
	if err == nil && query.Host != "" {
		requirements, err = selectHostRequirements(state, query, requirements)
	}
	return requirements, work, err
}

func selectHostRequirements(state *intent.State, query EnforcementQuery, requirements []intent.Requirement) ([]intent.Requirement, error) {
	host, err := replica.FindHost(state, query.Host)
	if err == nil {
		return slices.DeleteFunc(requirements, func(requirement intent.Requirement) bool { return requirement.HostID != host.ID }), nil
	}
	if slices.ContainsFunc(state.ListMachineFaults(), func(fault intent.MachineFault) bool { return fault.HostName == query.Host }) {
		return nil, nil
	}
	return nil, err
}

// selectMachineFaults returns the machine faults that keep a query with the given requirements pending. A clone receives only its
// host's segments, whereas the table of a diverged or unregistered machine is unknown.
func selectMachineFaults(list *replica.MachineFaultList, query EnforcementQuery, requirements []intent.Requirement) (selected []intent.MachineFault) {
	for _, fault := range list.Faults {
		isAffected := fault.Reason != intent.ReasonDuplicate ||
			slices.ContainsFunc(requirements, func(requirement intent.Requirement) bool { return requirement.HostID == fault.HostID })
		if isAffected && (query.Host == "" || query.Host == fault.HostName) {
			selected = append(selected, fault)
		}
	}
	return selected
}

func (r *Reader) listPendingHosts(
	query EnforcementQuery, requirements []intent.Requirement, versions replica.AppliedVersions,
) []client.PendingHost {
	unsatisfied := r.tracker.ListUnsatisfied(requirements)
	pending := make([]client.PendingHost, 0, len(unsatisfied))
	listed, listedHostIDs := map[intent.Machine]bool{}, map[uint64]bool{}
	for _, fault := range selectMachineFaults(r.replica.GetMachineFaults(), query, requirements) {
		if fault.Reason != intent.ReasonUnregistered {
			listedHostIDs[fault.HostID] = true
		}
		if !listed[fault.Machine] {
			listed[fault.Machine] = true
			pending = append(pending, client.PendingHost{Host: fault.HostName, Reason: fault.Reason})
		}
	}
	r.replica.ReadLocal(func(state *intent.State) {
		for _, requirement := range unsatisfied {
			if host := state.GetHostByID(requirement.HostID); host != nil && !listed[host.GetMachine()] && !listedHostIDs[host.ID] {
				stream, _ := r.tracker.GetStream(host.ID)
				pending = append(pending, client.PendingHost{
					Host: host.Name, AppliedVersion: versions.GetVersion(host.ID), Reason: stream.GetReason(),
				})
				if query.isFromTenant() {
					return
				}
			}
		}
	})
	slices.SortFunc(pending, func(a, b client.PendingHost) int { return strings.Compare(a.Host, b.Host) })
	return pending
}
