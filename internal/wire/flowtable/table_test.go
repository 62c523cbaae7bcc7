package flowtable_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	. "norvale.example/fabric/internal/wire/flowtable"
	. "norvale.example/fabric/internal/wire/flowtable/flowtabletest"
)

var allowWeb = Rule{ID: 1, Name: "web", Priority: 100, Action: Allow, Family: IPv4, TargetGroup: "web", Protocol: 6, PortMin: 80, PortMax: 80}

// newPeeredTable has the peered networks 1 and 2, each with the local port N1 and the port N2 on host 2.
func newPeeredTable() *Table {
	var sets []*EntrySet
	for networkID, peerID := range map[uint64]uint64{1: 2, 2: 1} {
		set, _ := NewEntrySet(networkID).Apply([]Entry{
			Network{ID: networkID, MTU: 1430, CIDRs: []netip.Prefix{getCIDR(networkID)}}.Encode(),
			NewPort(networkID, networkID*10+1, localHostID, "web").Encode(),
			NewPort(networkID, networkID*10+2, 2, "web").Encode(),
			Peer{NetworkID: peerID, CIDRs: []netip.Prefix{getCIDR(peerID)}}.Encode(),
			allowWeb.Encode(),
		}, nil)
		sets = append(sets, set)
	}
	return BuildTable(localHostID, 1, sets...)
}

// newDelta returns the delta that puts entries in network 1.
func newDelta(table *Table, entries ...Entry) Delta {
	_, update := table.GetSegment(1).Apply(entries, nil)
	return Delta{BaseVersion: table.Version(), Version: table.Version() + 1, Digest: table.Digest().Add(update.DigestChange), Updates: update.Encoded}
}

func putEntries(t testing.TB, table *Table, entries ...Entry) *Table {
	next, err := table.Apply(newDelta(table, entries...))
	require.NoError(t, err)
	return next
}

func TestEntriesRoundTrip(t *testing.T) {
	cidrs := []netip.Prefix{getCIDR(1), netip.MustParsePrefix("2001:db8::/128")}
	addresses := []netip.Addr{GetPortAddress(1, 2), netip.MustParseAddr("2001:db8::1")}
	for _, expected := range []interface{ Encode() Entry }{
		Network{ID: 1 << 52, TenantID: 3, MTU: 9000, CIDRs: cidrs, DNSServers: addresses},
		Peer{NetworkID: 4, CIDRs: cidrs},
		Port{ID: 5, MAC: MAC{2, 1}, Disabled: true, Bindings: []Binding{NewBinding(1), {HostID: 2, Fenced: true}}, Addresses: addresses, Groups: []string{"a", "b"}},
		Port{ID: 6},
		Port{ID: 6, Bindings: []Binding{{HostID: 1}, {HostID: 2, HasPrivilegedTunnelPort: true}}, Limits: PortLimits{1 << 40, 2, 3, 4}},
		Port{ID: 6, PreviousBinding: Binding{HostID: 3, Fenced: true, HasPrivilegedTunnelPort: true}},
		Rule{ID: 8, Family: IPv4, RemoteGroup: "a", RemoteNetworkID: 9, IsRemoteGroupInRemoteNetwork: true},
		allowWeb,
		Rule{ID: 7, Direction: Egress, Priority: 32767, Family: IPv6, RemoteGroup: "a", RemoteCIDR: cidrs[1], RemoteNetworkID: 9, Protocol: 200, PortMax: 65535},
	} {
		actual, err := expected.Encode().Decode()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestExtensionEncodingIsPinned(t *testing.T) {
	port := Port{
		ID: 6, Bindings: []Binding{{HostID: 1}, {HostID: 2, HasPrivilegedTunnelPort: true}},
		Limits:          PortLimits{BitsPerSecond: 10, PacketsPerSecond: 11, NewConnectionsPerSecond: 12, ConcurrentConnections: 13},
		PreviousBinding: Binding{HostID: 3, TunnelAddress: NewBinding(3).TunnelAddress, Fenced: true},
	}
	require.Equal(t, "010600000000000000"+"0201000000020000000000"+"0102"+"020a0b0c0d"+"030304c0000203c12f0100", fmt.Sprintf("%x", port.Encode()))
	rule := Rule{ID: 8, Family: IPv4, RemoteGroup: "a", RemoteNetworkID: 9, IsRemoteGroupInRemoteNetwork: true}
	require.Equal(t, "03080000000400000161000009000000"+"01", fmt.Sprintf("%x", rule.Encode()))
}

func TestDecideChecksThePath(t *testing.T) {
	sent, received := newFlow(1, 11, 1, 12), newFlow(1, 12, 2, 21)
	received.TunnelSource, received.DestinationPortID = NewBinding(2).TunnelAddress.Addr(), 21
	for name, test := range map[string]struct {
		flow     Flow
		modify   func(flow *Flow, remote *Port)
		expected DropReason
	}{
		"sent":                 {sent, func(*Flow, *Port) {}, DropNone},
		"received":             {received, func(*Flow, *Port) {}, DropNone},
		"other service":        {sent, func(f *Flow, _ *Port) { f.DestinationPort = 81 }, DropIngressDenied},
		"sender is not local":  {sent, func(f *Flow, _ *Port) { *f = newFlow(1, 12, 1, 11) }, DropUnknownPort},
		"spoofed MAC":          {sent, func(f *Flow, _ *Port) { f.SourceMAC[5]++ }, DropSpoofedSource},
		"spoofed IP":           {sent, func(f *Flow, _ *Port) { f.SourceIP = f.SourceIP.Next() }, DropSpoofedSource},
		"unassigned address":   {sent, func(f *Flow, _ *Port) { f.DestinationIP = f.DestinationIP.Next() }, DropNoDestination},
		"unbound destination":  {sent, func(_ *Flow, p *Port) { p.Bindings = nil }, DropNoDestination},
		"disabled destination": {sent, func(_ *Flow, p *Port) { p.Disabled = true }, DropPortDisabled},
		"disabled source":      {received, func(_ *Flow, p *Port) { p.Disabled = true }, DropPortDisabled},
		"receiver not local":   {received, func(f *Flow, _ *Port) { f.DestinationPortID = 22 }, DropUnknownPort},
		"stale source id":      {received, func(f *Flow, _ *Port) { f.SourcePortID = 99 }, DropStaleTunnel},
		"stale source MAC":     {received, func(f *Flow, _ *Port) { f.SourceMAC[5]++ }, DropStaleTunnel},
		"stale destination IP": {received, func(f *Flow, _ *Port) { f.DestinationIP = f.DestinationIP.Next() }, DropStaleTunnel},
		"moved source":         {received, func(_ *Flow, p *Port) { p.Bindings[0] = NewBinding(3) }, DropStaleTunnel},
		"migrating source":     {received, func(_ *Flow, p *Port) { p.Bindings = []Binding{NewBinding(3), NewBinding(2)} }, DropNone},
		"fenced source":        {received, func(_ *Flow, p *Port) { p.Bindings[0].Fenced = true }, DropFencedHost},
	} {
		remote := NewPort(1, 12, 2, "web")
		test.modify(&test.flow, &remote)
		table := putEntries(t, newPeeredTable(), remote.Encode())
		require.Equal(t, test.expected.String(), table.Decide(&test.flow).Drop.String(), name)
		require.Zero(t, testing.AllocsPerRun(100, func() {
			decision := table.Decide(&test.flow)
			table.IsCurrent(&decision.Dependencies)
		}), name)
	}
}

func TestOnlyAnEnabledPortWithItsMACReachesTheServices(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(*Flow, *Port)
		expected NextHop
	}{
		"gateway": {func(*Flow, *Port) {}, NextHopService},
		"broadcast": {func(f *Flow, _ *Port) {
			f.SourceIP, f.DestinationIP = netip.IPv4Unspecified(), netip.MustParseAddr("255.255.255.255")
		}, NextHopService},
		"port":               {func(f *Flow, _ *Port) { f.DestinationIP = GetPortAddress(1, 12) }, NextHopEndpoint},
		"unassigned address": {func(f *Flow, _ *Port) { f.DestinationIP = f.DestinationIP.Next() }, NextHopNone},
		"spoofed MAC":        {func(f *Flow, _ *Port) { f.SourceMAC[5]++ }, NextHopNone},
		"disabled port":      {func(_ *Flow, p *Port) { p.Disabled = true }, NextHopNone},
		"unbound port":       {func(_ *Flow, p *Port) { p.Bindings = nil }, NextHopNone},
	} {
		flow, source := newFlow(1, 11, 1, 12), NewPort(1, 11, localHostID)
		flow.DestinationIP = GetGatewayIP(getCIDR(1))
		test.modify(&flow, &source)
		table := putEntries(t, newPeeredTable(), source.Encode(), Network{ID: 1, CIDRs: []netip.Prefix{getCIDR(1)}}.Encode())
		require.Equal(t, test.expected, table.Decide(&flow).NextHop, name)
	}
}

func TestChangeInvalidatesOnlyDependentDecisions(t *testing.T) {
	table := newPeeredTable()
	next := putEntries(t, table, NewPort(1, 13, 2).Encode())
	for flow, expected := range map[Flow]bool{newFlow(2, 21, 2, 22): true, newFlow(2, 21, 1, 13): false, newFlow(1, 11, 2, 22): false} {
		decision := table.Decide(&flow)
		require.Equal(t, expected, next.IsCurrent(&decision.Dependencies), "%+v", flow)
		require.False(t, table.Rebuild().IsCurrent(&decision.Dependencies))
	}
}

func TestListChangedLocalPorts(t *testing.T) {
	table := newPeeredTable()
	require.Equal(t, []uint64{11, 21}, table.ListChangedLocalPorts(nil))
	require.Equal(t, []uint64{11, 21}, NewTable(localHostID).ListChangedLocalPorts(table))
	next := putEntries(t, table, NewPort(1, 13, 2).Encode())
	require.Empty(t, next.ListChangedLocalPorts(table))
	next = putEntries(t, next, NewPort(1, 11, 2).Encode(), NewPort(1, 12, localHostID).Encode())
	require.ElementsMatch(t, []uint64{11, 12}, next.ListChangedLocalPorts(table))
}

func TestApplyRefusesUnusableDeltas(t *testing.T) {
	table := newPeeredTable()
	valid := newDelta(table, NewPort(1, 13, 2).Encode())
	for name, test := range map[string]struct {
		delta    Delta
		expected error
	}{
		"unknown match field": {newDelta(table, allowWeb.Encode()+"\x02"), ErrMalformed},
		"unknown action":      {newDelta(table, Rule{ID: 2, Family: IPv4, Action: 2}.Encode()), ErrMalformed},
		"no family":           {newDelta(table, Rule{ID: 2}.Encode()), ErrMalformed},
		"unknown kind":        {Delta{1, 2, valid.Digest, []byte{0, 1, 2, 2, 9, 1}}, ErrMalformed},
		"unknown opcode":      {Delta{1, 2, valid.Digest, []byte{9}}, ErrMalformed},
		"truncated":           {Delta{1, 2, valid.Digest, valid.Updates[:len(valid.Updates)-1]}, ErrMalformed},
		"gap":                 {Delta{2, 3, valid.Digest, valid.Updates}, ErrVersionMismatch},
		"earlier version":     {Delta{1, 0, valid.Digest, valid.Updates}, ErrVersionMismatch},
		"missing update":      {Delta{1, 2, valid.Digest, nil}, ErrDigestMismatch},
	} {
		_, err := table.Apply(test.delta)
		require.ErrorIs(t, err, test.expected, name)
		require.NoError(t, table.Audit(), name)
	}
}

func TestAuditDetectsDamagedIndexes(t *testing.T) {
	for name, corrupt := range IndexCorruptions {
		table := newPeeredTable()
		corrupt(table)
		require.ErrorIs(t, table.Audit(), ErrDigestMismatch, name)
		require.NoError(t, table.Rebuild().Audit(), name)
	}
}

func TestDamagedEntryIsRepairedByDifference(t *testing.T) {
	widened := allowWeb
	widened.PortMax++
	for _, damaged := range []Entry{widened.Encode(), "\xff\xff"} {
		table, target := newPeeredTable(), newPeeredTable()
		table.ReplaceStoredEntry(1, allowWeb.Encode().Key(), damaged)
		require.ErrorIs(t, table.Audit(), ErrDigestMismatch)
		table = table.Rebuild()
		update, err := target.GetSegment(1).EncodeDifference(table.GetSegment(1).EncodeEntryHashes())
		require.NoError(t, err)
		require.Equal(t, 1, update.EntryCount)
		_, err = table.Apply(Delta{1, 1, target.Digest(), update.Encoded})
		require.NoError(t, err)
	}
}

func FuzzApply(f *testing.F) {
	table := newPeeredTable()
	f.Add(table.EncodeSnapshot().Updates)
	f.Add(table.GetSegment(2).EncodeRemoval().Encoded)
	f.Add([]byte{0, 1, 3, 1, 11})
	f.Fuzz(func(t *testing.T, updates []byte) {
		_, err := table.Apply(Delta{1, 2, table.Digest(), updates})
		require.True(t, err == nil || errors.Is(err, ErrMalformed) || errors.Is(err, ErrDigestMismatch), "%v", err)
		require.NoError(t, table.Audit())
	})
}

func FuzzEncodeDifference(f *testing.F) {
	table := newPeeredTable()
	f.Add(table.GetSegment(1).EncodeEntryHashes())
	f.Add(table.GetSegment(2).EncodeEntryHashes())
	f.Fuzz(func(t *testing.T, entryHashes []byte) {
		update, err := table.GetSegment(1).EncodeDifference(entryHashes)
		if !errors.Is(err, ErrMalformed) {
			_, err = table.Apply(Delta{1, 2, table.Digest(), update.Encoded})
			require.NoError(t, err, "a difference must leave its own target unchanged")
		}
	})
}

// newLargeTable adds entryCount ports, and as many rules with mixed prefixes and port ranges.
func newLargeTable(b *testing.B, entryCount uint64) *Table {
	random := rand.New(rand.NewPCG(1, 2))
	var entries []Entry
	for id := uint64(100); id < 100+entryCount; id++ {
		rule := Rule{ID: id, Name: fmt.Sprint("rule-", id), Priority: uint16(id), Action: Allow, Family: IPv4, Protocol: 6, PortMin: uint16(1 + random.IntN(64000))}
		rule.PortMax = rule.PortMin + []uint16{0, 0, 10, 1000}[random.IntN(4)]
		rule.RemoteCIDR, _ = GetPortAddress(1, random.Uint64()).Prefix(16 + random.IntN(17))
		entries = append(entries, rule.Encode(), NewPort(1, id, 2, "web").Encode())
	}
	return putEntries(b, newPeeredTable(), entries...)
}

func BenchmarkTable(b *testing.B) {
	for _, entryCount := range []uint64{20, 500, 5000} {
		table := newLargeTable(b, entryCount)
		flow, delta := newFlow(1, 11, 1, 110), newDelta(table, NewPort(1, 110, 3).Encode())
		b.Run(fmt.Sprint("Decide/", entryCount), func(b *testing.B) {
			for b.Loop() {
				flow.DestinationPort += 257
				table.Decide(&flow)
			}
		})
		b.Run(fmt.Sprint("Apply/", entryCount), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := table.Apply(delta); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
