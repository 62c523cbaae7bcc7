package flowtable_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
)

// Each update gives all ports new names, addresses and bindings at once, so ports swap them within one delta.
func TestResolveNameEqualsAScanOfThePorts(t *testing.T) {
	names := []string{"", "web", "database"}
	testutil.CheckProperty(t, func(t *rapid.T) {
		table, segment := flowtable.NewTable(1), flowtable.NewEntrySet(1)
		for version := range uint64(8) {
			puts, deletes := []flowtable.Entry{flowtable.Network{ID: 1}.Encode()}, []flowtable.Key(nil)
			expected := make(map[string][]netip.Addr)
			for index, octet := range rapid.Permutation([]byte{2, 3, 4, 5}).Draw(t, "addresses") {
				port := flowtable.Port{
					ID: uint64(index + 1), DNSName: rapid.SampledFrom(names).Draw(t, "name"), Addresses: []netip.Addr{netip.AddrFrom4([4]byte{10, 0, 0, octet})},
				}
				switch hostID := rapid.Uint64Range(0, 3).Draw(t, "host"); hostID {
				case 0:
					puts = append(puts, port.Encode())
				case 3:
					deletes = append(deletes, port.Encode().Key())
				default:
					port.Bindings = []flowtable.Binding{{HostID: hostID}}
					puts, expected[port.DNSName] = append(puts, port.Encode()), append(expected[port.DNSName], port.Addresses[0])
				}
			}
			next, update := segment.Apply(puts, deletes)
			if segment = next; version == 0 {
				update = segment.EncodeAddition()
			}
			var err error
			table, err = table.Apply(flowtable.Delta{
				BaseVersion: version, Version: version + 1, Digest: table.Digest().Add(update.DigestChange), Updates: update.Encoded,
			})
			require.NoError(t, err)
			delete(expected, "")
			for _, name := range names {
				require.ElementsMatch(t, expected[name], slices.Collect(table.ResolveName(1, name)), name)
			}
		}
	})
}

// BenchmarkApplyPortChange compares a switch's work for one change in a network of 64,000 ports, without and with DNS names.
func BenchmarkApplyPortChange(b *testing.B) {
	const portCount = 64_000
	for _, hasNames := range []bool{false, true} {
		buildPort := func(index int, hostID uint64) flowtable.Entry {
			port := flowtable.Port{
				ID: 1<<46 + uint64(index), Addresses: []netip.Addr{netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)})}, Groups: []string{"web"},
				Bindings: []flowtable.Binding{{HostID: 1<<46 + hostID, TunnelAddress: netip.MustParseAddrPort("192.0.2.1:6081")}},
			}
			if hasNames {
				port.DNSName = fmt.Sprintf("server-%05d", index)
			}
			return port.Encode()
		}
		entries := []flowtable.Entry{flowtable.Network{ID: 1}.Encode()}
		for index := range portCount {
			entries = append(entries, buildPort(index, 1))
		}
		segment, _ := flowtable.NewEntrySet(1).Apply(entries, nil)
		addition := segment.EncodeAddition()
		table, err := flowtable.NewTable(1).Apply(flowtable.Delta{Version: 1, Digest: addition.DigestChange, Updates: addition.Encoded})
		require.NoError(b, err)
		for name, index := range map[string]int{"move": portCount / 2, "create": portCount} {
			_, update := segment.Apply([]flowtable.Entry{buildPort(index, 2)}, nil)
			delta := flowtable.Delta{BaseVersion: 1, Version: 2, Digest: table.Digest().Add(update.DigestChange), Updates: update.Encoded}
			b.Run(fmt.Sprintf("%s/names=%t", name, hasNames), func(b *testing.B) {
				for b.Loop() {
					_, err = table.Apply(delta)
				}
				require.NoError(b, err)
				b.ReportMetric(float64(len(update.Encoded)), "bytes/update")
			})
		}
	}
}
