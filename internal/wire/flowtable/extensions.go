package flowtable

import "encoding/binary"

// Feature level 2 appends extensions to an entry's fields: each is a tag and a value, in ascending order of tags.
// An extension with the zero value is omitted, so an entry that uses none is the same at every level.

// The tags of a port's extensions.
const (
	tagPrivilegedBindings = iota + 1 // One bit for each binding that has HasPrivilegedTunnelPort.
	tagLimits
	tagPreviousBinding
)

// tagRemoteGroupInRemoteNetwork is the tag of a rule's extension without a value.
const tagRemoteGroupInRemoteNetwork = 1

// readTag consumes tag if it is next. An unknown or misplaced tag stays in the input, where finish finds it.
func (d *decoder) readTag(tag byte) bool {
	if d.input == "" || d.input[0] != tag {
		return false
	}
	d.input = d.input[1:]
	return true
}

// PortLimits are the limits that an administrator sets on a port. A zero field means no limit.
type PortLimits struct {
	BitsPerSecond           uint64 `json:"bits_per_second,omitzero"`
	PacketsPerSecond        uint64 `json:"packets_per_second,omitzero"`
	NewConnectionsPerSecond uint64 `json:"new_connections_per_second,omitzero"`
	ConcurrentConnections   uint64 `json:"concurrent_connections,omitzero"`
}

func (p *Port) appendExtensions(buffer []byte) []byte {
	var privilegedBindings byte
	for index, binding := range p.Bindings {
		if binding.HasPrivilegedTunnelPort {
			privilegedBindings |= 1 << index
		}
	}
	if privilegedBindings != 0 {
		buffer = append(buffer, tagPrivilegedBindings, privilegedBindings)
	}
	if limits := p.Limits; limits != (PortLimits{}) {
		buffer = append(buffer, tagLimits)
		buffer = binary.AppendUvarint(buffer, limits.BitsPerSecond)
		buffer = binary.AppendUvarint(buffer, limits.PacketsPerSecond)
		buffer = binary.AppendUvarint(buffer, limits.NewConnectionsPerSecond)
		buffer = binary.AppendUvarint(buffer, limits.ConcurrentConnections)
	}
	if p.PreviousBinding.HostID != 0 {
		buffer = appendBinding(append(buffer, tagPreviousBinding), p.PreviousBinding)
		buffer = appendBool(buffer, p.PreviousBinding.HasPrivilegedTunnelPort)
	}
	return buffer
}

func (d *decoder) readPrivilegedBindings(bindings []Binding) {
	if !d.readTag(tagPrivilegedBindings) {
		return
	}
	privilegedBindings := d.readBounded(1<<len(bindings) - 1)
	for index := range bindings {
		bindings[index].HasPrivilegedTunnelPort = privilegedBindings>>index&1 == 1
	}
}

func (d *decoder) readLimits() PortLimits {
	if !d.readTag(tagLimits) {
		return PortLimits{}
	}
	return PortLimits{d.readUvarint(), d.readUvarint(), d.readUvarint(), d.readUvarint()}
}

func (d *decoder) readPreviousBinding() Binding {
	if !d.readTag(tagPreviousBinding) {
		return Binding{}
	}
	binding := d.readBinding()
	binding.HasPrivilegedTunnelPort = d.readBool()
	return binding
}

// GetLimits returns the port's limits.
func (e *Endpoint) GetLimits() PortLimits {
	fields := decoder{input: e.extensions}
	return fields.readLimits()
}

// GetPreviousBinding returns the host that the port last left, if the entry names one.
func (e *Endpoint) GetPreviousBinding() (Binding, bool) {
	fields := decoder{input: e.extensions}
	fields.readLimits()
	binding := fields.readPreviousBinding()
	return binding, binding.HostID != 0
}
