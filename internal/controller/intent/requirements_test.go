package intent

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/intenttest"
	"norvale.example/fabric/internal/wire/flowtable"
)

func (f *fixture) readTenantRequirements(tenant string) []Requirement {
	f.t.Helper()
	requirements, err := f.listTenantRequirements(f.actor, tenant)
	require.NoError(f.t, err)
	return requirements
}

func (f *fixture) pruneSpans(laggingHosts map[uint64]uint64) {
	_, err := f.Apply(&Command{Prune: &Prune{FloorVersion: f.Version(), LaggingHosts: laggingHosts}})
	require.NoError(f.t, err)
	f.State = reloadState(f.t, f.State)
}

func TestTenantAwaitsLastChangeOfEachNetwork(t *testing.T) {
	for _, level := range []int{Level1, Level2} {
		f := newFixtureAtLevel(t, level)
		webVersion := f.commit(regroupPort).Version
		databaseVersion := f.commit(`type: port_create, tenant: acme, port: {name: p2, network: db, host: h2}`).Version
		f.commit(`type: port_create, tenant: globex, port: {name: p1, network: web, host: h3}`, `type: host_fence, name: h1`)
		f.commit(`type: tenant_delete, tenant: globex`)
		require.Equal(t, []Requirement{{HostID: 1, Version: webVersion}, {HostID: 2, Version: databaseVersion}}, f.readTenantRequirements("acme"))
	}
}

func TestTenantDeletionAwaitsEarlierVersions(t *testing.T) {
	f := newFixture(t)
	portDeletion := f.commit(`type: port_delete, tenant: acme, name: p1`).Version
	f.commit(`type: network_delete, tenant: acme, name: web`)
	f.pruneSpans(map[uint64]uint64{1: 1})
	tenantDeletion := f.commit(`type: tenant_delete, tenant: acme`).Version
	require.Equal(t, []Requirement{{HostID: 1, Version: portDeletion}}, f.readRequirements(tenantDeletion))
	f.pruneSpans(nil)
	require.Empty(t, f.readRequirements(tenantDeletion))
	require.Empty(t, f.lastChanges.deletedNetworks)
}

func TestChangeOfMovedRuleAwaitsTheMove(t *testing.T) {
	f := newFixture(t)
	f.commit(putAllowRule)
	putInDatabase := strings.Replace(putAllowRule, "web", "db", 1)
	moved := f.commit(putInDatabase).Version
	f.commit(putInDatabase)
	f.State = reloadState(t, f.State)
	require.Equal(t, []Requirement{{HostID: 1, Version: moved}}, f.readRequirements(f.commit(deleteAllowRule).Version))

	f.commit(putInDatabase)
	require.Empty(t, f.readRequirements(f.commit(deleteAllowRule).Version), "a rule that is created again is a new resource")
}

func TestFenceAndDecommissioningAwaitPrunedDeparture(t *testing.T) {
	f := newFixture(t)
	f.commit(`type: port_create, tenant: acme, port: {name: receiver, network: web, host: h2}`)
	departure := f.commit(`type: port_delete, tenant: acme, name: p1`).Version
	f.pruneSpans(nil)
	for _, operation := range []string{`type: host_fence, name: h1`, `type: host_decommission, name: h1`} {
		result := f.commit(operation)
		require.Equal(t, []Requirement{{HostID: 2, Version: departure}}, f.readRequirements(result.Version))
		require.True(t, result.Change.AwaitsOtherHosts)
	}
}

// A modelTable is the state that a host last applied. The host holds the segments of its networks in that state.
type modelTable struct {
	*State
	hostID uint64
}

func (m modelTable) holdsNetwork(networkID uint64) bool {
	return slices.Contains(slices.Collect(m.HostNetworks(m.hostID)), networkID)
}

func describeSegment(s *State, networkID uint64) string {
	network := s.networksByID[networkID]
	if network == nil {
		return ""
	}
	description := fmt.Sprint(network.Version, slices.Collect(s.PeerIDs(networkID)))
	for port := range s.Ports() {
		if port.NetworkID == networkID {
			description += fmt.Sprintln(port.ID, port.Version)
		}
	}
	for rule := range network.iterateRules {
		description += fmt.Sprintln(rule.ID, rule.Version)
	}
	for route := range routeKind.captureAll(s) {
		if route.NetworkID == networkID {
			description += fmt.Sprintln(route.ID, route.Version)
		}
	}
	for virtualIP := range virtualIPKind.captureAll(s) {
		if virtualIP.NetworkID == networkID {
			description += fmt.Sprintln(virtualIP.ID, virtualIP.Version)
		}
	}
	return description
}

// describeMappings omits the attributes of hosts, whose changes are the provider's.
func describeMappings(s *State, tenantID uint64) (description string) {
	for _, mapping := range listMappings(s) {
		if mapping.TenantID == tenantID {
			description += fmt.Sprintln(mapping.PortBlock, mapping.MTU)
			for _, target := range mapping.Targets {
				description += fmt.Sprintln(target.PortID, target.Bindings[0].HostID, target.Bindings[1].HostID)
			}
		}
	}
	return description
}

func listMappings(s *State) (mappings []flowtable.Mapping) {
	for address, allocation := range s.Allocations {
		for _, firstPort := range s.ListMappedPorts(address, allocation) {
			if mapping, exists := s.BuildMapping(address, firstPort); exists {
				mappings = append(mappings, mapping)
			}
		}
	}
	return mappings
}

// acceptsOutsidePackets reports whether the table lists sender as a gateway, or maps an address to it.
func (m modelTable) acceptsOutsidePackets(sender *Host) bool {
	isOnSender := func(target flowtable.Target) bool {
		return target.Bindings[0].HostID == sender.ID || target.Bindings[1].HostID == sender.ID
	}
	return sender.IsGateway && m.holdsNetwork(flowtable.GatewayListID) || m.holdsNetwork(flowtable.GatewayTableID) &&
		slices.ContainsFunc(listMappings(m.State), func(mapping flowtable.Mapping) bool { return slices.ContainsFunc(mapping.Targets, isOnSender) })
}

func (m modelTable) hasOutdatedSegment(current *State, tenantID uint64) bool {
	return slices.ContainsFunc(slices.Collect(m.HostNetworks(m.hostID)), func(id uint64) bool {
		if flowtable.IsProviderSegment(id) {
			return id == flowtable.GatewayTableID && describeMappings(m.State, tenantID) != describeMappings(current, tenantID)
		}
		return m.GetNetworkByID(id).TenantID == tenantID && describeSegment(m.State, id) != describeSegment(current, id)
	})
}

// contradicts reports whether the table still has what operation, applied to previous, has revoked.
func (m modelTable) contradicts(operation apitypes.Operation, previous, current *State) bool {
	tenant := collection.GetValue(&previous.tenantsByName.Ordered, operation.Tenant)
	switch operation.Type {
	case apitypes.OperationTenantDelete:
		return m.hasOutdatedSegment(current, tenant.ID)
	case apitypes.OperationRuleDelete:
		ruleID := tenant.rules.Find(operation.Name).ID
		return slices.ContainsFunc(slices.Collect(ruleKind.captureAll(m.State)), func(rule *Rule) bool {
			return rule.ID == ruleID && m.holdsNetwork(rule.NetworkID)
		})
	case apitypes.OperationHostFence, apitypes.OperationHostDecommission:
		host := m.GetHostByID(previous.FindHost(operation.Name).ID)
		return host != nil && !host.Fenced && (m.acceptsOutsidePackets(host) || slices.ContainsFunc(slices.Collect(m.Ports()), func(port *Port) bool {
			return m.holdsNetwork(port.NetworkID) && (slices.Contains(port.ListHostIDs(), host.ID) || port.PreviousHostID == host.ID)
		}))
	default:
		return false
	}
}

// Hosts apply versions at random times, spans are pruned, and the level is raised on the way. The oracle compares
// tables, and knows no intervals.
func TestHostWithRevokedStateIsPending(t *testing.T) {
	checkCounts := map[string]int{}
	kinds := []string{"tenant", "tenant_delete", "rule_delete", "host_fence", "host_decommission"}
	for seed := uint64(0); seed < 25 || seed < 250 && len(checkCounts) < len(kinds); seed++ { // Some checks are rare.
		generator, random := intenttest.NewGenerator(seed), rand.New(rand.NewPCG(seed, 1))
		state, previous, tables := NewStateAtLevel(Level1), NewState(), map[uint64]modelTable{}
		for index := range 800 {
			command := generateCommand(generator)
			if index == int(seed%25*16) {
				command.Operations = raiseOperations
			} else if index == int(seed%25*16)+100 && seed%2 == 0 {
				command.Operations = []apitypes.Operation{{Type: apitypes.OperationFeatureLevelSet, FeatureLevel: Level4}}
			} else if index%8 == 0 {
				state.verifyHosts(state.ListUnverifiedHostIDs())
			}
			if _, err := state.Apply(command); err != nil {
				continue
			}
			current := reloadState(t, state)
			prune := &Prune{LaggingHosts: map[uint64]uint64{}}
			for host := range state.Hosts() {
				if _, exists := tables[host.ID]; !exists || random.IntN(2+int(host.ID%3)*20) == 0 {
					tables[host.ID] = modelTable{current, host.ID}
				}
				prune.LaggingHosts[host.ID] = tables[host.ID].Version()
				tables[host.ID].requirePendingIfOutdated(t, command.Operations, previous, current, checkCounts)
			}
			state.pruneIntervals(prune)
			previous = current
		}
	}
	for _, kind := range kinds {
		require.Positive(t, checkCounts[kind], kind)
	}
}

func (m modelTable) requirePendingIfOutdated(t *testing.T, operations []apitypes.Operation, previous, current *State,
	counts map[string]int) {
	requirePending := func(kind string, requirements []Requirement) {
		counts[kind]++
		isPending := slices.ContainsFunc(requirements, func(r Requirement) bool { return r.HostID == m.hostID && r.Version > m.Version() })
		require.True(t, isPending, "%s: host %d has version %d of %d", kind, m.hostID, m.Version(), current.Version())
	}
	for tenant := range collection.IterateValues(&current.tenantsByName.Ordered) {
		if m.hasOutdatedSegment(current, tenant.ID) {
			requirements, _ := current.listTenantRequirements(SystemActor, tenant.Name)
			requirePending("tenant", requirements)
		}
	}
	if current.HasLevel(Level2) && len(operations) == 1 && m.contradicts(operations[0], previous, current) {
		requirements, _ := current.listVersionRequirements(SystemActor, current.Version())
		requirePending(operations[0].Type, requirements)
	}
}
