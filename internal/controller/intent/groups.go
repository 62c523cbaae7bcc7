package intent

import (
	"cmp"
	"slices"
	"strings"

	"norvale.example/fabric/client/apitypes"
)

// The index of groups serves only reads, so it is updated at commit and needs no rollback.

// groupCounts counts the references to one group of a network.
type groupCounts struct{ ports, rules int32 }

func (s *State) addGroupCounts(networkID uint64, name string, increment groupCounts) {
	network := s.networksByID[networkID]
	if network == nil || name == "" {
		return
	}
	s.addWork(workPerSortedItem, 2)
	counts, _ := network.groups.Get(name)
	counts = groupCounts{counts.ports + increment.ports, counts.rules + increment.rules}
	if counts == (groupCounts{}) {
		network.groups.Delete(name)
	} else {
		network.groups.Set(name, counts)
	}
}

// countPortGroups ignores a nil port, as countRuleGroups ignores a nil rule.
func (s *State) countPortGroups(port *Port, increment int32) {
	if port != nil {
		for _, name := range port.Groups {
			s.addGroupCounts(port.NetworkID, name, groupCounts{ports: increment})
		}
	}
}

func (s *State) countRuleGroups(rule *Rule, increment int32) {
	if rule != nil {
		s.addGroupCounts(rule.NetworkID, rule.TargetGroup, groupCounts{rules: increment})
		s.addGroupCounts(rule.GetRemoteGroupNetworkID(), rule.RemoteGroup, groupCounts{rules: increment})
	}
}

// countGroups counts the write of a record of any kind.
func (s *State) countGroups(previousRecord, nextRecord any) {
	switch previous := previousRecord.(type) {
	case *Port:
		if next := nextRecord.(*Port); previous == nil || next == nil || !slices.Equal(previous.Groups, next.Groups) {
			s.countPortGroups(next, +1)
			s.countPortGroups(previous, -1)
		}
	case *Rule:
		s.countRuleGroups(nextRecord.(*Rule), +1)
		s.countRuleGroups(previous, -1)
	}
}

// ListGroups returns a page of the groups that a tenant's ports and rules name, ordered by "network/name".
func (s *State) ListGroups(actor Actor, tenantName string, page Page) ([]apitypes.Group, string, error) {
	tenant, isSelected, err := s.resolveNetworkFilter(actor, tenantName, page)
	if err != nil {
		return nil, "", err
	}
	networks := slices.DeleteFunc(tenant.networks.Values(), func(network *networkIndex) bool { return !isSelected(network.ID) })
	slices.SortFunc(networks, func(a, b *networkIndex) int { return cmp.Compare(a.Name+"/", b.Name+"/") })
	groups := []apitypes.Group{}
	for _, network := range networks {
		after, isInNetwork := strings.CutPrefix(page.After, network.Name+"/")
		if !isInNetwork {
			if network.Name+"/" < page.After {
				continue
			}
			after = ""
		}
		hasMore := false
		network.groups.Ascend(after, func(name string, counts groupCounts) bool {
			hasMore = page.Limit > 0 && len(groups) == page.Limit
			if !hasMore && name != after {
				groups = append(groups, apitypes.Group{Name: name, Network: network.Name, PortCount: int(counts.ports)})
			}
			return !hasMore
		})
		if hasMore {
			last := groups[len(groups)-1]
			return groups, last.Network + "/" + last.Name, nil
		}
	}
	return groups, "", nil
}
