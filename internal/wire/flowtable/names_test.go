package flowtable_test

import (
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
