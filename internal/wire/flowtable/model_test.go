package flowtable_test

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
	. "norvale.example/fabric/internal/wire/flowtable"
	. "norvale.example/fabric/internal/wire/flowtable/flowtabletest"
)

const (
	localHostID       = 1
	modelNetworkCount = 3
	portsPerNetwork   = 4
)

func getCIDR(networkID uint64) netip.Prefix {
	return netip.PrefixFrom(GetPortAddress(networkID, 0), 16)
}

// A model holds the controller's entry sets by network id.
type model map[uint64]*EntrySet

func listEntries[T any](set *EntrySet) (values []T) {
	if set == nil {
		return nil
	}
	for entry := range set.All() {
		decoded, _ := entry.Decode()
		if value, ok := decoded.(T); ok {
			values = append(values, value)
		}
	}
	return values
}

// A linearScan decides flows from the decoded entries of a model, without indexes.
type linearScan struct {
	model
	ports []LocalPort
	rules map[uint64][]Rule
}

func newLinearScan(reference model) linearScan {
	scan := linearScan{model: reference, rules: map[uint64][]Rule{}}
	for networkID, set := range reference {
		for _, port := range listEntries[Port](set) {
			scan.ports = append(scan.ports, LocalPort{Port: port, NetworkID: networkID})
		}
		scan.rules[networkID] = listEntries[Rule](set)
		slices.SortStableFunc(scan.rules[networkID], func(a, b Rule) int {
			return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.Action, b.Action))
		})
	}
	return scan
}

func (s linearScan) findPort(matches func(LocalPort) bool) (LocalPort, bool) {
	if index := slices.IndexFunc(s.ports, matches); index >= 0 {
		return s.ports[index], true
	}
	return LocalPort{}, false
}

func (s linearScan) scanRules(direction Direction, target, remote LocalPort, protocol uint8, port uint16) RuleMatch {
	for _, rule := range s.rules[target.NetworkID] {
		switch {
		case rule.Direction != direction || rule.Family != IPv4:
		case rule.TargetGroup != "" && !slices.Contains(target.Groups, rule.TargetGroup):
		case rule.RemoteGroup != "" && !slices.Contains(remote.Groups, rule.RemoteGroup):
		case rule.RemoteGroup != "" && remote.NetworkID != target.NetworkID && !rule.IsRemoteGroupInRemoteNetwork:
		case rule.RemoteCIDR.IsValid() && !rule.RemoteCIDR.Contains(remote.Addresses[0]):
		case rule.RemoteNetworkID != 0 && rule.RemoteNetworkID != remote.NetworkID:
		case rule.Protocol != 0 && rule.Protocol != protocol:
		case rule.PortMax != 0 && (protocol == 1 || port < rule.PortMin || port > rule.PortMax):
		default:
			return RuleMatch{Action: rule.Action, RuleID: rule.ID, Name: rule.Name, Priority: rule.Priority, HasPortRange: rule.PortMax != 0}
		}
	}
	return RuleMatch{Action: map[Direction]Action{Ingress: Deny, Egress: Allow}[direction]}
}

// An outcome is the part of a Decision that the model predicts. It is zero for a path drop.
type outcome struct {
	sourceID, destinationID uint64
	verdict                 Verdict
	reverseAllowed          bool
}

func getOutcome(decision Decision) outcome {
	if decision.Drop != DropNone && !decision.Drop.IsPolicy() {
		return outcome{}
	}
	return outcome{decision.Source.ID, decision.Destination.ID, decision.Verdict, decision.ReverseAllowed}
}

func (s linearScan) decideFlow(flow Flow) outcome {
	isTunneled := flow.TunnelSource.IsValid()
	source, hasSource := s.findPort(func(port LocalPort) bool {
		return port.ID == flow.SourcePortID && port.Addresses[0] == flow.SourceIP && isTunneled != (port.Bindings[0].HostID == localHostID)
	})
	destination, hasDestination := s.findPort(func(port LocalPort) bool {
		return port.Addresses[0] == flow.DestinationIP && (!isTunneled || port.ID == flow.DestinationPortID && port.Bindings[0].HostID == localHostID)
	})
	if !hasSource || !hasDestination {
		return outcome{}
	}
	localID, remoteID := source.NetworkID, destination.NetworkID
	if isTunneled {
		localID, remoteID = remoteID, localID
	}
	if _, isPeered := s.model[localID].Get(Key{KindPeer, remoteID}); !isPeered && localID != remoteID {
		return outcome{}
	}
	evaluate := func(from, to LocalPort, port uint16) Verdict {
		return Verdict{Egress: s.scanRules(Egress, from, to, flow.Protocol, port), Ingress: s.scanRules(Ingress, to, from, flow.Protocol, port)}
	}
	verdict := evaluate(source, destination, flow.DestinationPort)
	return outcome{source.ID, destination.ID, verdict, evaluate(destination, source, flow.SourcePort).IsAllowed()}
}

func drawOneOf[T any](t *rapid.T, values ...T) T { return rapid.SampledFrom(values).Draw(t, "value") }

func drawNetworkID(t *rapid.T) uint64 { return drawOneOf[uint64](t, 1, 1, 1, 2, 2, modelNetworkCount) }

func drawPortID(t *rapid.T, networkID uint64) uint64 {
	return networkID*256 - 2 + rapid.Uint64Range(0, portsPerNetwork-1).Draw(t, "port")
}

// drawPortNumber favours adjacent and extreme values.
func drawPortNumber(t *rapid.T) uint16 {
	return drawOneOf[uint16](t, 80, 79, 81, 0, 1, 255, 256, 4095, 4096, 65535)
}

func drawRule(t *rapid.T) Rule {
	rule := Rule{
		ID: rapid.Uint64Range(1, 16).Draw(t, "id"), Name: "rule",
		Direction: drawOneOf(t, Ingress, Egress), Priority: drawOneOf[uint16](t, 1, 2, 3, 32767),
		Action: drawOneOf(t, Allow, Deny), Family: drawOneOf(t, IPv4, IPv4, IPv4, IPv6, IPv4),
		TargetGroup: drawOneOf(t, "", "a", "b"), RemoteNetworkID: drawOneOf[uint64](t, 0, 0, 1, 2),
		Protocol: drawOneOf[uint8](t, 0, 6, 17, 1),
	}
	if rule.RemoteGroup = drawOneOf(t, "", "", "a", "b"); rule.RemoteGroup == "" {
		networkID := drawNetworkID(t)
		rule.RemoteCIDR, _ = GetPortAddress(networkID, drawPortID(t, networkID)).Prefix(drawOneOf(t, -1, 32, 31, 24, 23, 16, 15, 8, 7, 0))
	}
	rule.IsRemoteGroupInRemoteNetwork = rule.RemoteNetworkID != 0 && drawOneOf(t, true, false)
	if drawOneOf(t, true, false) {
		first, second := drawPortNumber(t), drawPortNumber(t)
		rule.PortMin, rule.PortMax = min(first, second), max(first, second)
	}
	return rule
}

// drawPorts returns all ports of a network, some of which may have exchanged addresses.
func drawPorts(t *rapid.T, networkID uint64) (entries []Entry) {
	firstID, exchangeMask := networkID*256-2, drawOneOf[uint64](t, 0, 0, 1)
	for index := range uint64(portsPerNetwork) {
		port := NewPort(networkID, firstID+index, drawOneOf[uint64](t, localHostID, 2), drawOneOf(t, []string{"a", "b"}, []string{"a"}, []string{"b"}, nil)...)
		port.Addresses[0] = GetPortAddress(networkID, firstID+(index^exchangeMask))
		entries = append(entries, port.Encode())
	}
	return entries
}

func (m model) drawUpdate(t *rapid.T) (update Update) {
	networkID := drawNetworkID(t)
	set, peerID := m[networkID], networkID%modelNetworkCount+1
	var puts []Entry
	var deletes []Key
	switch change := drawOneOf(t, "rules", "peer", "ports", "delete", "remove", "delete", "rules"); {
	case set == nil:
		m[networkID], _ = NewEntrySet(networkID).Apply(append(drawPorts(t, networkID), Network{ID: networkID}.Encode()), nil)
		return m[networkID].EncodeAddition()
	case change == "remove":
		delete(m, networkID)
		return set.EncodeRemoval()
	case change == "ports":
		puts = drawPorts(t, networkID)
	case change == "peer":
		puts = []Entry{Peer{NetworkID: peerID, CIDRs: []netip.Prefix{getCIDR(peerID)}}.Encode()}
	case change == "delete" && set.Len() > 1:
		deletes = []Key{drawOneOf(t, slices.Collect(set.All())[1:]...).Key(), {KindRule, drawRule(t).ID}}
	default:
		puts = []Entry{drawRule(t).Encode(), drawRule(t).Encode(), drawRule(t).Encode()}
	}
	m[networkID], update = set.Apply(puts, deletes)
	return update
}

func (m model) applyRandomDelta(t *rapid.T, table *Table) *Table {
	delta := Delta{BaseVersion: table.Version(), Version: table.Version() + 1, Digest: table.Digest()}
	for range drawOneOf(t, 3, 1, 0, 6) {
		update := m.drawUpdate(t)
		delta.Updates, delta.Digest = append(delta.Updates, update.Encoded...), delta.Digest.Add(update.DigestChange)
	}
	next, err := table.Apply(delta)
	require.NoError(t, err)
	return next
}

func newFlow(sourceNetworkID, sourceID, destinationNetworkID, destinationID uint64) Flow {
	return Flow{
		SourcePortID: sourceID, SourceMAC: NewPort(0, sourceID, 0).MAC, Protocol: 6, SourcePort: 40000, DestinationPort: 80,
		SourceIP: GetPortAddress(sourceNetworkID, sourceID), DestinationIP: GetPortAddress(destinationNetworkID, destinationID),
	}
}

func drawFlow(t *rapid.T) Flow {
	sourceNetworkID, destinationNetworkID := drawNetworkID(t), drawNetworkID(t)
	destinationID := drawPortID(t, destinationNetworkID)
	flow := newFlow(sourceNetworkID, drawPortID(t, sourceNetworkID), destinationNetworkID, destinationID)
	flow.Protocol, flow.SourcePort, flow.DestinationPort = drawOneOf[uint8](t, 6, 17, 1), drawPortNumber(t), drawPortNumber(t)
	if drawOneOf(t, false, false, true) {
		flow.TunnelSource, flow.DestinationPortID = NewBinding(2).TunnelAddress.Addr(), destinationID
	}
	return flow
}

func TestCachedDecisionsEqualLinearScanAcrossVersions(t *testing.T) {
	ruleMatchCount, cacheHitCount := 0, 0
	testutil.CheckProperty(t, func(t *rapid.T) {
		reference, table, cache := model{}, NewTable(localHostID), map[Flow]Decision{}
		flows := rapid.SliceOfN(rapid.Custom(drawFlow), 16, 16).Draw(t, "flows")
		for range 12 {
			previous := table
			table = reference.applyRandomDelta(t, previous)
			require.NoError(t, table.Audit())
			require.NoError(t, previous.Audit(), "Apply modified its receiver")
			scan := newLinearScan(reference)
			for _, flow := range flows {
				if cached := cache[flow]; table.IsCurrent(&cached.Dependencies) {
					cacheHitCount++
				} else {
					cache[flow] = table.Decide(&flow)
				}
				expected := scan.decideFlow(flow)
				require.Equal(t, expected, getOutcome(cache[flow]), "flow %+v", flow)
				require.Equal(t, expected.verdict.IsAllowed(), cache[flow].Drop == DropNone)
				ruleMatchCount += int(min(expected.verdict.Ingress.RuleID, 1))
			}
		}
	})
	require.Greater(t, ruleMatchCount, 100, "the generator must exercise the classifier")
	require.Greater(t, cacheHitCount, 100, "the generator must exercise IsCurrent")
}

func TestResyncSendsExactlyTheDifference(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		reference := model{}
		tables := []*Table{NewTable(localHostID)}
		for index := range 8 {
			tables = append(tables, reference.applyRandomDelta(t, tables[index]))
		}
		stale, target := drawOneOf(t, tables...), tables[len(tables)-1]
		delta := Delta{BaseVersion: stale.Version(), Version: target.Version(), Digest: target.Digest()}
		for networkID := uint64(1); networkID <= modelNetworkCount; networkID++ {
			installed, update := cmp.Or(stale.GetSegment(networkID), NewEntrySet(networkID)), EncodeRemoval(SegmentDigest{NetworkID: networkID})
			if desired := reference[networkID]; desired != nil {
				var err error
				update, err = desired.EncodeDifference(installed.EncodeEntryHashes())
				require.NoError(t, err)
				require.Equal(t, countDifferingKeys(installed, desired), update.EntryCount)
			}
			delta.Updates = append(delta.Updates, update.Encoded...)
		}
		actual, err := stale.Apply(delta)
		require.NoError(t, err)
		require.NoError(t, actual.Audit())
		require.Equal(t, target.EncodeSnapshot(), actual.EncodeSnapshot())
	})
}

func countDifferingKeys(first, second *EntrySet) int {
	entries := map[Key][2]Entry{}
	for index, set := range []*EntrySet{first, second} {
		for entry := range set.All() {
			pair := entries[entry.Key()]
			pair[index] = entry
			entries[entry.Key()] = pair
		}
	}
	maps.DeleteFunc(entries, func(_ Key, pair [2]Entry) bool { return pair[0] == pair[1] })
	return len(entries)
}
