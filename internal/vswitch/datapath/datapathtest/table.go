package datapathtest

import (
	"net/netip"

	"norvale.example/fabric/internal/wire/flowtable"
)

// NewNetwork returns a network that is the only one of its tenant.
func NewNetwork(id uint64, cidr string) flowtable.Network {
	return flowtable.Network{ID: id, TenantID: id, CIDRs: []netip.Prefix{netip.MustParsePrefix(cidr)}}
}

// NewPort returns a port whose MAC is derived from its address.
func NewPort(id uint64, address string, bindings ...flowtable.Binding) flowtable.Port {
	ip := netip.MustParseAddr(address)
	return flowtable.Port{ID: id, MAC: flowtable.MAC(append([]byte{2, 0}, ip.AsSlice()...)), Addresses: []netip.Addr{ip}, Bindings: bindings}
}

// NewIngressRule returns a rule that allows one protocol and destination port. Zero matches any.
func NewIngressRule(id uint64, protocol uint8, port uint16) flowtable.Rule {
	return flowtable.Rule{
		ID: id, Direction: flowtable.Ingress, Priority: 100, Action: flowtable.Allow, Family: flowtable.IPv4,
		Protocol: protocol, PortMin: port, PortMax: port,
	}
}

// PutEntries returns the next version of table, with entries in the segment of networkID.
func PutEntries(table *flowtable.Table, networkID uint64, entries ...flowtable.Entry) *flowtable.Table {
	segment := table.GetSegment(networkID)
	if segment == nil {
		segment, _ = flowtable.NewEntrySet(networkID).Apply(entries, nil)
		return ApplyUpdate(table, segment.EncodeAddition())
	}
	_, update := segment.Apply(entries, nil)
	return ApplyUpdate(table, update)
}

// DeleteEntry returns the next version of table, without the entry's key in the segment of networkID.
func DeleteEntry(table *flowtable.Table, networkID uint64, entry flowtable.Entry) *flowtable.Table {
	_, update := table.GetSegment(networkID).Apply(nil, []flowtable.Key{entry.Key()})
	return ApplyUpdate(table, update)
}

// ApplyUpdate returns the next version of table.
func ApplyUpdate(table *flowtable.Table, update flowtable.Update) *flowtable.Table {
	next, err := table.Apply(flowtable.Delta{
		BaseVersion: table.Version(), Version: table.Version() + 1,
		Digest: table.Digest().Add(update.DigestChange), Updates: update.Encoded,
	})
	panicOnError(err)
	return next
}
