package policyfile

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"norvale.example/fabric/client"
)

// Values of Change.Action.
const (
	ActionCreate = "create"
	ActionUpdate = "update"
	ActionDelete = "delete"
)

// A Change is one resource that differs between the files and the controller.
type Change struct {
	Action string        `json:"action"`
	Kind   string        `json:"kind"`
	Tenant string        `json:"tenant"`
	Name   string        `json:"name,omitempty"`
	Fields []FieldChange `json:"fields,omitempty"`
}

// Options controls a Plan.
type Options struct {
	// Prune deletes the resources that are missing from a list that the policy declares.
	Prune bool
	// Force ignores expected_version.
	Force bool
	// IsAdministrator creates peerings with other tenants directly instead of requesting them.
	IsAdministrator bool
}

// A Plan is one transaction that applies policies. Each operation has a precondition on the resource that
// the plan was computed from, so the transaction fails if it would overwrite a concurrent change.
type Plan struct {
	Options    Options
	Changes    []Change
	Operations []client.Operation
	// TenantVersions holds the version of the last change of each tenant that exists.
	TenantVersions []uint64
	sources        []source // Parallel to Operations. A deletion has the zero source.
}

// AddPolicy plans the changes from current to desired. current is the zero value if the tenant does not exist.
func (p *Plan) AddPolicy(desired *Policy, current client.Policy) error {
	planner := tenantPlanner{Plan: p, desired: desired, current: current}
	if err := cmp.Or(planner.validatePeerings(), planner.checkPrunedNetworksUnused()); err != nil {
		return err
	}
	changeCount, operationCount := len(p.Changes), len(p.Operations)
	p.Operations = slices.Grow(p.Operations, len(desired.ports.items)+len(desired.rules.items))
	planner.planTenant()
	// Deletions release addresses and CIDRs first. Networks are deleted last, after rules have moved out.
	if p.Options.Prune {
		planner.pruneNetworkContents()
	}
	planner.planNetworks()
	planner.planPeerings()
	planner.planRules()
	if err := planner.planPorts(); err != nil {
		return err
	}
	if p.Options.Prune {
		planner.pruneNetworks()
	}
	if current.Tenant.ID != 0 {
		p.TenantVersions = append(p.TenantVersions, current.Tenant.Version)
	}
	if len(p.Changes) == changeCount { // An unchanged tenant needs no precondition.
		p.Operations, p.sources = p.Operations[:operationCount], p.sources[:operationCount]
	}
	return nil
}

// LocateError prefixes the controller's rejection of p.Operations with the file, line and field that caused it.
func (p *Plan) LocateError(err error) error {
	problem, ok := errors.AsType[*client.Problem](err)
	if !ok || problem.OperationIndex == nil || uint(*problem.OperationIndex) >= uint(len(p.sources)) {
		return err
	}
	operation, origin := p.Operations[*problem.OperationIndex], p.sources[*problem.OperationIndex]
	fieldName := problem.Field[strings.LastIndex(problem.Field, ".")+1:]
	if fieldName == "expected_version" && origin.findField(fieldName) != nil {
		err = fmt.Errorf("%w; review the other change with diff, then update the field or use --force", err)
	} else if strings.HasPrefix(fieldName, "expected_") {
		fieldName, err = "", fmt.Errorf("modified concurrently, apply again: %w", err)
	}
	if origin.file == "" {
		return fmt.Errorf("prune tenant %q: %w", operation.Tenant, err)
	}
	return origin.newError(fieldName, "%w", err)
}

// A tenantPlanner plans the changes of one tenant.
type tenantPlanner struct {
	*Plan
	desired *Policy
	current client.Policy
}

func (p *tenantPlanner) addOperation(origin source, operation client.Operation) {
	operation.Tenant = p.desired.Tenant
	p.Operations, p.sources = append(p.Operations, operation), append(p.sources, origin)
}

func (p *tenantPlanner) addChange(action, kind, name string, fields []FieldChange) {
	p.Changes = append(p.Changes, Change{action, kind, p.desired.Tenant, name, fields})
}

// addDifference records a creation or an update, and returns false if the resource is unchanged.
func (p *tenantPlanner) addDifference(exists bool, kind, name string, fields []FieldChange) bool {
	if !exists {
		p.addChange(ActionCreate, kind, name, fields)
	} else if len(fields) > 0 {
		p.addChange(ActionUpdate, kind, name, fields)
	}
	return !exists || len(fields) > 0
}

func (p *tenantPlanner) planTenant() {
	var expectedVersion *uint64
	if !p.Options.Force {
		expectedVersion = p.desired.expectedVersion
	}
	if p.current.Tenant.ID != 0 {
		p.addOperation(p.desired.source, client.Operation{
			Type: client.OperationTenantCheck, ExpectedID: &p.current.Tenant.ID, ExpectedVersion: expectedVersion,
		})
		return
	}
	p.addChange(ActionCreate, "tenant", "", nil)
	p.addOperation(p.desired.source, client.Operation{Type: client.OperationTenantCreate, ExpectedVersion: expectedVersion})
}

// A FieldChange is one field of a Change. Old or New is empty if the field is absent.
type FieldChange struct {
	Field string `json:"field"`
	Old   string `json:"old,omitempty"`
	New   string `json:"new,omitempty"`
}

// compareFields lists the differences between two normalized resources.
func compareFields[Resource any](current, desired *Resource) (changes []FieldChange) {
	currentValue, desiredValue := reflect.ValueOf(current).Elem(), reflect.ValueOf(desired).Elem()
	for _, known := range schemas[currentValue.Type()] {
		change := FieldChange{known.name, formatField(currentValue.FieldByIndex(known.index)), formatField(desiredValue.FieldByIndex(known.index))}
		if change.Old != change.New {
			changes = append(changes, change)
		}
	}
	return changes
}
