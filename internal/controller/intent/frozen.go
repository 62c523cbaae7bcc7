package intent

import (
	"norvale.example/fabric/internal/controller/intent/collection"
)

// FreezeNetworks returns a State on which the networks of s can be compiled as they are now, concurrently and without the lock of s. It
// has the shared tables, and the hosts and networks by id. It copies no record.
func (s *State) FreezeNetworks() *State {
	s.forkMutex.Lock() // See ForkTenant.
	defer s.forkMutex.Unlock()
	frozen := &State{
		shared: new(sharedTables), metadata: s.metadata,
		hostsByID: make(map[uint64]*hostIndex, len(s.hostsByID)), networksByID: make(map[uint64]*networkIndex, len(s.networksByID)),
	}
	for _, kind := range recordKinds {
		kind.copySharedTables(frozen.shared, s.shared)
	}
	for id, host := range s.hostsByID {
		frozen.hostsByID[id] = &hostIndex{Host: host.Host}
	}
	type copiedNetwork struct {
		id    uint64
		index *networkIndex
	}
	copies := mapTenants(s, func(copies []copiedNetwork, original *tenantIndex) []copiedNetwork {
		tenant := original.copyWithoutNetworks()
		for network := range collection.IterateValues(&original.networks) {
			copies = append(copies, copiedNetwork{network.ID, network.copyForTenant(tenant)})
		}
		return copies
	})
	for network := range copies {
		frozen.networksByID[network.id] = network.index
	}
	return frozen
}

// GetSegmentSize bounds the bytes of the entries of a network that exists.
func (s *State) GetSegmentSize(networkID uint64) int {
	return s.networksByID[networkID].getSegmentSize()
}
