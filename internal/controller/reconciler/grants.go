package reconciler

import (
	"net/netip"
	"slices"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// answerGrantRequest sends nothing unless the host's target binds the port to it. The switch repeats its request.
func (s *session) answerGrantRequest(request *protocol.GrantRequest) error {
	var target Target
	if err := s.reconciler.config.Source.ReadTarget(s.host.ID, func(current Target) error {
		target = current
		return nil
	}); err != nil {
		return err
	}
	isOwnBinding := func(binding flowtable.Binding) bool {
		return binding.HostID == s.host.ID && binding.TunnelAddress == s.tunnelAddress && !binding.Fenced
	}
	if target.IsHeld || !slices.ContainsFunc(findBindings(target.Segments, request), isOwnBinding) {
		return nil
	}
	grant, err := s.reconciler.config.Authority.SignGrant(request.PortId, s.tunnelAddress, target.Version)
	if err == nil {
		s.send(&protocol.ReplicaMessage{GrantResponse: &protocol.GrantResponse{PortId: request.PortId, Grant: grant}})
	}
	return err
}

func (s *session) answerGranteeCheck(check *protocol.GranteeCheck) {
	if address, err := netip.ParseAddrPort(check.TunnelAddress); err == nil && s.reconciler.config.Source.HasUnfencedHost(address) {
		s.send(&protocol.ReplicaMessage{GranteeConfirmation: &protocol.GranteeCheck{PortId: check.PortId, TunnelAddress: address.String()}})
	}
}

func findBindings(segments []*flowtable.EntrySet, request *protocol.GrantRequest) []flowtable.Binding {
	index := slices.IndexFunc(segments, func(segment *flowtable.EntrySet) bool { return segment.NetworkID() == request.NetworkId })
	if index < 0 {
		return nil
	}
	entry, found := segments[index].Get(flowtable.Key{Kind: flowtable.KindPort, ID: request.PortId})
	if !found {
		return nil
	}
	decoded, _ := entry.Decode() // The compiler writes only valid entries.
	port, _ := decoded.(flowtable.Port)
	return port.Bindings
}
