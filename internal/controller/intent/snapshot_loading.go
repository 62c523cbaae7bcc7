package intent

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/storedpb"
)

// shardCount goroutines load the ports and rules of a snapshot, each those of its own tenants.
const shardCount = 8

var (
	keyedResultsSectionNumber = getSectionNumber("keyed_results")
	// networkFieldNumbers holds the field network_id of the sections that are loaded in shards.
	networkFieldNumbers = map[protowire.Number]protowire.Number{
		portKind.codec.Section: record.GetFieldNumber(new(storedpb.Port), "network_id"),
		ruleKind.codec.Section: record.GetFieldNumber(new(storedpb.Rule), "network_id"),
	}
)

// An elementList holds elements of a snapshot that no other element refers to.
type elementList struct {
	buffers [][]byte
	count   int
}

func (l *elementList) addElement(number protowire.Number, element []byte) {
	const bufferSize = 64 << 10
	if len(l.buffers) == 0 {
		l.buffers = [][]byte{nil}
	} else if len(l.buffers[len(l.buffers)-1])+len(element) > bufferSize-2*binary.MaxVarintLen32 {
		l.buffers = append(l.buffers, make([]byte, 0, bufferSize))
	}
	last := &l.buffers[len(l.buffers)-1]
	*last = protowire.AppendBytes(protowire.AppendTag(*last, number, protowire.BytesType), element)
	l.count++
}

func (l *elementList) loadElements(s *State) error {
	for _, buffer := range l.buffers {
		for len(buffer) > 0 {
			number, _, tagSize := protowire.ConsumeTag(buffer)
			element, size := protowire.ConsumeBytes(buffer[tagSize:])
			if err := s.loadElement(number, element); err != nil {
				return err
			}
			buffer = buffer[tagSize+size:]
		}
	}
	return nil
}

func (s *State) loadElement(number protowire.Number, element []byte) error {
	index := slices.IndexFunc(snapshotSections, func(section snapshotSection) bool { return section.number == number })
	if index < 0 {
		return fmt.Errorf("section %d needs a later release of this program", number)
	}
	if err := snapshotSections[index].load(s, element); err != nil {
		return fmt.Errorf("section %d: %w", number, err)
	}
	return nil
}

// A snapshotLoader defers the numerous elements, and loads them in parallel at the end.
type snapshotLoader struct {
	*State
	keys   elementList
	shards [shardCount]elementList
}

func decodeSections(reader byteReader) (*State, error) {
	loader := snapshotLoader{State: NewStateAtLevel(Level2)}
	var element []byte
	for {
		number, err := readElement(reader, &element)
		switch {
		case err != nil:
		case number == endSectionNumber:
			return loader.State, loader.loadDeferredElements()
		case number == keyedResultsSectionNumber:
			loader.keys.addElement(number, element)
		case networkFieldNumbers[number] != 0:
			networkID := record.FindNumber(element, networkFieldNumbers[number])
			if network := loader.networksByID[networkID]; network != nil {
				loader.shards[scrambleID(network.TenantID)%shardCount].addElement(number, element)
			} else {
				err = fmt.Errorf("section %d: network %d does not exist", number, networkID)
			}
		default:
			err = loader.loadElement(number, element)
		}
		if err != nil {
			return nil, err
		}
	}
}

// scrambleID is Fibonacci hashing. The ids of tenants of equal size have a constant stride.
func scrambleID(id uint64) uint64 { return id * 0x9e3779b97f4a7c15 >> 32 }

func (l *snapshotLoader) loadDeferredElements() error {
	var group errgroup.Group
	group.Go(func() error {
		l.keyedResults.ReserveKeys(l.keys.count)
		return l.keys.loadElements(l.State)
	})
	group.Go(l.loadShards)
	return group.Wait()
}

func (l *snapshotLoader) loadShards() error {
	var group errgroup.Group
	var shards [shardCount]*State
	for index := range shards {
		shards[index] = &State{shared: l.shared, tenantsByID: l.tenantsByID, networksByID: l.networksByID}
		group.Go(func() error { return l.shards[index].loadElements(shards[index]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, shard := range shards {
		l.addCounts(shard, +1)
		l.spanLog.bindings = append(l.spanLog.bindings, shard.spanLog.bindings...)
	}
	var counter sync.WaitGroup
	counter.Go(l.countSpanReferences)
	for port := range l.Ports() {
		l.indexLocations(nil, port)
	}
	counter.Wait()
	return nil
}

// countSpanReferences completes the members of loaded spans from the loaded ports and peerings.
func (s *State) countSpanReferences() { (&transaction{State: s, version: s.Version()}).updateSpans() }
