package status

import (
	"net/netip"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
)

// A tunnelCollector finds the blocked tunnels among the peers that switches report as unreachable.
type tunnelCollector struct {
	// reports has the reported address in each Peer.
	reports []client.BlockedTunnel
}

func (c *tunnelCollector) addReports(host *intent.Host, stream *enforcement.Stream) {
	for _, address := range stream.GetUnreachableAddresses() {
		if !host.Fenced {
			c.reports = append(c.reports, client.BlockedTunnel{Host: host.Name, Peer: address})
		}
	}
}

// listBlocked omits the peers that are fenced or that no replica hears either, because those hosts are probably down.
func (c *tunnelCollector) listBlocked(hosts []*intent.Host, getStream func(uint64) (*enforcement.Stream, string)) (blocked []client.BlockedTunnel) {
	if len(c.reports) == 0 {
		return nil
	}
	namesByAddress := make(map[netip.AddrPort]string, len(hosts))
	for _, host := range hosts {
		if stream, _ := getStream(host.ID); stream.IsConnected() && !host.Fenced {
			namesByAddress[host.TunnelAddress] = host.Name
		}
	}
	for _, report := range c.reports {
		address, _ := netip.ParseAddrPort(report.Peer) // No host has the zero value.
		if report.Peer = namesByAddress[address]; report.Peer != "" {
			blocked = append(blocked, report)
		}
	}
	return blocked
}
