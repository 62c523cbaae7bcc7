package intent

import (
	"fmt"
	"maps"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A shard is a State that shares its tenants and networks with the one that is being loaded, and writes only its own tenants or hosts.
const (
	// tenantShardCount exceeds the number of processors, because tenants are uneven.
	tenantShardCount = 32
	// Every shard of hosts reads all ports.
	hostShardCount = 4
)

// scrambleID is Fibonacci hashing. The ids of tenants of equal size have a constant stride.
func scrambleID(id uint64) uint64 { return id * 0x9e3779b97f4a7c15 >> 32 }

// decodeRecords returns the records of each block of section.
func decodeRecords[R any](kind *recordKind[R], section *storedSection) ([][]*R, error) {
	section.indexRemovals()
	const blocksPerTask = 8 // They share a decoder, and with it their group names.
	records := make([][]*R, len(section.blocks))
	err := collection.RunParallel((len(records)+blocksPerTask-1)/blocksPerTask, func(task int) error {
		decode := kind.codec.NewDecoder(new(record.Interner))
		for index := task * blocksPerTask; index < min((task+1)*blocksPerTask, len(records)); index++ {
			records[index] = make([]*R, 0, section.blocks[index].elementCount)
			for message := range section.iterateLiveMessages(section.blocks[index]) {
				decoded, err := decode(message)
				if err != nil {
					return fmt.Errorf("section %d: %w", section.number, err)
				}
				records[index] = append(records[index], decoded)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return records, section.checkRemovals()
}

func (l snapshotLoader) newShards() []*State {
	shards := make([]*State, tenantShardCount)
	for index := range shards {
		shards[index] = &State{shared: l.shared, tenantsByID: l.tenantsByID, networksByID: l.networksByID}
	}
	return shards
}

// loadShards adds the result of decodeRecords to the shards of its tenants. Each record must be in a network.
func loadShards[R any](kind *recordKind[R], records [][]*R, shards []*State) error {
	partitions := make([][tenantShardCount][]*R, len(records))
	_ = collection.RunParallel(len(records), func(index int) error {
		for _, loaded := range records[index] {
			network := shards[0].networksByID[kind.identify(shards[0], loaded).networkID]
			partition := &partitions[index][scrambleID(network.getTenantID())%tenantShardCount]
			*partition = append(*partition, loaded)
		}
		return nil
	})
	return collection.RunParallel(tenantShardCount, func(shardIndex int) error {
		shard, recordCount := shards[shardIndex], 0
		for index := range partitions {
			recordCount += len(partitions[index][shardIndex])
		}
		if kind.entryKind == flowtable.KindPort {
			shard.spanLog.bindings = make([]span.CountChange, 0, recordCount)
		}
		for index := range partitions {
			for _, loaded := range partitions[index][shardIndex] {
				if err := kind.loadRecord(shard, loaded); err != nil {
					return fmt.Errorf("section %d: %w", kind.codec.Section, err)
				}
			}
		}
		shard.spanLog = shard.takeSpanLog() // It sorts in parallel.
		return nil
	})
}

// countShardBindings completes the members of the spans. The peerings go first, because they count only the ports that a span already has.
func (l snapshotLoader) countShardBindings(portShards []*State) {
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

// indexAllLocations has the effect of indexLocations for each of ports.
func (l snapshotLoader) indexAllLocations(ports [][]*Port) {
	var formerPorts [hostShardCount]map[uint64]*portSet
	_ = collection.RunParallel(hostShardCount, func(shardIndex int) error {
		shard := &State{hostsByID: l.hostsByID, formerPorts: map[uint64]*portSet{}}
		isInShard := func(hostID uint64) bool { return scrambleID(hostID)%hostShardCount == uint64(shardIndex) }
		for _, block := range ports {
			for _, port := range block {
				shard.addLocations(port, isInShard)
			}
		}
		formerPorts[shardIndex] = shard.formerPorts
		return nil
	})
	for _, byHost := range formerPorts {
		maps.Copy(l.formerPorts, byHost)
	}
}
