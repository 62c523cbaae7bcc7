package flowtable

import "net/netip"

func (t *Table) checkLocalSource(flow *Flow, decision *Decision) DropReason {
	source, found := &decision.Source, false
	if *source, found = t.GetLocalEndpoint(flow.SourcePortID); !found {
		return DropUnknownPort
	}
	if source.MAC != flow.SourceMAC || !source.HasAddress(flow.SourceIP) {
		t.consultSegment(source.NetworkID, &decision.Dependencies) // Otherwise the next stage does.
		return DropSpoofedSource
	}
	return DropNone
}

// checkTunnelSource requires decision.Destination.
func (t *Table) checkTunnelSource(flow *Flow, decision *Decision) DropReason {
	source, found := &decision.Source, false
	*source, found = t.findSender(decision.Destination.NetworkID, flow.SourcePortID, flow.SourceIP, &decision.Dependencies)
	if !found || source.MAC != flow.SourceMAC {
		return DropStaleTunnel
	}
	reason := DropStaleTunnel
	for _, binding := range source.Bindings[:source.BindingCount] {
		if binding.TunnelAddress.Addr() != flow.TunnelSource {
			continue
		}
		if reason = binding.CheckSender(flow.IsTunnelPortUnprivileged); reason != DropNone {
			break
		}
	}
	return reason
}

// CheckSender judges a tunnel packet from the address of b.
func (b *Binding) CheckSender(isPortUnprivileged bool) DropReason {
	switch {
	case b.Fenced:
		return DropFencedHost
	case b.HasPrivilegedTunnelPort && isPortUnprivileged:
		return DropUnprivilegedTunnelPort
	default:
		return DropNone
	}
}

// FindSender returns the endpoint sourceID if it may send from sourceIP to the local endpoint destinationID. It does not allocate.
func (t *Table) FindSender(destinationID, sourceID uint64, sourceIP netip.Addr) (Endpoint, bool) {
	local, found := t.localEndpoints.Get(destinationID)
	if !found {
		return Endpoint{}, false
	}
	return t.findSender(local.networkID, sourceID, sourceIP, new(Dependencies))
}

// findSender finds the endpoint by its id, and its entry says which addresses it may use. They need not be in an index.
func (t *Table) findSender(networkID, sourceID uint64, sourceIP netip.Addr, dependencies *Dependencies) (Endpoint, bool) {
	installed := t.selectSegment(networkID, sourceIP, dependencies)
	if installed == nil {
		return Endpoint{}, false
	}
	for _, kind := range endpointKinds {
		if entry, found := installed.Get(Key{kind, sourceID}); found {
			if endpoint := entry.decodeEndpoint(installed.networkID); endpoint.HasAddress(sourceIP) {
				return endpoint, true
			}
		}
	}
	return Endpoint{}, false
}
