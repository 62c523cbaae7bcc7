package policyfile

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"norvale.example/fabric/client"
)

// A RevertPlan is the transaction that restores an earlier policy. It fails if the tenant has changed in any way since it was built.
type RevertPlan struct {
	Changes    []Change
	Exclusions []Exclusion
	Operations []client.Operation // Empty if there are no Changes.
}

// An Exclusion is a difference from the earlier policy that a revert does not remove.
type Exclusion struct {
	Kind   string `json:"kind"`
	Name   string `json:"name,omitempty"`
	Reason string `json:"reason"`
}

// RevertOptions describes the sender of a revert.
type RevertOptions struct {
	Role string
	// DryRun validates a transaction. Only the controller knows whether an address is still free, or two networks can be peered.
	DryRun func([]client.Operation) error
}

// BuildRevertPlan returns the plan that makes the tenant of current equal to past, apart from the Exclusions.
func BuildRevertPlan(past, current client.Policy, options RevertOptions) (*RevertPlan, error) {
	if past.Tenant.ID != current.Tenant.ID {
		return nil, fmt.Errorf("tenant %q was replaced by another of that name", current.Tenant.Name)
	}
	rejections := map[resourceKey]string{}
	for {
		plan, err := newReverter(past, current, options.Role, rejections).buildPlan()
		if err != nil || !slices.ContainsFunc(plan.Operations, func(operation client.Operation) bool { return findOptionalKey(operation) != nil }) {
			return plan, err
		}
		err = options.DryRun(plan.Operations)
		problem, _ := errors.AsType[*client.Problem](err)
		if problem == nil || problem.OperationIndex == nil || problem.Status != http.StatusConflict && problem.Status != http.StatusNotFound {
			return plan, err
		}
		key := findOptionalKey(plan.Operations[*problem.OperationIndex])
		if key == nil || rejections[*key] != "" {
			return plan, err
		}
		rejections[*key] = trimOperationIndex(problem)
	}
}

// findOptionalKey returns the resource that operation creates, if that depends on the state outside the tenant.
func findOptionalKey(operation client.Operation) *resourceKey {
	switch operation.Type {
	case client.OperationPublicIPCreate:
		return &resourceKey{publicIPKind.name, operation.PublicIP.Name}
	case client.OperationPeeringCreate, client.OperationPeeringRequest:
		return &resourceKey{peeringKind.name, normalizePeering(operation.Tenant, &client.Peering{A: operation.A, B: operation.B})}
	default:
		return nil
	}
}

func trimOperationIndex(problem *client.Problem) string {
	return strings.TrimPrefix(problem.Detail, fmt.Sprintf("operation %d: ", *problem.OperationIndex))
}

func (r *reverter) buildPlan() (*RevertPlan, error) {
	for _, step := range []func(){r.selectNetworks, r.selectPorts, r.selectPeerings, r.selectRules, r.selectRouting, r.selectPublicIPs} {
		step()
	}
	origin := source{file: fmt.Sprint("version ", r.past.Version), node: &yaml.Node{}}
	set := new(Set)
	policy := set.findOrAddPolicy(r.tenant, origin)
	for _, kind := range kinds {
		kind.addSection(policy, &r.desired, origin)
	}
	// Without IsAdministrator, the planner peers with another tenant only by that tenant's request. selectPorts decides about limits.
	plan, err := set.BuildPlan(context.Background(), fixedCluster{policy: r.remaining}, Options{Prune: true, setsLimits: true})
	if err != nil {
		return nil, err
	}
	result := &RevertPlan{Changes: append(r.deletions.Changes, plan.Changes...), Exclusions: r.exclusions}
	for _, operation := range append(r.deletions.Operations, plan.Operations...) {
		if !isTenantCheck(operation) {
			operation.Tenant, operation.ExpectedID, operation.ExpectedVersion = r.tenant, nil, nil
			result.Operations = append(result.Operations, operation)
		}
	}
	if len(result.Operations) > 0 {
		tenant := r.remaining.Tenant
		check := client.Operation{Type: client.OperationTenantCheck, Tenant: r.tenant, ExpectedID: &tenant.ID, ExpectedVersion: &tenant.Version}
		result.Operations = slices.Insert(result.Operations, 0, check)
	}
	return result, nil
}

// addSection declares the kind's list, with the resources of document.
func (k *kind[Resource]) addSection(policy *Policy, document *Document, origin source) {
	listed := &section[Resource]{indexesByName: map[string]int{}}
	for index, resource := range *getList[Resource](document) {
		clearReadOnlyFields(reflect.ValueOf(&resource).Elem())
		name := k.normalize(policy.Tenant, &resource)
		origin.path = k.name + " " + name
		listed.indexesByName[name], listed.items = index, append(listed.items, item[Resource]{name, resource, origin})
	}
	policy.sections[findListField[Resource]().name] = listed
}

// A fixedCluster has one tenant. The planner calls its other methods only for a tenant that does not exist.
type fixedCluster struct {
	Cluster
	policy client.Policy
}

func (c fixedCluster) GetPolicy(context.Context, string) (client.Policy, error) { return c.policy, nil }

func (c fixedCluster) GetNetwork(_ context.Context, tenant, name string) (client.Network, error) {
	index := slices.IndexFunc(c.policy.Networks, func(network client.Network) bool { return network.Name == name })
	if tenant != c.policy.Tenant.Name || index < 0 {
		return client.Network{}, &client.Problem{Status: http.StatusNotFound}
	}
	return c.policy.Networks[index], nil
}
