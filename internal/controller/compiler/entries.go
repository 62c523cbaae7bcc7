package compiler

import (
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/wire/flowtable"
)

// An entryEncoder compiles the entries of one kind.
type entryEncoder struct {
	// appendAll appends those of a network that exists. It is nil for the kinds that no network has.
	appendAll func(entries []flowtable.Entry, state *intent.State, networkID uint64) []flowtable.Entry
	// encode returns "" if the network has no such entry after change.
	encode func(state *intent.State, change *intent.Change, networkID, id uint64) flowtable.Entry
}

// entryEncoders has one encoder for each kind after flowtable.KindNetwork.
var entryEncoders = [...]entryEncoder{
	flowtable.KindPort:      newRecordEncoder(encodePort),
	flowtable.KindPeer:      {appendPeers, encodeChangedPeer},
	flowtable.KindRule:      {appendRules, encodeChangedRule},
	flowtable.KindVirtualIP: newRecordEncoder(encodeVirtualIP),
	flowtable.KindRoute:     newRecordEncoder(encodeRoute),
	// Only the provider's segments have these.
	flowtable.KindGateway: {encode: encodeChangedGateway},
	flowtable.KindPool:    {encode: encodeChangedPool},
	flowtable.KindMapping: {encode: encodeChangedMapping},
}

// newRecordEncoder returns the encoder of a kind that has a table in each network. encode returns "" for a record without an entry.
func newRecordEncoder[R any](encode func(*intent.State, *R) flowtable.Entry) entryEncoder {
	table := intent.GetNetworkTable[R]()
	return entryEncoder{
		appendAll: func(entries []flowtable.Entry, state *intent.State, networkID uint64) []flowtable.Entry {
			for record := range table.Scan(state, networkID) {
				if entry := encode(state, record); entry != "" {
					entries = append(entries, entry)
				}
			}
			return entries
		},
		encode: func(state *intent.State, change *intent.Change, networkID, id uint64) flowtable.Entry {
			if record := table.Find(state, change, networkID, id); record != nil {
				return encode(state, record)
			}
			return ""
		},
	}
}

func appendPeers(entries []flowtable.Entry, state *intent.State, networkID uint64) []flowtable.Entry {
	for peerID := range state.PeerIDs(networkID) {
		entries = append(entries, encodePeer(state.GetNetworkByID(peerID)))
	}
	return entries
}

func encodeChangedPeer(state *intent.State, _ *intent.Change, networkID, peerID uint64) flowtable.Entry {
	if !state.ArePeered(networkID, peerID) {
		return ""
	}
	return encodePeer(state.GetNetworkByID(peerID))
}

func appendRules(entries []flowtable.Entry, state *intent.State, networkID uint64) []flowtable.Entry {
	for rule := range state.ScanNetworkRules(networkID) {
		entries = append(entries, encodeRule(rule))
	}
	return entries
}

func encodeChangedRule(_ *intent.State, change *intent.Change, networkID, id uint64) flowtable.Entry {
	if rule := intent.FindWrittenRecord[intent.Rule](change, id); rule != nil && rule.NetworkID == networkID {
		return encodeRule(rule)
	}
	return ""
}

func encodeNetwork(network *intent.Network) flowtable.Entry {
	return flowtable.Network{
		ID: network.ID, TenantID: network.TenantID, MTU: network.MTU, CIDRs: network.CIDRs, DNSServers: network.DNSServers,
		DNSDomain: network.DNSDomain, OmitsDefaultRoute: network.DefaultRoute != nil && !*network.DefaultRoute,
	}.Encode()
}

func encodePeer(peer *intent.Network) flowtable.Entry {
	return flowtable.Peer{NetworkID: peer.ID, CIDRs: peer.CIDRs}.Encode()
}

func encodePort(state *intent.State, port *intent.Port) flowtable.Entry {
	if !state.HasTableEntry(port) {
		return ""
	}
	entry := flowtable.Port{
		ID: port.ID, MAC: port.MAC, Disabled: state.IsPortBlocked(port), Addresses: port.Addresses, Groups: port.Groups,
		Limits: flowtable.PortLimits(port.Limits), Bindings: make([]flowtable.Binding, 0, 2), MoveCount: port.MoveCount,
		Outside: port.Outside, DNSName: port.DNSName,
	}
	for _, hostID := range port.ListHostIDs() {
		entry.Bindings = append(entry.Bindings, state.GetHostByID(hostID).GetBinding())
	}
	for _, hostID := range port.EarlierHostIDs {
		if earlier := state.GetHostByID(hostID); earlier != nil {
			entry.EarlierBindings = append(entry.EarlierBindings, earlier.GetBinding())
		}
	}
	if previous := state.GetHostByID(port.PreviousHostID); previous != nil {
		entry.PreviousBinding = previous.GetBinding()
	}
	return entry.Encode()
}

func encodeRule(rule *intent.Rule) flowtable.Entry { return rule.ToEntry().Encode() }

func encodeVirtualIP(_ *intent.State, virtualIP *record.VirtualIP) flowtable.Entry {
	return flowtable.VirtualIP{ID: virtualIP.ID, Address: virtualIP.Address, PortIDs: virtualIP.PortIDs, Public: virtualIP.Public}.Encode()
}

func encodeRoute(_ *intent.State, route *record.Route) flowtable.Entry {
	return route.ToEntry().Encode()
}
