package flowtable

import "net/netip"

func (t *Table) checkLocalSource(flow *Flow, decision *Decision) DropReason {
	source, found := &decision.Source, false
	if *source, found = t.GetLocalEndpoint(flow.SourcePortID); !found {
		return DropUnknownPort
	}
	isPermitted := false
	if isPermitted, decision.IsSourceRouted = t.CheckSourceIP(source, flow.SourceIP); !isPermitted || source.MAC != flow.SourceMAC {
		t.consultSegment(source.NetworkID, &decision.Dependencies) // Otherwise the next stage does.
		return DropSpoofedSource
	}
	return DropNone
}

// CheckSourceIP reports whether source may send from address: its own, a virtual IP of which it is a candidate,
// or an outside address of a route whose next hop it is. It does not allocate.
func (t *Table) CheckSourceIP(source *Endpoint, address netip.Addr) (isPermitted, isRouted bool) {
	if source.HasAddress(address) {
		return true, false
	}
	if _, isCandidate := t.findOwnVirtualIP(source, address); isCandidate {
		return true, false
	}
	installed, _ := t.segments.Get(source.NetworkID)
	isRouted = t.isRoutedSource(installed, source, address)
	return isRouted, isRouted
}

// checkTunnelSource requires decision.Destination.
func (t *Table) checkTunnelSource(flow *Flow, decision *Decision) DropReason {
	source, found := &decision.Source, false
	*source, decision.IsSourceRouted, found = t.findSender(decision.Destination.NetworkID, flow.SourcePortID, flow.SourceIP, &decision.Dependencies)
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
	sender, _, found := t.findSender(local.networkID, sourceID, sourceIP, new(Dependencies))
	return sender, found
}

// findSender finds the endpoint by its id. The addresses that it may use need not be in an index.
func (t *Table) findSender(networkID, sourceID uint64, sourceIP netip.Addr, dependencies *Dependencies) (sender Endpoint, isRouted, found bool) {
	installed := t.selectSegment(networkID, sourceIP, dependencies)
	if installed == nil {
		return sender, false, false
	}
	for _, kind := range endpointKinds {
		if entry, exists := installed.Get(Key{kind, sourceID}); exists {
			sender = entry.decodeEndpoint(installed.networkID)
			if found, isRouted = t.CheckSourceIP(&sender, sourceIP); found {
				return sender, isRouted, true
			}
		}
	}
	return Endpoint{}, false, false
}
