package datapath

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

// samplePeers stops at either limit, so that its cost does not grow with the table.
const (
	maxSampledPeerCount = 16
	maxSampledPortCount = 1024
)

// GetGuestMTU returns the largest inner IP packet that fits the host's own link to the underlay.
func (d *Datapath) GetGuestMTU() int { return int(d.guestMTU.Load()) }

// updateGuestMTU derives the guest MTU from the host's devices and routes, unless Config.UnderlayMTU is set.
// After an error the previous value stays.
func (d *Datapath) updateGuestMTU(table *flowtable.Table) (err error) {
	mtu := d.config.UnderlayMTU
	if mtu == 0 {
		mtu, err = d.mtuTracker.GetUnderlayMTU(d.config.TunnelAddress.Addr(), func() []netip.Addr { return samplePeers(table) })
	}
	if err != nil {
		return fmt.Errorf("get underlay MTU: %w", err)
	}
	if mtu < minUnderlayMTU {
		return fmt.Errorf("underlay MTU is %d, expected at least %d", mtu, minUnderlayMTU)
	}
	guestMTU := int32(min(mtu, maxUnderlayMTU) - packet.TunnelOverhead)
	if previous := d.guestMTU.Swap(guestMTU); previous < guestMTU {
		d.prober.ForgetMTU(int(previous) + packet.TunnelOverhead)
	}
	return nil
}

// initializeGuestMTU uses the MTU of the previous process or of Ethernet while the underlay is down, because local ports work without it.
func (d *Datapath) initializeGuestMTU() error {
	previousMTU := 0
	if d.config.EnableTAP {
		previousMTU = netio.GetTAPMTU(aliasPrefix)
	}
	if previousMTU > 0 {
		d.mtuTracker.RestoreMTU(previousMTU + packet.TunnelOverhead)
	}
	err := d.updateGuestMTU(flowtable.NewTable(0))
	if !errors.Is(err, netio.ErrUnderlayDown) {
		return err
	}
	d.config.Logger.Error("the host is not ready", "error", err)
	d.guestMTU.Store(int32(cmp.Or(previousMTU, defaultUnderlayMTU-packet.TunnelOverhead)))
	return nil
}

// samplePeers returns the tunnel addresses of the first other hosts in table.
func samplePeers(table *flowtable.Table) (peers []netip.Addr) {
	portCount := 0
	for segment := range table.Segments() {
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
