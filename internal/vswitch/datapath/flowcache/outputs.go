package flowcache

import (
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/wire/flowtable"
)

// maxOutputCount covers both bindings of a migrating port.
const maxOutputCount = 2

// An Output is one host of Result.DestinationPortID.
type Output struct {
	// Remote is zero for this host.
	Remote netio.Address
	// RemoteMTU is the largest guest MTU of that host, or 0 if unknown.
	RemoteMTU uint16
}

// IsLocal reports whether the frame is delivered on this host. Otherwise it is tunneled.
func (o *Output) IsLocal() bool { return o.Remote == netio.Address{} }

// GetOutputs is empty if the destination has no reachable binding, or is outside: liveness selects a gateway for each frame.
func (r *Result) GetOutputs() []Output { return r.outputs[:r.outputCount] }

// IsTunneled reports whether any output is to another host.
func (r *Result) IsTunneled() bool {
	return r.outputs != [maxOutputCount]Output{} || flowtable.IsOutsideID(r.DestinationPortID)
}

// IsOnlyTunneled reports whether the only output is to one other host.
func (r *Result) IsOnlyTunneled() bool { return r.outputCount == 1 && r.IsTunneled() }

// setOutputs adds every host of destination. A tunnel packet is never tunneled again.
func (r *Result) setOutputs(hostID uint64, origin *Origin, destination *flowtable.Endpoint) {
	outputs := r.outputs[:0]
	for index, binding := range destination.Bindings[:destination.BindingCount] {
		remote := netio.NewAddress(binding.TunnelAddress)
		if binding.HostID == hostID {
			outputs = append(outputs, Output{})
		} else if !origin.IsTunnel && remote != (netio.Address{}) {
			outputs = append(outputs, Output{Remote: remote, RemoteMTU: destination.GetTunnelMTUs()[index]})
		}
	}
	r.outputCount = uint8(len(outputs))
}
