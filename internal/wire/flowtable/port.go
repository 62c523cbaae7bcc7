package flowtable

import (
	"encoding/binary"
	"net"
	"net/netip"
)

// MAC is an Ethernet address.
type MAC [6]byte

// GatewayMAC is the address with which every switch answers for a network's gateway.
var GatewayMAC = MAC{0x06, 0xfa, 0xb1, 0x00, 0x00, 0x01}

func (m MAC) String() string { return net.HardwareAddr(m[:]).String() }

// MarshalText implements encoding.TextMarshaler.
func (m MAC) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// maxBindingCount is the number of bindings of a migrating port.
const maxBindingCount = 2

// A Binding attaches a port to a host.
type Binding struct {
	HostID uint64 `json:"host_id"`
	// TunnelAddress is zero until the host has registered one.
	TunnelAddress netip.AddrPort `json:"tunnel_address,omitzero"`
	Fenced        bool           `json:"fenced,omitzero"`
	// HasPrivilegedTunnelPort means that the host's switch sends every tunnel packet from a privileged UDP port.
	HasPrivilegedTunnelPort bool `json:"privileged_tunnel_port,omitzero"`
	// TunnelMTU is the largest guest MTU that the host's tunnel carries, or 0 if unknown. Only Port.Bindings store it.
	TunnelMTU uint16 `json:"tunnel_mtu,omitzero"`
}

// A Port entry holds a port's identity, location and group membership.
type Port struct {
	ID       uint64 `json:"id"`
	MAC      MAC    `json:"mac"`
	Disabled bool   `json:"disabled,omitzero"`
	// Bindings is empty for an unbound port. During a migration the target host
	// follows the current host.
	Bindings []Binding `json:"bindings"`
	// Addresses starts with the primary address.
	Addresses []netip.Addr `json:"addresses"`
	Groups    []string     `json:"groups,omitempty"`
	Limits    PortLimits   `json:"limits,omitzero"`
	// PreviousBinding is the host that the port last left, which may still hold its connection entries.
	PreviousBinding Binding `json:"previous_binding,omitzero"`
	// EarlierBindings are the hosts before that one, the latest first. They hold the entries if the port moved on before a pull.
	EarlierBindings []Binding `json:"earlier_bindings,omitempty"`
	// MoveCount is the number of times that the port has left a host. A host that missed its departure and return sees a change.
	MoveCount uint64        `json:"move_count,omitzero"`
	Outside   OutsideAccess `json:"outside,omitzero"`
	// DNSName is one label in lower case.
	DNSName string `json:"dns_name,omitempty"`
}

// Encode returns the port's entry.
func (p Port) Encode() Entry {
	buffer := append(beginEntry(KindPort, p.ID), p.MAC[:]...)
	buffer = appendBool(buffer, p.Disabled)
	buffer = appendList(buffer, p.Bindings, appendBinding)
	buffer = appendList(buffer, p.Addresses, appendAddress)
	buffer = appendList(buffer, p.Groups, appendString)
	return Entry(p.appendExtensions(buffer))
}

func appendBinding(buffer []byte, binding Binding) []byte {
	buffer = binary.AppendUvarint(buffer, binding.HostID)
	buffer = appendAddress(buffer, binding.TunnelAddress.Addr())
	buffer = binary.AppendUvarint(buffer, uint64(binding.TunnelAddress.Port()))
	return appendBool(buffer, binding.Fenced)
}

func (d *decoder) readBinding() Binding {
	return Binding{HostID: d.readUvarint(), TunnelAddress: netip.AddrPortFrom(d.readAddress(), d.readUint16()), Fenced: d.readBool()}
}

// readEncodedItems returns the encoding of the next count length-prefixed items.
func (d *decoder) readEncodedItems(count int) string {
	start, size := d.input, 0
	for ; count > 0 && size < len(start) && start[size] < 0x80; count-- {
		size += 1 + int(start[size])
	}
	d.readBytes(uint64(size))
	for range count { // The rest starts with an item whose length takes more than one byte.
		d.readString()
	}
	return start[:len(start)-len(d.input)]
}

// skipPort consumes and validates the fields of a port entry.
func (d *decoder) skipPort() {
	var endpoint Endpoint
	d.readEndpoint(&endpoint)
	d.readLimits()
	d.readPreviousBinding()
	d.readTunnelMTUs()
	d.skipMoves()
	d.readOutsideAccess()
	d.readTaggedString(tagDNSName)
	for address := range endpoint.iterateAddresses {
		if !address.IsValid() {
			d.fail("port address length is not 4 or 16")
		}
	}
}

func (e Entry) decodePort() Port {
	endpoint := e.decodeEndpoint(0)
	port := Port{ID: endpoint.ID, MAC: endpoint.MAC, Disabled: endpoint.Disabled, Limits: endpoint.GetLimits()}
	port.PreviousBinding, _ = endpoint.GetPreviousBinding()
	port.Bindings = append(port.Bindings, endpoint.Bindings[:endpoint.BindingCount]...)
	for index := range port.Bindings {
		port.Bindings[index].TunnelMTU = endpoint.GetTunnelMTUs()[index]
	}
	port.MoveCount, port.EarlierBindings = endpoint.GetMoves()
	port.Outside, port.DNSName = endpoint.GetOutsideAccess(), endpoint.GetDNSName()
	for address := range endpoint.iterateAddresses {
		port.Addresses = append(port.Addresses, address)
	}
	for group := range endpoint.iterateGroups {
		port.Groups = append(port.Groups, group)
	}
	return port
}
