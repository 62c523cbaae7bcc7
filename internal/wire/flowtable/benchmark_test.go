package flowtable_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	. "norvale.example/fabric/internal/wire/flowtable"
	. "norvale.example/fabric/internal/wire/flowtable/flowtabletest"
)

func newServiceRule(id uint64, port uint16) Entry {
	return Rule{
		ID: id, Name: "service", Priority: uint16(id / 3 * 7919), Action: Action(id % 2), Family: IPv4,
		Protocol: 6, RemoteGroup: "web", PortMin: port, PortMax: port,
	}.Encode()
}

func newUniformTable(networkCount, portCount, ruleCount uint64) *Table {
	var sets []*EntrySet
	for networkID := uint64(1); networkID <= networkCount; networkID++ {
		entries := []Entry{Network{ID: networkID}.Encode()}
		for index := range portCount {
			entries = append(entries, NewPort(networkID, 1+index, 2, "web").Encode())
		}
		for index := range ruleCount {
			entries = append(entries, newServiceRule(1+index, uint16(1+index)))
		}
		set, _ := NewEntrySet(networkID).Apply(entries, nil)
		sets = append(sets, set)
	}
	return BuildTable(1, 1, sets...)
}

// BenchmarkColdApply applies each delta to many tables in turn, so that their nodes are not in the CPU caches.
func BenchmarkColdApply(b *testing.B) {
	const tableCount = 500
	for _, shape := range []struct {
		name                               string
		networkCount, portCount, ruleCount uint64
	}{{"30-ports", 50, 30, 0}, {"10000-ports", 1, 10_000, 0}, {"20-rules", 50, 0, 20}, {"5000-rules", 1, 0, 5000}} {
		b.Run(shape.name, func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 2))
			tables := make([]*Table, tableCount)
			snapshot := newUniformTable(shape.networkCount, shape.portCount, shape.ruleCount).EncodeSnapshot()
			for index := range tables {
				tables[index], _ = NewTable(1).Apply(snapshot)
			}
			drawDelta := func(table *Table) Delta {
				networkID, id := 1+random.Uint64N(shape.networkCount), 1+random.Uint64N(shape.portCount+shape.ruleCount)
				entry := NewPort(networkID, id, 2+random.Uint64N(1000), "web").Encode()
				if shape.ruleCount > 0 {
					entry = newServiceRule(id, uint16(1+random.IntN(60_000)))
				}
				_, update := table.GetSegment(networkID).Apply([]Entry{entry}, nil)
				return Delta{BaseVersion: 1, Version: 1, Digest: table.Digest().Add(update.DigestChange), Updates: update.Encoded}
			}
			b.ReportAllocs()
			var delta Delta
			var err error
			for index := 0; err == nil && b.Loop(); index = (index + 1) % tableCount {
				if index == 0 {
					delta = drawDelta(tables[0])
				}
				tables[index], err = tables[index].Apply(delta)
			}
			require.NoError(b, err)
		})
	}
}

// BenchmarkApplySnapshot builds the largest table of one tenant with default quotas, and the largest ones of a host.
func BenchmarkApplySnapshot(b *testing.B) {
	for name, counts := range map[string][3]uint64{"tenant": {2, 10_000, 5000}, "host-ports": {78, 10_000, 0}, "host-rules": {250, 0, 5000}} {
		b.Run(name, func(b *testing.B) {
			snapshot := newUniformTable(counts[0], counts[1], counts[2]).EncodeSnapshot()
			b.ReportAllocs()
			for b.Loop() {
				_, err := NewTable(1).Apply(snapshot)
				require.NoError(b, err)
			}
		})
	}
}

func BenchmarkReplaceAllRules(b *testing.B) {
	const ruleCount = 5000
	table := newUniformTable(1, 100, ruleCount)
	delta := newRuleReplacement(table, ruleCount)
	b.ReportAllocs()
	for b.Loop() {
		_, err := table.Apply(delta)
		require.NoError(b, err)
	}
}
