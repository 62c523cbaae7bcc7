package checker

import (
	"net/netip"
	"testing"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
)

// gatewayHost has no port.
const gatewayHost = idleHost

var publicIP, outsideIP = netip.MustParseAddr("203.0.113.1"), netip.MustParseAddr("198.51.100.1")

func buildAllocation(tenant string) client.Operation {
	return client.Operation{Type: client.OperationPublicIPCreate, Tenant: tenant, PublicIP: &client.PublicIP{
		Name: "public", Address: publicIP.String(), Target: &client.PublicIPTarget{Port: "server"},
	}}
}

// addPublicIP gives red's server the public IP, and returns the version that does.
func (f *fixture) addPublicIP(remoteCIDR string) uint64 {
	rule := allowRule
	rule.RemoteCIDR = remoteCIDR
	f.addEnforcedCommit(10, client.Operation{Type: client.OperationAddressPoolCreate, Name: "pool", CIDR: "203.0.113.0/24"})
	f.addEnforcedCommit(20, client.Operation{Type: client.OperationHostUpdate, Name: "idle-host", Gateway: new(true)})
	f.addEnforcedCommit(30, client.Operation{Type: client.OperationRulePut, Tenant: "red", Rule: &rule})
	f.addEnforcedCommit(40, buildAllocation("red"))
	return f.version
}

// addOutsidePacket injects a packet between red's server and the outside. It is lost if version is 0.
func (f *fixture) addOutsidePacket(at int, isInbound bool, version uint64) {
	server := f.model.GetPort(redServer)
	flow := history.Flow{Kind: history.FlowOutside, Host: serverHost, Header: history.Header{
		SourcePortID: redServer, SourceMAC: server.MAC, SourceIP: server.IP.As4(), DestinationIP: outsideIP.As4(), Protocol: history.ProtocolUDP,
	}}
	delivery := history.Delivery{At: toDuration(at + 1), Packet: history.PacketID(len(f.Injections)), Version: version, Host: gatewayHost, SourceIP: publicIP.As4()}
	if isInbound {
		flow.Host, flow.SourcePortID, flow.SourceIP, flow.DestinationIP = gatewayHost, outsidePortID, outsideIP.As4(), publicIP.As4()
		delivery.Host, delivery.PortID, delivery.SourceIP = serverHost, redServer, outsideIP.As4()
	}
	f.Flows = append(f.Flows, flow)
	f.Injections = append(f.Injections, history.Injection{At: toDuration(at), Flow: uint32(len(f.Flows) - 1)})
	if version != 0 {
		f.Deliveries = append(f.Deliveries, delivery)
	}
}

func TestOutsideTraffic(t *testing.T) {
	const anywhere = "0.0.0.0/0"
	// The address passes to blue at 300 ms, while the hosts of staleHosts are cut off.
	addHandover := func(f *fixture, currentHosts []uint32, staleHosts ...int) (oldVersion uint64) {
		oldVersion = f.addPublicIP(anywhere)
		f.addPartition(100, runMilliseconds, staleHosts...)
		f.addCommit(200, client.Operation{Type: client.OperationPublicIPDelete, Tenant: "red", Name: "public"}, currentHosts...)
		f.addCommit(300, buildAllocation("blue"), currentHosts...)
		return oldVersion
	}
	for direction, isInbound := range map[string]bool{"inbound": true, "outbound": false} {
		runCases(t, []historyCase{
			{name: direction + " packet is delivered", build: func(f *fixture) { f.addOutsidePacket(100, isInbound, f.addPublicIP(anywhere)) }},
			{name: direction + " packet is lost", violated: []string{CheckAllowedTraffic}, build: func(f *fixture) {
				f.addPublicIP(anywhere)
				f.addOutsidePacket(100, isInbound, 0)
			}},
			{name: direction + " packet of the former owner precedes the allocation", build: func(f *fixture) {
				f.addOutsidePacket(250, isInbound, addHandover(f, []uint32{clientHost}, serverHost, gatewayHost))
			}},
			{name: direction + " packet of the former owner follows the allocation", violated: []string{CheckAddressOwners}, build: func(f *fixture) {
				f.addOutsidePacket(400, isInbound, addHandover(f, []uint32{clientHost}, serverHost, gatewayHost))
			}},
			{name: direction + " packet of a stale host passes a current gateway", violated: []string{CheckIsolation}, build: func(f *fixture) {
				version := addHandover(f, []uint32{clientHost, gatewayHost}, serverHost)
				if !isInbound {
					version = f.version
				}
				f.addOutsidePacket(400, isInbound, version)
			}},
		})
	}
	runCases(t, []historyCase{
		{name: "a rule without a prefix admits a packet", violated: []string{CheckIsolation}, build: func(f *fixture) {
			f.addOutsidePacket(100, true, f.addPublicIP(""))
		}},
		{name: "a released address stays mapped", violated: []string{CheckFinalTables}, build: func(f *fixture) {
			version := f.addPublicIP(anywhere)
			f.addEnforcedCommit(200, client.Operation{Type: client.OperationPublicIPDelete, Tenant: "red", Name: "public"})
			f.setTables(model.Latest)
			f.Tables[gatewayHost].Segments[1] = f.model.BuildSegment(version, f.model.GatewayTable).Summarize()
		}},
	})
}
