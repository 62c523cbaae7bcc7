// Package intent is the replicated state machine that holds the desired state of the fabric.
//
// Invariants:
//   - Apply is deterministic. The package does no I/O of its own, reads no clock, and depends on no
//     behavior that differs between Go releases (syntax/text.go).
//   - At feature level 1, results and stored formats are those of the release of that level (level1.go).
//   - A transaction takes the next version or changes no record.
//   - Records are immutable. A tenant's tables hold them encoded, in copy-on-write pages that a snapshot or a fork shares.
//   - Indexes are a function of the records and are maintained only by recordKind.replace, which
//     transactions, their rollback and snapshot loading all use. Spans (span_counts.go) and the rules of a deleted
//     network (network_deletion.go) are updated only at commit.
//   - An operation takes time near-linear in what it changes, and every step is counted (work.go).
//   - All kinds of record draw their ids from one counter, and a committed id is never reused (ids.go).
//   - A transaction has the same result whether or not it was prepared on a fork (preparation.go, read_set.go).
//
// A State is not safe for concurrent use. Apply, DryRun, Snapshot, CaptureIncrement and AdvanceForRestore need exclusive
// access; all other methods may run concurrently with each other. Every error from a State is an *Error.
package intent

import (
	"iter"
	"maps"
	"net/netip"
	"sync"

	"github.com/tidwall/btree"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/idempotency"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/span"
)

// metadata holds the replicated values that are not records.
type metadata struct {
	Version      uint64
	LastID       uint64
	FeatureLevel int
	// The version and the id counter before the raise to Level2, or 0 without one.
	LastLevel1Version, LastLevel1ID uint64
	// Level1Tokens is set by the raise to Level3, in the order of key namespaces.
	Level1Tokens []level1Token

	Restores []Restore    // Copied on write.
	Machines machineState // Copied on write.

	// GatewayVersion is applied by every present or former gateway, and by every host if it is a restore or follows one.
	GatewayVersion uint64
	// ConfirmedAddresses is sorted, and empty unless a restore is held. It is copied on write.
	ConfirmedAddresses []AddressRange
	UnverifiedHostIDs  []uint64 // Sorted, and copied on write.
	Authority          AuthorityState
}

// A State is the desired state at one version.
type State struct {
	shared      *sharedTables // nil in a fork.
	metadata    metadata
	spans       span.Set
	lastChanges lastChanges
	histories
	keyedResults idempotency.Store
	level1Keys   idempotency.Level1Store
	hashChain    HashChain
	work         Work
	countedCost  int // Of all transactions that this State has applied. Only differences are results of Apply.
	sessions     *idempotency.SessionStore
	reservedIDs  btree.Map[uint64, idRange] // By tenant id.

	fork      *forkContext // nil unless the state is a fork.
	forkMutex sync.Mutex

	hostsByID         map[uint64]*hostIndex
	hostsByName       map[string]*Host // A search in a large tree of strings misses the CPU cache at every comparison.
	hostsByAddress    map[netip.AddrPort]*Host
	hostRemovalCount  int              // It differs between replicas, so it only tells that a host may have been removed.
	tunnelMTUCounts   map[uint16]int32 // Of hosts.
	tenantsByID       map[uint64]*tenantIndex
	tenantsByName     collection.NameIndex[tenantIndex]
	networksByID      map[uint64]*networkIndex
	formerPorts       map[uint64]*portSet // By Port.ListFormerHostIDs.
	tokensByHash      map[string]*Token
	public            publicIndexes
	tableSize         int // Of all records.
	tableGrowth       int // The sum of all increases of segments, also of those that were rolled back. It differs between replicas.
	recordCounts      recordCounts
	messageBuffers    *record.MessageBuffers
	recordBuffer      []byte
	reusedTransaction *transaction
	spanLog           spanLog // Empty outside a transaction.
	changes           changeTracker
}

// NewState returns the empty state of a new cluster, which starts at the top feature level.
func NewState() *State { return NewStateAtLevel(MaxFeatureLevel) }

// NewStateAtLevel returns the empty state at version 0.
func NewStateAtLevel(featureLevel int) *State {
	return &State{
		shared:          new(sharedTables),
		hostsByName:     map[string]*Host{},
		metadata:        metadata{FeatureLevel: featureLevel},
		spans:           span.NewSet(),
		lastChanges:     newLastChanges(),
		histories:       newHistories(featureLevel),
		keyedResults:    idempotency.NewStore(),
		level1Keys:      idempotency.NewLevel1Store(nil),
		sessions:        idempotency.NewSessionStore(),
		tunnelMTUCounts: map[uint16]int32{},
		hostsByID:       map[uint64]*hostIndex{},
		hostsByAddress:  map[netip.AddrPort]*Host{},
		tenantsByID:     map[uint64]*tenantIndex{},
		networksByID:    map[uint64]*networkIndex{},
		formerPorts:     map[uint64]*portSet{},
		tokensByHash:    map[string]*Token{},
	}
}

// Version returns the version of the last accepted transaction.
func (s *State) Version() uint64 { return s.metadata.Version }

// HashChain returns the hashes of the latest versions.
func (s *State) HashChain() HashChain { return s.hashChain }

// FeatureLevel returns the committed feature level.
func (s *State) FeatureLevel() int { return s.metadata.FeatureLevel }

// Counts holds the sizes of a State.
type Counts struct {
	Hosts, Tenants, Networks, Ports, Rules, Peerings int
}

// GetCounts returns the number of records of each kind.
func (s *State) GetCounts() Counts {
	return Counts{
		Hosts: hostKind.count(s), Tenants: tenantKind.count(s), Networks: networkKind.count(s),
		Ports: portKind.count(s), Rules: ruleKind.count(s), Peerings: peeringKind.count(s),
	}
}

// GetHostByID returns nil if the host does not exist or was decommissioned.
func (s *State) GetHostByID(id uint64) *Host {
	if host := s.hostsByID[id]; host != nil {
		return host.Host
	}
	if s.fork != nil {
		return hostKind.findByID(s, id)
	}
	return nil
}

// GetTenantByID returns nil if the tenant does not exist.
func (s *State) GetTenantByID(id uint64) *Tenant {
	if tenant := s.tenantsByID[id]; tenant != nil {
		return tenant.Tenant
	}
	return nil
}

// GetNetworkByID returns nil if the network does not exist.
func (s *State) GetNetworkByID(id uint64) *Network {
	if network := s.networksByID[id]; network != nil {
		return network.Network
	}
	if s.fork != nil {
		return s.observeNetwork(id)
	}
	return nil
}

// FindPort returns nil if the network has no such port.
func (s *State) FindPort(networkID, portID uint64) *Port {
	if network := s.networksByID[networkID]; network != nil {
		return network.ports.Find(&network.tenant.ports, portID)
	}
	return nil
}

// FindHost returns the host with the given name, or nil.
func (s *State) FindHost(name string) *Host {
	if s.fork != nil {
		return hostKind.findByName(s, nil, name)
	}
	return s.hostsByName[name]
}

// FindHostByAddress returns the host that is registered at tunnelAddress, or nil.
func (s *State) FindHostByAddress(tunnelAddress netip.AddrPort) *Host {
	return s.hostsByAddress[tunnelAddress]
}

// Hosts iterates over all hosts in id order.
func (s *State) Hosts() iter.Seq[*Host] { return collection.IterateValues(&s.getSharedTables().hosts) }

// Networks iterates over all networks in id order.
func (s *State) Networks() iter.Seq[*Network] {
	return collection.IterateValues(&s.getSharedTables().networks)
}

// NetworkIDs iterates, in no particular order, over the ids of all networks, or of the tenant's if s is a fork.
func (s *State) NetworkIDs() iter.Seq[uint64] { return maps.Keys(s.networksByID) }

// Ports iterates over all ports, ordered by the names of their tenants and by their own.
func (s *State) Ports() iter.Seq[*Port] {
	return collection.FlattenSequence(collection.IterateValues(&s.tenantsByName.Ordered), func(t *tenantIndex) iter.Seq[*Port] { return t.ports.Iterate })
}

// ScanNetworkRules iterates over the rules of a network that exists. Each may be overwritten by the next.
func (s *State) ScanNetworkRules(networkID uint64) iter.Seq[*Rule] {
	network := s.networksByID[networkID]
	return func(yield func(*Rule) bool) { network.tenant.rules.ScanNamed(&network.rules, yield) }
}

// PeerIDs iterates over the networks that have an active peering with networkID.
func (s *State) PeerIDs(networkID uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if network := s.networksByID[networkID]; network != nil {
			network.peers.Scan(func(_, peerID uint64) bool { return yield(peerID) })
		}
	}
}

// ArePeered reports whether both networks exist and have an active peering.
func (s *State) ArePeered(networkID, peerID uint64) bool {
	network, peer := s.networksByID[networkID], s.GetNetworkByID(peerID)
	if network == nil || peer == nil {
		return false
	}
	id, _ := network.peers.Get(getBaseAddress(peer))
	return id == peerID
}
