package intent

import (
	"github.com/tidwall/btree"

	"norvale.example/fabric/internal/controller/intent/record"
)

// recordKinds lists each kind after the kinds that its records refer to.
var recordKinds = []kindDescriptor{
	hostKind, addressPoolKind, releasedAddressKind, tenantKind, networkKind, publicIPKind, portKind, ruleKind, peeringKind, tokenKind,
	virtualIPKind, routeKind,
}

// Each of the following tables belongs to one kind, whose descriptor returns it. The kind's writes then maintain it, and
// forks copy it. A further index of a kind goes here too, and needs the descriptor's hooks for indexes.

// sharedTables holds the records that any tenant's transaction may read. Use it through getSharedTables or observe.
type sharedTables struct {
	hosts    btree.Map[uint64, *Host]
	networks btree.Map[uint64, *Network]
	peerings btree.Map[uint64, *Peering]
	tokens   btree.Map[uint64, *Token]

	hostsByName  btree.Map[string, *Host]
	tokensByName btree.Map[string, *Token]

	addressPools       btree.Map[uint64, *AddressPool]
	addressPoolsByName btree.Map[string, *AddressPool]
	releasedAddresses  btree.Map[uint64, *ReleasedAddress]
}

// tenantTables holds the records of one tenant, by name.
type tenantTables struct {
	ports  record.Table[Port]
	rules  record.Table[Rule]
	tokens record.Table[Token]

	publicIPs  record.Table[PublicIP]
	virtualIPs record.Table[record.VirtualIP]
	routes     record.Table[record.Route]
}

// networkTables selects the records of one network from the tables of its tenant, by id.
type networkTables struct {
	ports      record.NameIndex[Port]
	virtualIPs record.NameIndex[record.VirtualIP]
	routes     record.NameIndex[record.Route]

	publicIPs record.NameIndex[PublicIP]
	blocks    *blockIndex // Nil unless the network shares an address.
}
