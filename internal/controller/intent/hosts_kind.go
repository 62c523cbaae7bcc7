package intent

import (
	"iter"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/controller/intent/record"
)

var hostKind = &recordKind[Host]{
	name:           "host",
	section:        getSectionNumber("hosts"),
	captureRecords: func(s *State) iter.Seq[*Host] { return collection.IterateValues(s.hosts.Copy()) },
	identify: func(_ *State, host *Host) recordIdentity {
		return recordIdentity{host.ID, host.Version, 0, host.Name}
	},
	replace:      (*State).replaceHost,
	codec:        record.HostCodec,
	isConsistent: func(s *State, host *Host) bool { return s.hostsByID[host.ID] == nil },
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
