package intent

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
)

// Groups have no index, because one transaction can change millions of memberships. A page reads all ports and rules of its tenant,
// on a fork unless they are few.

// A groupKey orders groups by "network/name".
type groupKey struct {
	networkIndex int // In the order of the selected networks.
	name         string
}

func (k groupKey) compare(other groupKey) int {
	return cmp.Or(cmp.Compare(k.networkIndex, other.networkIndex), strings.Compare(k.name, other.name))
}

type countedGroup struct {
	groupKey
	portCount int
}

// A groupPage keeps the lowest groups that follow after.
type groupPage struct {
	networkIndexes map[uint64]int // Of the selected networks, by id.
	after          groupKey
	capacity       int // 0 for no limit.
	groups         *btree.BTreeG[*countedGroup]
	last           *countedGroup // Set once the page is full.
	probe          countedGroup
}

func (p *groupPage) addReference(networkID uint64, name string, portCount int) {
	index, isSelected := p.networkIndexes[networkID]
	p.probe.groupKey = groupKey{index, name}
	if !isSelected || name == "" || p.probe.compare(p.after) <= 0 || p.last != nil && p.probe.compare(p.last.groupKey) > 0 {
		return
	}
	if group, exists := p.groups.Get(&p.probe); exists {
		group.portCount += portCount
		return
	}
	p.groups.Set(&countedGroup{p.probe.groupKey, portCount})
	if p.last != nil {
		p.groups.PopMax()
	}
	if p.groups.Len() == p.capacity {
		p.last, _ = p.groups.Max()
	}
}

// ListGroups returns a page of the groups that a tenant's ports and rules name, ordered by "network/name".
func (s *State) ListGroups(actor Actor, tenantName string, page Page) (groups []apitypes.Group, next string, _ error) {
	tenant, isSelected, err := s.resolveNetworkFilter(actor, tenantName, page)
	if err != nil {
		return nil, "", err
	}
	networks := slices.DeleteFunc(tenant.networks.Values(), func(network *networkIndex) bool {
		return !isSelected(network.ID) || network.Name+"/" < page.After && !strings.HasPrefix(page.After, network.Name+"/")
	})
	slices.SortFunc(networks, func(a, b *networkIndex) int { return cmp.Compare(a.Name+"/", b.Name+"/") })
	selected := groupPage{
		networkIndexes: make(map[uint64]int, len(networks)),
		groups:         collection.NewTree(func(a, b *countedGroup) bool { return a.compare(b.groupKey) < 0 }),
	}
	for index, network := range networks {
		selected.networkIndexes[network.ID] = index
		if name, isInNetwork := strings.CutPrefix(page.After, network.Name+"/"); isInNetwork {
			selected.after = groupKey{index, name}
		}
	}
	if page.Limit > 0 {
		selected.capacity = page.Limit + 1
	}
	for port := range tenant.ports.Iterate {
		for _, name := range port.Groups {
			selected.addReference(port.NetworkID, name, 1)
		}
	}
	for rule := range tenant.rules.Iterate {
		selected.addReference(rule.NetworkID, rule.TargetGroup, 0)
		selected.addReference(rule.GetRemoteGroupNetworkID(), rule.RemoteGroup, 0)
	}
	groups = make([]apitypes.Group, 0, selected.groups.Len())
	for group := range selected.groups.Scan {
		groups = append(groups, apitypes.Group{Name: group.name, Network: networks[group.networkIndex].Name, PortCount: group.portCount})
	}
	if selected.last != nil {
		groups = groups[:page.Limit]
		next = groups[page.Limit-1].Network + "/" + groups[page.Limit-1].Name
	}
	return groups, next, nil
}
