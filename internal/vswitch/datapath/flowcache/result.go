package flowcache

import (
	"cmp"
	"net/netip"

	"norvale.example/fabric/internal/vswitch/datapath/accounting"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// An Origin says where a frame entered the switch.
type Origin struct {
	SourcePortID uint64
	// DestinationPortID and TunnelSource are set if IsTunnel, from the Geneve option and the outer header.
	// For a local port's frame, DestinationPortID may select a candidate: see flowtable.Flow.
	DestinationPortID uint64
	TunnelSource      [4]byte
	IsTunnel          bool
	// IsTunnelPortUnprivileged is set if any user of the sending host could have bound the outer source port.
	IsTunnelPortUnprivileged bool
}

// A Key has every input of a decision. It is the pointer-free form of flowtable.Flow.
type Key struct {
	Origin
	packet.Tuple
	SourceMAC [6]byte
}

// A Result is the part of a flowtable.Decision that forwarding needs.
// Without flowtable.NextHopEndpoint, only NextHop and Drop are set, and DestinationPortID is the id of the virtual IP.
type Result struct {
	DestinationPortID uint64
	SourceTenantID    uint64
	// Hash is constant for a key during the life of the cache.
	Hash uint32
	// RecordHint is the last conntrack.Packet.RecordHint of the flow. It is no part of the decision.
	RecordHint uint32
	// AccountIndex selects what the flow counts toward in the cache's accounting.Meter.
	AccountIndex uint32
	// IsMigrating is set if either port has two bindings.
	IsMigrating bool
	NextHop     flowtable.NextHop
	// Drop is DropNone if the flow's own direction is allowed.
	Drop             flowtable.DropReason
	IsReverseAllowed bool
	// IsToService is set if the deciding ingress rule names destination ports.
	IsToService    bool
	IsSourceRouted bool

	Translation flowtable.Translation
	outputCount uint8
	outputs     [maxOutputCount]Output
}

func decideFlow(table *flowtable.Table, key *Key, meter *accounting.Meter) (Result, flowtable.Dependencies) {
	flow := newFlow(&key.Tuple)
	flow.SourcePortID, flow.SourceMAC, flow.DestinationPortID = key.SourcePortID, key.SourceMAC, key.DestinationPortID
	if key.IsTunnel {
		flow.TunnelSource, flow.IsTunnelPortUnprivileged = netip.AddrFrom4(key.TunnelSource), key.IsTunnelPortUnprivileged
	}
	decision := table.Decide(&flow)
	result := Result{NextHop: decision.NextHop, Drop: decision.Drop, IsReverseAllowed: decision.ReverseAllowed}
	if result.NextHop != flowtable.NextHopEndpoint {
		result.DestinationPortID = decision.VirtualIPID
		return result, decision.Dependencies
	}
	source, destination := &decision.Source, &decision.Destination
	result.DestinationPortID, result.Translation = destination.ID, decision.Translation
	result.SourceTenantID = table.GetTenantID(cmp.Or(source.NetworkID, destination.NetworkID)) // Outside traffic is charged to its port.
	result.IsToService, result.IsSourceRouted = decision.Ingress.HasPortRange, decision.IsSourceRouted
	result.IsMigrating = source.BindingCount > 1 || destination.BindingCount > 1
	result.setOutputs(table.HostID(), &key.Origin, destination)
	account := newAccountKey(table, &key.Origin, &decision, &result)
	result.AccountIndex = meter.Acquire(&account)
	return result, decision.Dependencies
}

func newFlow(tuple *packet.Tuple) flowtable.Flow {
	return flowtable.Flow{
		SourceIP:        tuple.SourceIP.ToAddr(),
		DestinationIP:   tuple.DestinationIP.ToAddr(),
		Protocol:        tuple.Protocol,
		SourcePort:      tuple.SourcePort,
		DestinationPort: tuple.DestinationPort,
		ICMPType:        tuple.ICMPType,
		ICMPCode:        tuple.ICMPCode,
	}
}
