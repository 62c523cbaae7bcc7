package flowcache

import (
	"slices"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
)

// maxActionCount covers one rewrite and an output for each binding of a migrating port.
const maxActionCount = 3

// ActionKind selects what an Action does.
type ActionKind uint8

// The action kinds. Both outputs are for Result.DestinationPortID.
const (
	SetDestinationMAC ActionKind = iota // Set the destination MAC to Action.MAC.
	OutputPort                          // Deliver the frame on this host.
	OutputTunnel                        // Send the frame to the host at Action.Remote.
)

// An Action is one step in forwarding a frame that passed the policy stage.
type Action struct {
	Kind   ActionKind
	MAC    [6]byte
	Remote netio.Address
	// RemoteMTU is the largest guest MTU of that host, or 0 if unknown.
	RemoteMTU uint16
}

// GetActions returns the actions in the order of execution. It is empty if the destination has no reachable binding.
func (r *Result) GetActions() []Action { return r.actions[:r.actionCount] }

// IsOnlyTunneled reports whether the only output is to one other host.
func (r *Result) IsOnlyTunneled() bool {
	return r.actionCount == 2 && r.actions[1].Kind == OutputTunnel
}

// IsTunneled reports whether any output is to another host.
func (r *Result) IsTunneled() bool {
	return slices.ContainsFunc(r.GetActions(), func(action Action) bool { return action.Kind == OutputTunnel })
}

// setActions adds an output for every host of destination. A tunnel packet is never tunneled again.
func (r *Result) setActions(hostID uint64, origin *Origin, destination *flowtable.Endpoint) {
	actions := append(r.actions[:0], Action{Kind: SetDestinationMAC, MAC: destination.MAC})
	for index, binding := range destination.Bindings[:destination.BindingCount] {
		remote := netio.NewAddress(binding.TunnelAddress)
		if binding.HostID == hostID {
			actions = append(actions, Action{Kind: OutputPort})
		} else if !origin.IsTunnel && remote != (netio.Address{}) {
			actions = append(actions, Action{Kind: OutputTunnel, Remote: remote, RemoteMTU: destination.GetTunnelMTUs()[index]})
		}
	}
	if len(actions) > 1 {
		r.actionCount = uint8(len(actions))
	}
}
