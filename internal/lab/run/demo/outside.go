package demo

import (
	"fmt"
	"net/netip"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
)

const (
	// outsidePortID names the outside in the datagrams of a gateway with synthetic ports.
	outsidePortID = 0
	poolCIDR      = "203.0.113.0/24"
)

var visitorIP = netip.MustParseAddr("198.51.100.7")

func (d *demo) showPublicIP() {
	d.printLine("\n6. A public IP admits only what a rule with a prefix allows")
	gateway := d.cluster.Switches[hostCount-1].Name
	d.waitForEnforcement(d.commitOperations(
		client.Operation{Type: client.OperationAddressPoolCreate, Name: "public", CIDR: poolCIDR},
		client.Operation{Type: client.OperationHostUpdate, Name: gateway, Gateway: new(true)}), 0)
	d.waitForEnforcement(d.commitOperations(
		client.Operation{Type: client.OperationPublicIPCreate, Tenant: "blue", PublicIP: &client.PublicIP{Name: "www"}},
		client.Operation{Type: client.OperationPublicIPAttach, Tenant: "blue", Name: "www", Target: &client.PublicIPTarget{Port: "db"}}), 0)
	request := synthetic.Packet{Protocol: synthetic.UDP, SourceIP: visitorIP, SourcePort: clientPort, DestinationPort: servicePort}
	d.runStep(func() error {
		public, err := d.cluster.Client.GetPublicIP(d.ctx, "blue", "www")
		if err != nil {
			return err
		}
		request.DestinationIP, err = netip.ParseAddr(public.Address)
		return err
	})
	d.printLine("   Made %s a gateway, and attached %s to blue/db. Its rule for port %d names no prefix.", gateway, request.DestinationIP, servicePort)
	inbound := synthetic.Datagram{PortID: outsidePortID, Packet: request}
	description := fmt.Sprintf("%-8s -> %s:%d (blue/db)", "outside", request.DestinationIP, servicePort)
	d.testDatagram(gateway, inbound, description, nil)

	rule := buildRulePut("blue", allowRuleName, client.ActionAllow, 100)
	rule.Rule.RemoteCIDR = "0.0.0.0/0"
	d.waitForEnforcement(d.commitOperations(rule), 0)
	d.printLine("   Gave the rule the prefix 0.0.0.0/0.")
	port := d.ports["blue/db"]
	var guest synthetic.Identity
	d.runStep(func() (err error) {
		guest, err = synthetic.ParseIdentity(port)
		return err
	})
	d.testDatagram(gateway, inbound, description, func(delivered synthetic.Datagram) bool {
		return delivered.PortID == guest.ID && delivered.DestinationIP == guest.IP
	})
	reply := synthetic.Datagram{PortID: guest.ID, Packet: synthetic.Packet{
		SourceMAC: guest.MAC, Protocol: synthetic.UDP, SourceIP: guest.IP, DestinationIP: visitorIP, SourcePort: servicePort, DestinationPort: clientPort,
	}}
	description = fmt.Sprintf("%-8s -> %s:%d (outside), from %s", "blue/db", visitorIP, clientPort, request.DestinationIP)
	d.testDatagram(port.Host, reply, description, func(delivered synthetic.Datagram) bool {
		return delivered.PortID == outsidePortID && delivered.SourceIP == request.DestinationIP
	})
}
