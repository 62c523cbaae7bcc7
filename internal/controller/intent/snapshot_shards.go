package intent

import (
	"fmt"
	"maps"

	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/span"
)

// A shard is a State that shares its tenants and networks with the one that is being loaded, and writes only its own tenants or hosts.
const (
	// tenantShardCount exceeds the number of processors, because tenants are uneven.
	tenantShardCount = 32
	hostShardCount   = 16
)

// scrambleID is Fibonacci hashing. The ids of tenants of equal size have a constant stride.
func scrambleID(id uint64) uint64 { return id * 0x9e3779b97f4a7c15 >> 32 }

// A tenantShard loads the ports and rules of some tenants.
type tenantShard struct {
	*State
	locations [hostShardCount][]indexedLocation
}

// A partition holds the messages of one block, by the shard of their tenant.
type partition [tenantShardCount][][]byte

// partitionRecords requires that the networks are loaded. A message without a valid network is left to loadRecord.
func (l snapshotLoader) partitionRecords(section *storedSection, networkField protowire.Number) ([]partition, error) {
	partitions := make([]partition, len(section.blocks))
	_ = collection.RunParallel(len(partitions), func(index int) error {
		var lastNetworkID, shardIndex uint64
		for message := range section.iterateLiveMessages(section.blocks[index]) {
			if networkID := record.FindNumber(message, networkField); networkID != lastNetworkID {
				lastNetworkID, shardIndex = networkID, scrambleID(l.networksByID[networkID].getTenantID())%tenantShardCount
			}
			partitions[index][shardIndex] = append(partitions[index][shardIndex], message)
		}
		return nil
	})
	return partitions, section.checkRemovals()
}

// loadShards loads the section of kind, whose records are in the network that networkField names.
func loadShards[R any](l snapshotLoader, kind *recordKind[R], networkField protowire.Number) ([]tenantShard, error) {
	partitions, err := l.partitionRecords(l.sections[kind.codec.Section], networkField)
	if err != nil {
		return nil, err
	}
	shards := make([]tenantShard, tenantShardCount)
	return shards, collection.RunParallel(tenantShardCount, func(shardIndex int) error {
		shard := &shards[shardIndex]
		shard.State = &State{hostsByID: l.hostsByID, tenantsByID: l.tenantsByID, networksByID: l.networksByID}
		for index := range partitions {
			for _, message := range partitions[index][shardIndex] {
				loaded, err := kind.codec.Decode(message)
				if err == nil {
					err = kind.checkLoadable(shard.State, loaded)
				}
				if err != nil {
					return fmt.Errorf("section %d: %w", kind.codec.Section, err)
				}
				kind.replaceInTenant(shard.State, nil, loaded, message)
				if port, isPort := any(loaded).(*Port); isPort {
					shard.addLocations(port)
				}
			}
		}
		shard.spanLog = shard.takeSpanLog() // It sorts in parallel.
		return nil
	})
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
