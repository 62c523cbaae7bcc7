package checker

import (
	"net/netip"

	"norvale.example/fabric/internal/lab/check/history"
)

// inferPortIDs gives each port that the lab could not read the id of its first delivery, unless another port has that id.
func (c *checker) inferPortIDs() {
	for index := range c.Deliveries {
		delivery := &c.Deliveries[index]
		if delivery.PortID == outsidePortID || c.log.GetPort(delivery.PortID) != nil || delivery.Packet == history.UnknownPacket {
			continue
		}
		flow := &c.Flows[c.Injections[delivery.Packet].Flow]
		if source := c.log.GetPort(flow.SourcePortID); source != nil {
			destination := source.Network.FindDestination(delivery.Version, netip.AddrFrom4(flow.DestinationIP))
			if destination != nil && destination.ID == 0 {
				c.log.SetPortID(destination, delivery.PortID)
			}
		}
	}
}
