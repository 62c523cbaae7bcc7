package flowtable

import (
	"net/netip"
	"slices"
)

// endpointKinds are the kinds whose entries send and receive packets. Each starts with the fields of readEndpoint.
// Their ids come from one counter, so an id alone names an endpoint, in a tunnel header or in a connection's key.
var endpointKinds = [...]Kind{KindPort}

// IsEndpoint reports whether the entries of k have bindings and addresses.
func (k Kind) IsEndpoint() bool { return slices.Contains(endpointKinds[:], k) }

// An Endpoint is the allocation-free view of such an entry that the packet path uses.
type Endpoint struct {
	ID           uint64
	NetworkID    uint64
	MAC          MAC
	Disabled     bool
	BindingCount int
	// Bindings have no TunnelMTU: see GetTunnelMTUs.
	Bindings [maxBindingCount]Binding

	// addresses and groups are sequences of length-prefixed items within the entry.
	addresses, groups string
	// extensions is the end of the entry, which most lookups do not need.
	extensions string
}

// readEndpoint reads the fields that follow the key.
func (d *decoder) readEndpoint(endpoint *Endpoint) {
	copy(endpoint.MAC[:], d.readBytes(uint64(len(endpoint.MAC))))
	endpoint.Disabled = d.readBool()
	endpoint.BindingCount = int(d.readBounded(maxBindingCount))
	for index := range endpoint.BindingCount {
		endpoint.Bindings[index] = d.readBinding()
	}
	endpoint.addresses = d.readEncodedItems(d.readCount())
	endpoint.groups = d.readEncodedItems(int(d.readBounded(maxGroupCount)))
	d.readPrivilegedBindings(endpoint.Bindings[:endpoint.BindingCount])
	endpoint.extensions = d.input
}

func (e Entry) decodeEndpoint(networkID uint64) Endpoint {
	key, fields := e.open()
	endpoint := Endpoint{ID: key.ID, NetworkID: networkID}
	fields.readEndpoint(&endpoint)
	return endpoint
}

func (e *Endpoint) iterateAddresses(yield func(netip.Addr) bool) {
	for items := (decoder{input: e.addresses}); items.input != ""; {
		if !yield(items.readAddress()) {
			return
		}
	}
}

func (e *Endpoint) iterateGroups(yield func(string) bool) {
	for items := (decoder{input: e.groups}); items.input != ""; {
		if !yield(items.readString()) {
			return
		}
	}
}

// HasAddress reports whether address is assigned to the endpoint.
func (e *Endpoint) HasAddress(address netip.Addr) bool {
	var buffer [17]byte
	encoded := appendAddress(buffer[:0], address)[1:]
	for items := (decoder{input: e.addresses}); items.input != ""; {
		if items.readString() == string(encoded) {
			return true
		}
	}
	return false
}

func (e *Endpoint) isBoundTo(hostID uint64) bool {
	for _, binding := range e.Bindings[:e.BindingCount] {
		if binding.HostID == hostID {
			return true
		}
	}
	return false
}
