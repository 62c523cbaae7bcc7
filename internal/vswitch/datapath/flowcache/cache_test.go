package flowcache

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/accounting"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

var bindings = []flowtable.Binding{
	{HostID: 1, TunnelAddress: netip.MustParseAddrPort("192.0.2.1:6081")},
	{HostID: 2, TunnelAddress: netip.MustParseAddrPort("192.0.2.2:6081")},
}

// A model has two networks that may be peered, and the table of host 1. Network n has id n+1 and CIDR 10.n.0.0/24.
type model struct {
	random   *rand.Rand
	table    *flowtable.Table
	ports    [2][2]flowtable.Port
	rules    [2][4]flowtable.Rule
	isPeered bool
	lastID   uint64
}

func pickValue[T any](m *model, values ...T) T { return values[m.random.IntN(len(values))] }

func newNetwork(index int) flowtable.Network {
	return datapathtest.NewNetwork(uint64(index+1), fmt.Sprintf("10.%d.0.0/24", index))
}

func newModel(seed uint64) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), table: flowtable.NewTable(1)}
	for network := range m.ports {
		m.putEntry(network, newNetwork(network).Encode())
		m.replacePort(network, 0)
		m.replacePort(network, 1)
	}
	return m
}

func (m *model) putEntry(network int, entry flowtable.Entry) {
	m.table = datapathtest.PutEntries(m.table, uint64(network+1), entry)
}

func (m *model) deleteEntry(network int, entry flowtable.Entry) {
	m.table = datapathtest.DeleteEntry(m.table, uint64(network+1), entry)
}

// replacePort moves and regroups a port, or gives its address to a new port.
func (m *model) replacePort(network, index int) {
	port := &m.ports[network][index]
	if port.ID == 0 || m.random.IntN(3) == 0 {
		m.deleteEntry(network, port.Encode())
		m.lastID++
		port.ID = m.lastID
	}
	*port = datapathtest.NewPort(port.ID, fmt.Sprintf("10.%d.0.%d", network, index+2), pickValue(m, bindings...))
	port.Groups = []string{pickValue(m, "a", "b")}
	m.putEntry(network, port.Encode())
}

func (m *model) applyChange() {
	network, ruleIndex := m.random.IntN(2), m.random.IntN(4)
	rule := &m.rules[network][ruleIndex]
	switch m.random.IntN(8) {
	case 0:
		m.replacePort(network, m.random.IntN(2))
	case 1:
		m.isPeered = !m.isPeered
		for network := range 2 {
			peer := flowtable.Peer{NetworkID: newNetwork(1 - network).ID, CIDRs: newNetwork(1 - network).CIDRs}.Encode()
			if m.deleteEntry(network, peer); m.isPeered {
				m.putEntry(network, peer)
			}
		}
	case 2:
		m.deleteEntry(network, rule.Encode())
		*rule = flowtable.Rule{}
	default:
		*rule = datapathtest.NewIngressRule(uint64(4*network+ruleIndex+1), packet.ProtocolUDP, pickValue[uint16](m, 0, 1, 2))
		rule.Priority = uint16(ruleIndex + 1)
		rule.Direction = pickValue(m, flowtable.Ingress, flowtable.Ingress, flowtable.Egress)
		rule.Action = pickValue(m, flowtable.Allow, flowtable.Allow, flowtable.Deny)
		rule.TargetGroup, rule.RemoteGroup = pickValue(m, "", "a"), pickValue(m, "", "", "b")
		m.putEntry(network, rule.Encode())
	}
}

// scanRules is the linear reference classifier. The rules are in order of increasing priority.
func (m *model) scanRules(direction flowtable.Direction, targetIP, remoteIP [4]byte, port uint16) bool {
	isAllowed := direction == flowtable.Egress
	for _, rule := range m.rules[targetIP[1]] {
		if rule.ID != 0 && rule.Direction == direction && (rule.PortMin == 0 || rule.PortMin == port) &&
			(rule.TargetGroup == "" || slices.Contains(m.getPort(targetIP).Groups, rule.TargetGroup)) &&
			(rule.RemoteGroup == "" || targetIP[1] == remoteIP[1] && slices.Contains(m.getPort(remoteIP).Groups, rule.RemoteGroup)) {
			isAllowed = rule.Action == flowtable.Allow
		}
	}
	return isAllowed
}

func (m *model) getPort(ip [4]byte) *flowtable.Port { return &m.ports[ip[1]][ip[3]-2] }

func (m *model) isAllowed(tuple packet.Tuple) bool {
	return m.scanRules(flowtable.Egress, tuple.SourceIP.As4(), tuple.DestinationIP.As4(), tuple.DestinationPort) &&
		m.scanRules(flowtable.Ingress, tuple.DestinationIP.As4(), tuple.SourceIP.As4(), tuple.DestinationPort)
}

func (m *model) hasPath(key *Key) bool {
	source, destination := m.getPort(key.SourceIP.As4()), m.getPort(key.DestinationIP.As4())
	if source.ID != key.SourcePortID || key.SourceIP.As4()[1] != key.DestinationIP.As4()[1] && !m.isPeered {
		return false
	}
	if key.IsTunnel {
		return source.Bindings[0].HostID == 2 && destination.Bindings[0].HostID == 1 && destination.ID == key.DestinationPortID
	}
	return source.Bindings[0].HostID == 1
}

func (m *model) generateKey() Key {
	source, destination := m.ports[m.random.IntN(2)][m.random.IntN(2)], m.ports[m.random.IntN(2)][m.random.IntN(2)]
	key := newKey(source, destination, pickValue[uint16](m, 1, 2), pickValue[uint16](m, 1, 2))
	if source.Bindings[0].HostID == 2 {
		key.Origin = Origin{
			SourcePortID: source.ID, DestinationPortID: destination.ID, TunnelSource: bindings[1].TunnelAddress.Addr().As4(), IsTunnel: true,
		}
	}
	return key
}

func newKey(source, destination flowtable.Port, sourcePort, destinationPort uint16) Key {
	return Key{Origin: Origin{SourcePortID: source.ID}, SourceMAC: source.MAC, Tuple: packet.Tuple{
		SourceIP: packet.MapIPv4(source.Addresses[0].As4()), DestinationIP: packet.MapIPv4(destination.Addresses[0].As4()),
		Protocol: packet.ProtocolUDP, SourcePort: sourcePort, DestinationPort: destinationPort,
	}}
}

func TestCacheEqualsLinearScanAcrossVersions(t *testing.T) {
	allowedHitCount := 0
	testutil.CheckProperty(t, func(t *rapid.T) {
		m := newModel(rapid.Uint64().Draw(t, "seed"))
		cache := New(rapid.SampledFrom([]int{32, 1024}).Draw(t, "capacity"), accounting.NewMeter())
		defer cache.Close()
		var keys []Key
		for range 25 {
			m.applyChange()
			keys = append(keys, m.generateKey(), m.generateKey())
			for _, key := range keys {
				actual, isHit := cache.Lookup(m.table, &key)
				require.Equal(t, m.hasPath(&key), actual.NextHop == flowtable.NextHopEndpoint)
				if actual.NextHop != flowtable.NextHopEndpoint {
					continue
				}
				destination := m.getPort(key.DestinationIP.As4())
				isLocal := slices.Contains(actual.GetOutputs(), Output{})
				require.Equal(t,
					[...]any{m.isAllowed(key.Tuple), m.isAllowed(key.Reverse()), destination.ID, destination.Bindings[0].HostID == 1},
					[...]any{actual.Drop == flowtable.DropNone, actual.IsReverseAllowed, actual.DestinationPortID, isLocal})
				if isHit && actual.Drop == flowtable.DropNone {
					allowedHitCount++
				}
			}
		}
	})
	require.Positive(t, allowedHitCount)
}

func newAllowingTable() (table *flowtable.Table, source, destination flowtable.Port) {
	source, destination = datapathtest.NewPort(1, "10.0.0.2", bindings[0]), datapathtest.NewPort(2, "10.0.0.3", bindings[1])
	return datapathtest.PutEntries(flowtable.NewTable(1), 1, newNetwork(0).Encode(), source.Encode(), destination.Encode(),
		datapathtest.NewIngressRule(1, 0, 0).Encode()), source, destination
}

func TestOnlyConsultedSegmentsInvalidate(t *testing.T) {
	table, source, destination := newAllowingTable()
	key := newKey(source, destination, 1, 2)
	cache := New(32, accounting.NewMeter())
	defer cache.Close()
	cache.Lookup(table, &key)

	table = datapathtest.PutEntries(table, 2, newNetwork(1).Encode())
	_, isHit := cache.Lookup(table, &key)
	require.True(t, isHit)

	// The segment leaves and returns without its rule, with no lookup in between.
	table = datapathtest.ApplyUpdate(table, table.GetSegment(1).EncodeRemoval())
	table = datapathtest.PutEntries(table, 1, newNetwork(0).Encode(), source.Encode(), destination.Encode())
	actual, _ := cache.Lookup(table, &key)
	require.Equal(t, flowtable.DropIngressDenied, actual.Drop)
}

func TestCacheGrowsToItsCapacity(t *testing.T) {
	table, source, destination := newAllowingTable()
	cache := New(1500, accounting.NewMeter())
	defer cache.Close()
	for sourcePort := range uint16(20000) {
		key := newKey(source, destination, sourcePort, 1)
		cache.Lookup(table, &key)
	}
	require.Equal(t, []int{1500, 1}, []int{cache.Len(), cache.meter.Len()})
}

func BenchmarkLookup(b *testing.B) {
	table, source, destination := newAllowingTable()
	for _, flowCount := range []int{1, 100_000, 1 << 30} {
		b.Run(fmt.Sprintf("flows=%d", flowCount), func(b *testing.B) {
			cache := New(1<<18, accounting.NewMeter())
			defer cache.Close()
			key := newKey(source, destination, 0, 0)
			for index := 0; b.Loop(); index = (index + 1) % flowCount {
				key.SourcePort, key.DestinationPort = uint16(index), uint16(index>>16)
				cache.Lookup(table, &key)
			}
		})
	}
}
