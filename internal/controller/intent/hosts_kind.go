package intent

import "github.com/tidwall/btree"

var hostKind = &recordKind[Host]{
	name:     "host",
	section:  getSectionNumber("hosts"),
	getTable: func(s *State) *btree.Map[uint64, *Host] { return &s.hosts },
	identify: func(_ *State, host *Host) recordIdentity {
		return recordIdentity{host.ID, host.Version, 0, host.Name}
	},
	replace: (*State).replaceHost,
	codec:   newRecordCodec(encodeHost, decodeHost),
}

// getMinTunnelMTU returns the largest guest MTU that every host's tunnel is known to carry, or 0 if none is known.
func (s *State) getMinTunnelMTU() (minimum uint16) {
	for mtu := range s.tunnelMTUCounts {
		if mtu != 0 && (minimum == 0 || mtu < minimum) {
			minimum = mtu
		}
	}
	return minimum
}
