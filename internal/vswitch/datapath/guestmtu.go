package datapath

import (
	"net/netip"
	"slices"

	"norvale.example/fabric/internal/wire/flowtable"
)

// samplePeers stops at either limit, so that its cost does not grow with the table.
const (
	maxSampledPeerCount = 16
	maxSampledPortCount = 1024
)

// GetGuestMTU returns the largest inner IP packet that fits the host's own link to the underlay.
func (d *Datapath) GetGuestMTU() int { return d.underlay.GetMTU() - d.getTunnelOverhead() }

func (d *Datapath) getTunnelOverhead() int { return d.workers[0].tunnel.getOverhead() }

func (d *Datapath) initializeGuestMTU() error {
	if d.taps != nil && d.taps.GetPreviousMTU() > 0 {
		return d.underlay.InitializeMTU(d.taps.GetPreviousMTU() + d.getTunnelOverhead())
	}
	return d.underlay.InitializeMTU(0)
}

func (d *Datapath) updateGuestMTU(table *flowtable.Table) (int, error) {
	err := d.underlay.UpdateMTU(func() []netip.Addr { return samplePeers(table) })
	return d.GetGuestMTU(), err
}

// samplePeers returns the tunnel addresses of the first other hosts in table.
func samplePeers(table *flowtable.Table) (peers []netip.Addr) {
	for _, host := range table.SampleTargetHosts(maxSampledPeerCount) {
		peers = append(peers, host.Addr())
	}
	portCount := 0
	for segment := range table.Segments() {
		if flowtable.IsProviderSegment(segment.NetworkID()) {
			continue
		}
		for entry := range segment.All() {
			if entry.Key().Kind != flowtable.KindPort {
				continue
			}
			decoded, _ := entry.Decode() // A table has only valid entries.
			port, _ := decoded.(flowtable.Port)
			for _, binding := range port.Bindings {
				address := binding.TunnelAddress.Addr()
				if binding.HostID != table.HostID() && address.Is4() && !slices.Contains(peers, address) {
					peers = append(peers, address)
				}
			}
			portCount++
			if portCount == maxSampledPortCount || len(peers) >= maxSampledPeerCount {
				return peers
			}
		}
	}
	return peers
}
