package tablestore

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/flowtable/flowtabletest"
)

// newLargePorts returns a segment with about 4 KiB for each port.
func newLargePorts(portCount uint64) *flowtable.EntrySet {
	var entries []flowtable.Entry
	for portID := range portCount {
		entries = append(entries, flowtabletest.NewPort(1, 1+portID, 1, strings.Repeat("g", 4060)).Encode())
	}
	set, _ := flowtable.NewEntrySet(1).Apply(entries, nil)
	return set
}

func BenchmarkLargestTable(b *testing.B) {
	f := newFixture(b)
	f.state.Table = flowtable.BuildTable(testOwner.HostID, 1, newLargePorts(32<<10))
	b.Run("Save", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			require.NoError(b, f.store.Discard())
			require.NoError(b, f.store.Rewrite(f.state))
		}
	})
	b.Run("Load", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			_, err := f.reopenStore(testOwner)
			require.NoError(b, err)
		}
	})
}
