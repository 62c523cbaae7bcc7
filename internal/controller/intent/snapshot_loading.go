package intent

import (
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"norvale.example/fabric/internal/controller/intent/collection"
)

// A loadPhase tells when a section is loaded. See journal/restart.md.
type loadPhase int

const (
	// phaseSerial sections are loaded one after another, in the order of snapshotSections.
	phaseSerial loadPhase = iota
	// phaseFirst precedes all others.
	phaseFirst
	// A phaseConcurrent section uses only the metadata and its own fields of the State. Each has a goroutine.
	phaseConcurrent
	// phaseSharded holds the ports and rules, which follow phaseSerial (snapshot_shards.go).
	phaseSharded
	// phaseLast may read the span intervals and the records of phaseSerial.
	phaseLast
)

// A snapshotLoader builds a State from a snapshot of format 2 and its increments.
type snapshotLoader struct {
	*State
	sections map[protowire.Number]*storedSection
}

func decodeSections(reader io.Reader, increments [][]byte) (*State, error) {
	l := snapshotLoader{NewStateAtLevel(Level2), map[protowire.Number]*storedSection{}}
	for _, section := range snapshotSections {
		l.sections[section.number] = &storedSection{number: section.number}
	}
	added, removed := make([][]elementBlock, 1+len(increments)), make([][]elementBlock, 1+len(increments))
	err := collection.RunParallel(len(added), func(layer int) (err error) {
		if layer == 0 {
			added[layer], err = readBlocks(reader)
		} else {
			removed[layer], added[layer], err = splitIncrement(increments[layer-1], layer)
		}
		return err
	})
	if err == nil {
		err = l.assignBlocks(added, func(section *storedSection) *[]elementBlock { return &section.blocks })
	}
	if err == nil {
		err = l.assignBlocks(removed, func(section *storedSection) *[]elementBlock { return &section.removedBlocks })
	}
	if err == nil {
		err = l.loadSections()
	}
	return l.State, err
}

func (l snapshotLoader) assignBlocks(layers [][]elementBlock, getList func(*storedSection) *[]elementBlock) error {
	for _, block := range slices.Concat(layers...) {
		section := l.sections[block.number]
		if section == nil {
			return fmt.Errorf("section %d needs a later release of this program", block.number)
		}
		*getList(section) = append(*getList(section), block)
	}
	return nil
}

func (l snapshotLoader) loadSections() error {
	l.tenantsByID = make(map[uint64]*tenantIndex, l.sections[tenantKind.codec.Section].countLiveElements())
	l.networksByID = make(map[uint64]*networkIndex, l.sections[networkKind.codec.Section].countLiveElements())
	if err := l.loadPhase(phaseFirst); err != nil {
		return err
	}
	var concurrent, spans errgroup.Group
	for _, section := range snapshotSections {
		if section.number == spanSectionNumber {
			spans.Go(func() error { return l.loadSection(section) })
		} else if section.phase == phaseConcurrent {
			concurrent.Go(func() error { return l.loadSection(section) })
		}
	}
	concurrent.Go(spans.Wait)
	concurrent.Go(func() error { return l.loadRecords(spans.Wait) })
	return concurrent.Wait()
}

func (l snapshotLoader) loadPhase(phase loadPhase) error {
	for _, section := range snapshotSections {
		if section.phase == phase {
			if err := l.loadSection(section); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l snapshotLoader) loadSection(section snapshotSection) error {
	stored := l.sections[section.number]
	stored.indexRemovals()
	if section.beginLoad != nil {
		section.beginLoad(l.State, stored.countLiveElements())
	}
	if err := section.load(l.State, stored); err != nil {
		return fmt.Errorf("section %d: %w", section.number, err)
	}
	if section.finishLoad != nil {
		section.finishLoad(l.State)
	}
	return stored.checkRemovals()
}

// loadRecords keeps all processors busy while the ports are counted: they load the rules meanwhile.
func (l snapshotLoader) loadRecords(waitForSpans func() error) error {
	var preparing errgroup.Group
	preparing.Go(func() error { return l.loadPhase(phaseSerial) })
	for _, stored := range l.sections {
		preparing.Go(func() error {
			stored.indexRemovals()
			return nil
		})
	}
	if err := preparing.Wait(); err != nil {
		return err
	}
	var portShards, ruleShards []tenantShard
	var sharding errgroup.Group
	sharding.Go(func() (err error) {
		portShards, err = loadShards(l, portKind)
		return err
	})
	sharding.Go(func() error {
		if err := waitForSpans(); err != nil {
			return err
		}
		return l.loadPhase(phaseLast)
	})
	if err := sharding.Wait(); err != nil {
		return err
	}
	var indexing errgroup.Group
	indexing.Go(func() error {
		l.countShardBindings(portShards)
		return nil
	})
	indexing.Go(func() error {
		l.indexAllLocations(portShards)
		l.indexBoundNetworks()
		return nil
	})
	indexing.Go(func() (err error) {
		ruleShards, err = loadShards(l, ruleKind)
		return err
	})
	if err := indexing.Wait(); err != nil {
		return err
	}
	for _, shard := range slices.Concat(portShards, ruleShards) {
		l.addCounts(shard.State, +1)
	}
	return nil
}

// countSpanReferences completes the members of loaded spans from the loaded ports and peerings.
func (s *State) countSpanReferences() { (&transaction{State: s, version: s.Version()}).updateSpans() }
