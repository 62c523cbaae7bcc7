package policyfile

import (
	"cmp"
	"fmt"

	"norvale.example/fabric/client"
)

// A GroupKey identifies a group of one tenant.
type GroupKey struct{ Network, Name string }

// A GroupReference is a field of a rule that names a group.
type GroupReference struct {
	GroupKey
	FieldName string
}

// DescribeEmptyGroup returns the warning for a group without members.
func (r GroupReference) DescribeEmptyGroup(ruleName string) string {
	return fmt.Sprintf("group %q has no members in network %q, so rule %q matches no packet", r.Name, r.Network, ruleName)
}

// ListGroups returns the groups that a rule of tenant names.
func (r *Rule) ListGroups(tenant string) (references []GroupReference) {
	if r.TargetGroup != "" {
		references = append(references, GroupReference{GroupKey{r.Network, r.TargetGroup}, "target_group"})
	}
	if r.RemoteGroup != "" {
		_, network := splitNetworkName(tenant, cmp.Or(r.RemoteNetwork, r.Network))
		references = append(references, GroupReference{GroupKey{network, r.RemoteGroup}, "remote_group"})
	}
	return references
}

// checkGroupsHaveMembers warns once about each group that has no members after the plan.
func (p *tenantPlanner) checkGroupsHaveMembers(c *change[Rule]) {
	for _, reference := range c.resource.ListGroups(p.desired.Tenant) {
		if p.checkedGroups == nil {
			p.checkedGroups = p.findGroupsWithMembers()
		}
		if !p.checkedGroups[reference.GroupKey] {
			p.checkedGroups[reference.GroupKey] = true
			p.addWarning(c.source.newError(reference.FieldName, "%s", reference.DescribeEmptyGroup(c.name)))
		}
	}
}

func (p *tenantPlanner) findGroupsWithMembers() map[GroupKey]bool {
	groups := map[GroupKey]bool{}
	addGroups := func(port *client.Port) {
		for _, name := range port.Groups {
			groups[GroupKey{port.Network, name}] = true
		}
	}
	listed := getSection[client.Port](p.desired)
	for index := range listed.items {
		addGroups(&listed.items[index].resource)
	}
	for _, port := range p.current.Ports {
		isPruned := p.options.Prune && listed.isOmitted(port.Name)
		if listed.findItem(port.Name) == nil && !isPruned {
			addGroups(&port)
		}
	}
	return groups
}
