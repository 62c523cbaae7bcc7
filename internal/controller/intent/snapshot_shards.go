package intent

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A shard is a State that shares its tenants, networks and hosts with the one that is being loaded.

const (
	// A shard loads consecutive blocks, about 1 MB. A snapshot is in the order of tenants, so few shards meet in one.
	blocksPerShard  = 8
	tenantLockCount = 4096
	hostShardCount  = 16
)

// scrambleID is Fibonacci hashing. The ids of tenants of equal size have a constant stride.
func scrambleID(id uint64) uint64 { return id * 0x9e3779b97f4a7c15 >> 32 }

// A tenantShard loads some of the ports or rules.
type tenantShard struct {
	*State
	locations [hostShardCount][]indexedLocation
}

// loadShards loads the section of a kind whose records are in networks, and whose indexes retain no record.
func loadShards[R any](l snapshotLoader, kind *recordKind[R]) ([]tenantShard, error) {
	section, tenantLocks := l.sections[kind.codec.Section], new([tenantLockCount]sync.Mutex)
	tasks := slices.Collect(slices.Chunk(section.blocks, blocksPerShard))
	shards := make([]tenantShard, len(tasks))
	err := collection.RunParallel(len(tasks), func(index int) error {
		shard, decode := &shards[index], kind.codec.NewScanner()
		shard.State = &State{hostsByID: l.hostsByID, tenantsByID: l.tenantsByID, networksByID: l.networksByID}
		if kind.entryKind == flowtable.KindPort {
			shard.reserveLocations(countElements(tasks[index]))
		}
		var lastNetworkID uint64
		held := &tenantLocks[0]
		held.Lock()
		defer func() { held.Unlock() }()
		for message := range collection.FlattenSequence(slices.Values(tasks[index]), section.iterateLiveMessages) {
			loaded, err := decode(message)
			if err != nil {
				return err
			}
			if networkID := kind.identify(shard.State, loaded).networkID; networkID != lastNetworkID {
				held.Unlock()
				lastNetworkID, held = networkID, &tenantLocks[scrambleID(l.networksByID[networkID].getTenantID())%tenantLockCount]
				held.Lock()
			}
			if err := kind.loadIntoTenant(shard.State, loaded, message); err != nil {
				return err
			}
			if port, isPort := any(loaded).(*Port); isPort {
				shard.addLocations(port)
			}
		}
		shard.spanLog = shard.takeSpanLog() // It sorts in parallel.
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("section %d: %w", kind.codec.Section, err)
	}
	return shards, section.checkRemovals()
}

func (s *tenantShard) reserveLocations(portCount int) {
	s.spanLog.bindings = make([]span.CountChange, 0, portCount)
	for index := range s.locations {
		s.locations[index] = make([]indexedLocation, 0, portCount*5/4/hostShardCount)
	}
}

func (s *tenantShard) addLocations(port *Port) {
	for location := range iterateLocations(port) {
		locations := &s.locations[scrambleID(location.hostID)%hostShardCount]
		*locations = append(*locations, location)
	}
}

// countShardBindings completes the members of the spans. The peerings go first, because they count only the ports that a span already has.
func (l snapshotLoader) countShardBindings(portShards []tenantShard) {
	l.countSpanReferences()
	t := &transaction{State: l.State, version: l.Version()}
	for _, shard := range portShards {
		t.updateReferences(&l.spans, shard.spanLog, func(span.Change) {})
		for _, change := range shard.spanLog.bindings {
			l.spans.AddPortCount(change)
		}
	}
}

// indexBoundNetworks must follow indexAllLocations.
func (l snapshotLoader) indexBoundNetworks() {
	for hostID, host := range l.hostsByID {
		l.spans.SetBoundNetworkIDs(hostID, collection.SortUnique(host.ports.Values()))
	}
}

// indexAllLocations has the effect of indexLocations for the ports of portShards.
func (l snapshotLoader) indexAllLocations(portShards []tenantShard) {
	var formerPorts [hostShardCount]map[uint64]*portSet
	_ = collection.RunParallel(hostShardCount, func(shardIndex int) error {
		shard := &State{hostsByID: l.hostsByID, formerPorts: map[uint64]*portSet{}}
		for index := range portShards {
			for _, location := range portShards[index].locations[shardIndex] {
				shard.addLocation(location)
			}
		}
		formerPorts[shardIndex] = shard.formerPorts
		return nil
	})
	for _, byHost := range formerPorts {
		maps.Copy(l.formerPorts, byHost)
	}
}
