package intent

import (
	"cmp"
	"strings"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
)

// A costEstimator estimates consecutive transactions on the state before the first. Any of them may be rejected.
type costEstimator struct {
	state *State
	actor Actor
	// hiddenNetworkCost stands for a network that the actor cannot read.
	hiddenNetworkCost impliedCost
	byTenant          map[string]tenantWrites
	// joinedNetworks holds those of the current transaction, which encodes each segment once.
	joinedNetworks map[networkName]bool
	// joinCounts holds the bindings that may have added the host of each location to the span.
	joinCounts map[portLocation]int
	// bindingTimes holds tenantWrites.departureCount at the last port_create with each location.
	bindingTimes map[portLocation]int
	// departureCounts holds the ports that may have left each location.
	departureCounts map[portLocation]int
	// orphanCounts caches countRulesOfDeletedPeers by network id and bucket.
	orphanCounts map[[2]uint64]int
	// createdPorts holds the tenant and the name of each port_create.
	createdPorts map[[2]string]bool
	// hasActivePeering is set once an operation may have changed an active peering.
	hasActivePeering bool
}

// All hosts that join a span share one encoding of its segment, so only a host that keeps joining it counts. Two ports for one
// host may be a coincidence. Apply does not depend on this, because it estimates only for tenants, which bind no ports.
const maxSharedJoinCount = 2

// tenantWrites bounds what the earlier operations have done to one tenant.
type tenantWrites struct {
	ruleCount, peeringCount, tableSize, departureCount int
	// maxPortItemCount and maxPortSize bound the lists that one operation has given a port.
	maxPortItemCount, maxPortSize int
	networkCount                  int
	// newRuleNetwork is the network of the first rule_put whose rule was not in the state.
	newRuleNetwork   string
	mayHaveMovedRule bool
}

type portLocation struct {
	networkName
	host string
}

func (s *State) newCostEstimator(actor Actor) costEstimator {
	actor, _ = s.resolveActor(actor) // The transactions of an unknown token are rejected.
	return costEstimator{state: s, actor: actor}
}

// emptyTenant stands for a tenant that does not exist yet. It is never modified.
var emptyTenant = new(tenantIndex)

// findTenant returns emptyTenant if the tenant does not exist or the actor cannot read it.
func (e *costEstimator) findTenant(name string) *tenantIndex {
	tenant, exists := e.state.tenantsByName.Get(name)
	if !exists || e.actor.IsTenant() && e.actor.TenantID != tenant.ID {
		return emptyTenant
	}
	return tenant
}

func (e *costEstimator) estimateTransaction(operations []apitypes.Operation) (cost impliedCost) {
	hasRulePut, suspendedRuleCount := false, 0
	affectedNetworks, earlierVersionCounts := make([]networkName, 0, 4), map[string]int(nil)
	clear(e.joinedNetworks)
	for index := range operations {
		operation := &operations[index]
		tenant, writes := e.findTenant(operation.Tenant), e.byTenant[operation.Tenant]
		writes.tableSize += getAddedTableSize(operation)
		target := findOperationTarget(tenant, operation)
		affectedNetworks = e.appendAffectedNetworks(affectedNetworks, tenant, operation, target)
		if e.mayAwaitEarlierVersions(target.rule, operation, &writes) {
			collection.SetMapValue(&earlierVersionCounts, operation.Tenant, e.state.countNetworkVersions(tenant)+writes.networkCount)
		}
		if strings.HasPrefix(operation.Type, "port_") || strings.HasPrefix(operation.Type, "migration_") {
			cost = cost.add(estimateStoredPort(target.port, operation, &writes))
		}
		switch operation.Type {
		case apitypes.OperationTenantCreate, apitypes.OperationNetworkCreate:
			writes.networkCount += max(len(operation.Networks), 1)
		case apitypes.OperationRulePut:
			hasRulePut = true
			writes.ruleCount++
			suspendedRuleCount = max(suspendedRuleCount, e.countRulesOfDeletedPeers(tenant, operation.Rule))
		case apitypes.OperationNetworkDelete:
			suspendedRuleCount = max(suspendedRuleCount, tenant.rules.Len()+writes.ruleCount)
			cost.recordCount += writes.peeringCount
			if network, exists := tenant.networks.Get(operation.Name); exists {
				cost.recordCount += network.peerings.Len()
				cost.deliveryCount += network.peers.Len() * wideSpanSize
			}
		case apitypes.OperationTenantDelete:
			cost.recordCount += tenant.ports.Len() + tenant.rules.Len() + tenant.peerings.Len() + writes.ruleCount + writes.peeringCount
		case apitypes.OperationPeeringCreate, apitypes.OperationPeeringRequest, apitypes.OperationPeeringAccept, apitypes.OperationPeeringDelete:
			cost = cost.add(e.estimatePeering(tenant, operation))
			writes.peeringCount++
		case apitypes.OperationPortCreate, apitypes.OperationPortDelete, apitypes.OperationPortMove, apitypes.OperationPortUnbind,
			apitypes.OperationMigrationBegin, apitypes.OperationMigrationComplete, apitypes.OperationMigrationAbort:
			cost = cost.add(e.estimatePlacement(tenant, target.port, operation, &writes))
		}
		if e.byTenant != nil || index < len(operations)-1 { // A lone operation needs no map.
			collection.SetMapValue(&e.byTenant, operation.Tenant, writes)
		}
	}
	if hasRulePut { // Its conflict check may suspend, and then restore, every rule that names a deleted network.
		cost.recordCount += suspendedRuleCount
	}
	for _, count := range earlierVersionCounts {
		cost.recordCount += count / networkVersionsPerRecord
	}
	cost.deliveryCount += e.estimateDeliveries(affectedNetworks)
	return cost
}

// An operationTarget holds the stored port or rule that an operation names. Each field may be nil.
type operationTarget struct {
	port *Port
	rule *Rule
}

// findOperationTarget is the estimate's only lookup of that record, because each lookup decodes it under the state's lock.
func findOperationTarget(tenant *tenantIndex, operation *apitypes.Operation) (target operationTarget) {
	switch kind, _, _ := strings.Cut(operation.Type, "_"); {
	case kind == "port" || kind == "migration":
		target.port = tenant.ports.Find(operation.Name)
	case operation.Type == apitypes.OperationRulePut && operation.Rule != nil:
		target.rule = tenant.rules.Find(operation.Rule.Name)
	case kind == "rule":
		target.rule = tenant.rules.Find(operation.Name)
	}
	return target
}

// mayAwaitEarlierVersions reports whether operation may call awaitTenantVersions. It records in writes whether a rule may move.
func (e *costEstimator) mayAwaitEarlierVersions(rule *Rule, operation *apitypes.Operation, writes *tenantWrites) bool {
	if operation.Type != apitypes.OperationRulePut && operation.Type != apitypes.OperationRuleDelete {
		return operation.Type == apitypes.OperationNetworkDelete || operation.Type == apitypes.OperationTenantDelete
	}
	if input := operation.Rule; input != nil {
		previousNetwork := cmp.Or(writes.newRuleNetwork, input.Network)
		if rule != nil {
			previousNetwork = e.state.networksByID[rule.NetworkID].Name
		} else {
			writes.newRuleNetwork = previousNetwork
		}
		writes.mayHaveMovedRule = writes.mayHaveMovedRule || previousNetwork != input.Network
	}
	return writes.mayHaveMovedRule || rule != nil && e.state.getMovedVersionBound(rule) != 0
}

func getAddedTableSize(operation *apitypes.Operation) (size int) {
	if rule := operation.Rule; rule != nil {
		return record.RuleEntrySize + len(rule.Name) + len(rule.TargetGroup) + len(rule.RemoteGroup)
	}
	groups, addresses := operation.Groups, operation.AdditionalIPs
	if port := operation.Port; port != nil {
		groups, addresses, size = port.Groups, port.AdditionalIPs, record.PortEntrySize
	}
	for _, group := range groups {
		size += record.GroupLengthSize + len(group)
	}
	return size + record.AddressSize*len(addresses)
}

// estimateStoredPort returns the cost of the lists that the port of operation already has. Each write encodes and indexes them again.
func estimateStoredPort(port *Port, operation *apitypes.Operation, writes *tenantWrites) (cost impliedCost) {
	const (
		maxOrdinaryItemCount, maxOrdinarySize = 16, 512
		encodingCount                         = 4 // The old and the new value, the table entry and its update.
	)
	itemCount, size := writes.maxPortItemCount, writes.maxPortSize
	if port != nil {
		itemCount += len(port.Groups) + len(port.Addresses)
		size += getAddedTableSize(&apitypes.Operation{Groups: port.Groups})
	}
	if operation.Type != apitypes.OperationPortCreate && (itemCount > maxOrdinaryItemCount || size > maxOrdinarySize) {
		cost = impliedCost{recordCount: itemCount / listItemsPerWrite, segmentSize: size * encodingCount}
	}
	writes.maxPortItemCount = max(writes.maxPortItemCount, countListItems(operation))
	writes.maxPortSize = max(writes.maxPortSize, getAddedTableSize(operation))
	return cost
}

// countRulesOfDeletedPeers returns the rules that the conflict check of input suspends even if its transaction deletes no network.
// For a tenant's token, the network of a former peer always exists.
func (e *costEstimator) countRulesOfDeletedPeers(tenant *tenantIndex, input *apitypes.Rule) int {
	if e.actor.IsTenant() || input == nil {
		return 0
	}
	network, exists := tenant.networks.Get(input.Network)
	if !exists || network.peerRuleCount <= maxScannedRuleCount {
		return 0
	}
	rule := Rule{Priority: uint16(input.Priority), Egress: input.Direction == apitypes.DirectionEgress, Allow: input.Action == apitypes.ActionAllow}
	key := [2]uint64{network.ID, uint64(rule.GetOppositeBucket())}
	count, isCached := e.orphanCounts[key]
	if !isCached {
		network.scanBucket(rule.GetOppositeBucket(), func(other *Rule) bool {
			if other.PeerCIDR.IsValid() && e.state.networksByID[other.RemoteNetworkID] == nil {
				count++
			}
			return true
		})
		collection.SetMapValue(&e.orphanCounts, key, count)
	}
	return count
}

func (e *costEstimator) mayBeActivePeering(tenant *tenantIndex, operation *apitypes.Operation) bool {
	peerTenant, _, _ := strings.Cut(operation.B, "/")
	incoming := collection.GetValue(&tenant.peerings, formatPeeringName(operation.B, operation.A))
	outgoing := collection.GetValue(&tenant.peerings, formatPeeringName(operation.A, operation.B))
	return operation.Type == apitypes.OperationPeeringCreate || incoming != nil || outgoing != nil && outgoing.Active ||
		e.byTenant[peerTenant].peeringCount > 0
}

func (e *costEstimator) estimatePeering(tenant *tenantIndex, operation *apitypes.Operation) impliedCost {
	if !e.mayBeActivePeering(tenant, operation) {
		return impliedCost{}
	}
	cost := e.getSegmentCost(operation.A).add(e.getSegmentCost(operation.B))
	if operation.Type == apitypes.OperationPeeringDelete {
		cost.segmentSize = 0
	}
	return cost
}

func (e *costEstimator) getSegmentCost(qualifiedName string) impliedCost {
	tenantName, name, _ := strings.Cut(qualifiedName, "/")
	if e.actor.IsTenant() && tenantName != e.actor.TenantName {
		return e.hiddenNetworkCost
	}
	cost := impliedCost{segmentSize: e.byTenant[tenantName].tableSize}
	if tenant, exists := e.state.tenantsByName.Get(tenantName); exists {
		if network, exists := tenant.networks.Get(name); exists {
			return cost.add(impliedCost{recordCount: network.ports.Len() / portsPerRecord, segmentSize: network.getSegmentSize()})
		}
	}
	return cost
}

// estimatePlacement takes an operation that may add a port to a host, or remove it from one.
func (e *costEstimator) estimatePlacement(tenant *tenantIndex, port *Port, operation *apitypes.Operation, writes *tenantWrites) (cost impliedCost) {
	var network *networkIndex
	destination := portLocation{networkName{tenant: operation.Tenant}, operation.Host}
	if input := operation.Port; input != nil {
		network, destination.network, destination.host = collection.GetValue(&tenant.networks, input.Network), input.Network, input.Host
		if time, wasBound := e.bindingTimes[destination]; input.Host == "" || wasBound && time == writes.departureCount {
			return cost
		}
		collection.SetMapValue(&e.bindingTimes, destination, writes.departureCount)
	} else {
		writes.departureCount++
		if port != nil {
			network = e.state.networksByID[port.NetworkID]
			destination.network = network.Name
			for _, hostID := range port.ListHostIDs() {
				source := portLocation{destination.networkName, e.state.getHostName(hostID)}
				collection.SetMapValue(&e.departureCounts, source, e.departureCounts[source]+1)
			}
		}
	}
	if network != nil {
		cost.recordCount = (network.peers.Len() + writes.peeringCount) / spansPerRecord
	}
	if destination.host != "" && !e.actor.IsTenant() && !e.joinedNetworks[destination.networkName] {
		if size := e.getJoinedSize(tenant, network, destination, writes); size > 0 {
			collection.SetMapValue(&e.joinCounts, destination, e.joinCounts[destination]+1)
			if e.joinCounts[destination] > maxSharedJoinCount {
				cost.segmentSize = size
			}
		}
		collection.SetMapValue(&e.joinedNetworks, destination.networkName, cost.segmentSize > 0)
	}
	return cost
}

// getJoinedSize returns the size of the segments that a binding may send. network is nil if an earlier operation created it or the port.
func (e *costEstimator) getJoinedSize(tenant *tenantIndex, network *networkIndex, destination portLocation, writes *tenantWrites) int {
	if network == nil {
		return tenant.tableSize + writes.tableSize
	}
	if host := e.state.FindHost(destination.host); host != nil {
		member := e.state.spans.Get(network.ID).FindMember(host.ID)
		if member != nil && int(member.PortCount) > e.departureCounts[destination] {
			return 0
		}
	}
	size := network.getSegmentSize() + writes.tableSize
	for peerID := range e.state.PeerIDs(network.ID) { // An unchanged segment is encoded only once.
		peer := e.state.networksByID[peerID]
		if _, isWritten := e.byTenant[peer.tenant.Name]; isWritten {
			size += peer.getSegmentSize()
		}
	}
	return size
}
