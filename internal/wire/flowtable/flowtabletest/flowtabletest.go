// Package flowtabletest builds entries and deltas for tests of the switch.
package flowtabletest

import (
	"net/netip"

	"norvale.example/fabric/internal/wire/flowtable"
)

// GetPortAddress returns the address that NewPort assigns: 10.networkID.0.0 + portID.
func GetPortAddress(networkID, portID uint64) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(networkID), byte(portID >> 8), byte(portID)})
}

// NewBinding returns a binding to hostID at the tunnel address 192.0.2.hostID.
func NewBinding(hostID uint64) flowtable.Binding {
	return flowtable.Binding{HostID: hostID, TunnelAddress: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(hostID)}), 6081)}
}

// NewPort returns a port whose addresses derive from the ids.
func NewPort(networkID, portID, hostID uint64, groups ...string) flowtable.Port {
	return flowtable.Port{
		ID:        portID,
		MAC:       flowtable.MAC{2, 0, 0, 0, byte(portID >> 8), byte(portID)},
		Bindings:  []flowtable.Binding{NewBinding(hostID)},
		Addresses: []netip.Addr{GetPortAddress(networkID, portID)},
		Groups:    groups,
	}
}

// A Source produces consecutive versions of one growing network.
type Source struct {
	Version uint64
	Entries *flowtable.EntrySet
}

// NewSource returns a source at version 0.
func NewSource() *Source { return &Source{Entries: flowtable.NewEntrySet(1)} }

// AddPorts returns the delta to the next version, which has portCount more ports on host 1.
func (s *Source) AddPorts(portCount int) flowtable.Delta {
	var puts []flowtable.Entry
	for index := range portCount {
		puts = append(puts, NewPort(1, uint64(s.Entries.Len()+index+1), 1).Encode())
	}
	var update flowtable.Update
	s.Entries, update = s.Entries.Apply(puts, nil)
	s.Version++
	return flowtable.Delta{BaseVersion: s.Version - 1, Version: s.Version, Digest: s.Entries.Digest(), Updates: update.Encoded}
}
