package flowtable

import "encoding/binary"

// Feature level 2 appends extensions to an entry's fields: each is a tag and a value, in ascending order of tags.
// An extension with the zero value is omitted, so an entry that uses none is the same at every level.

// The tags of a port's extensions.
const (
	tagPrivilegedBindings = iota + 1 // One bit for each binding that has HasPrivilegedTunnelPort.
	tagLimits
	tagPreviousBinding
	// These need feature level 3.
	tagTunnelMTUs
	tagMoves
	// These need feature level 4.
	tagPublicAddress
	tagPortBlock
	tagDNSName
)

// The tags of a network's extensions, which need feature level 4.
const (
	tagDNSDomain         = iota + 1
	tagOmitsDefaultRoute // It has no value.
)

// maxEarlierBindingCount bounds Port.EarlierBindings.
const maxEarlierBindingCount = 8

// The tags of a rule's extensions.
const (
	tagRemoteGroupInRemoteNetwork = iota + 1 // It has no value.
	// These need feature level 4.
	tagICMPType
	tagICMPCode
	tagLog // It has no value.
)

// readTag consumes tag if it is next. An unknown or misplaced tag stays in the input, where finish finds it.
func (d *decoder) readTag(tag byte) bool {
	if d.input == "" || d.input[0] != tag {
		return false
	}
	d.input = d.input[1:]
	return true
}

func appendTaggedString(buffer []byte, tag byte, value string) []byte {
	if value == "" {
		return buffer
	}
	return appendString(append(buffer, tag), value)
}

func (d *decoder) readTaggedString(tag byte) string {
	if !d.readTag(tag) {
		return ""
	}
	return d.readString()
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
		buffer = appendFormerBinding(append(buffer, tagPreviousBinding), p.PreviousBinding)
	}
	return appendTaggedString(p.Outside.appendExtensions(p.appendLevel3Extensions(buffer)), tagDNSName, p.DNSName)
}

func (p *Port) appendLevel3Extensions(buffer []byte) []byte {
	var mtus [maxBindingCount]uint64
	for index, binding := range p.Bindings[:min(len(p.Bindings), maxBindingCount)] {
		mtus[index] = uint64(binding.TunnelMTU)
	}
	if mtus[0] != 0 || mtus[1] != 0 {
		buffer = binary.AppendUvarint(binary.AppendUvarint(append(buffer, tagTunnelMTUs), mtus[0]), mtus[1])
	}
	if p.MoveCount != 0 || len(p.EarlierBindings) > 0 {
		buffer = appendList(binary.AppendUvarint(append(buffer, tagMoves), p.MoveCount), p.EarlierBindings, appendFormerBinding)
	}
	return buffer
}

func appendFormerBinding(buffer []byte, binding Binding) []byte {
	return appendBool(appendBinding(buffer, binding), binding.HasPrivilegedTunnelPort)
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
	return d.readFormerBinding()
}

func (d *decoder) readFormerBinding() Binding {
	binding := d.readBinding()
	binding.HasPrivilegedTunnelPort = d.readBool()
	return binding
}

func (d *decoder) readTunnelMTUs() (mtus [maxBindingCount]uint16) {
	if d.readTag(tagTunnelMTUs) {
		return [...]uint16{d.readUint16(), d.readUint16()}
	}
	return mtus
}

func (d *decoder) readMoves() (moveCount uint64, earlier []Binding) {
	if d.readTag(tagMoves) {
		moveCount = d.readUvarint()
		for range d.readBounded(maxEarlierBindingCount) {
			earlier = append(earlier, d.readFormerBinding())
		}
	}
	return moveCount, earlier
}

func (d *decoder) skipMoves() {
	if d.readTag(tagMoves) {
		d.readUvarint()
		for range d.readBounded(maxEarlierBindingCount) {
			d.readFormerBinding()
		}
	}
}

// skipLevel2Extensions returns a decoder of the other extensions.
func (e *Endpoint) skipLevel2Extensions() decoder {
	fields := decoder{input: e.extensions}
	fields.readLimits()
	fields.readPreviousBinding()
	return fields
}

// GetTunnelMTUs returns the Binding.TunnelMTU of each binding.
func (e *Endpoint) GetTunnelMTUs() [maxBindingCount]uint16 {
	fields := e.skipLevel2Extensions()
	return fields.readTunnelMTUs()
}

// GetMoves returns Port.MoveCount and Port.EarlierBindings.
func (e *Endpoint) GetMoves() (moveCount uint64, earlier []Binding) {
	fields := e.skipLevel2Extensions()
	fields.readTunnelMTUs()
	return fields.readMoves()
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
