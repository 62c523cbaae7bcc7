package console_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
	"norvale.example/fabric/internal/testutil"
)

// requireFieldsInRow checks that the row of resource shows each field that a policy file has. Every such field must be set.
func (f *consoleFixture) requireFieldsInRow(sectionTitle string, resource any, unsetFields ...string) {
	f.t.Helper()
	encoded, err := json.Marshal(resource)
	require.NoError(f.t, err)
	var values map[string]any
	decoder := json.NewDecoder(strings.NewReader(string(encoded)))
	decoder.UseNumber()
	require.NoError(f.t, decoder.Decode(&values))
	row := f.evaluate("[...document.querySelectorAll(%q)].find((row) => row.dataset.key.startsWith(%q)).innerText",
		fmt.Sprintf("[data-key='%s'] tbody tr", sectionTitle), values["name"])
	var checkValue func(name string, value any)
	checkValue = func(name string, value any) {
		switch value := value.(type) {
		case map[string]any:
			for _, field := range value {
				checkValue(name, field)
			}
		case []any:
			for _, item := range value {
				checkValue(name, item)
			}
		case bool:
			assert.Regexp(f.t, fmt.Sprint(name, "|", value), row, sectionTitle)
		default:
			assert.Contains(f.t, row, fmt.Sprint(value), "%s: %s", sectionTitle, name)
		}
	}
	for field := range reflect.TypeOf(resource).Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if field.Tag.Get("readOnly") == "" && !strings.Contains(" "+strings.Join(unsetFields, " ")+" ", " "+name+" ") {
			require.Contains(f.t, values, name, "the test must set this field of %s", sectionTitle)
			checkValue(name, values[name])
		}
	}
}

func TestPolicyPageHasEveryFieldOfAnExport(t *testing.T) {
	f := startConsole(t)
	network := client.Network{Name: "full", CIDR: "10.7.0.0/24", MTU: 1357, DNSServers: []string{"192.0.2.53"}, DNSDomain: "shop.example", DefaultRoute: new(false)}
	port := client.Port{
		Name: "full-port", Network: "full", Host: "host-c", MAC: "02:00:00:00:07:07", IP: "10.7.0.7", Groups: []string{"targets", "remotes"},
		AdditionalIPs: []string{"10.7.0.8"}, Disabled: true, DNSName: "short", Labels: map[string]string{"owner": "payments"},
		Limits: &client.PortLimits{BitsPerSecond: 12_345_678, PacketsPerSecond: 23_456, NewConnectionsPerSecond: 3456, ConcurrentConnections: 4567},
	}
	tcpRule := client.Rule{
		Name: "tcp-rule", Network: "full", Direction: "egress", Priority: 789, Action: "deny", TargetGroup: "targets", RemoteGroup: "remotes",
		Protocol: "tcp", PortMin: new(8001), PortMax: new(8009), Log: true,
	}
	icmpRule := client.Rule{
		Name: "icmp-rule", Network: "full", Direction: "ingress", Priority: 790, Action: "allow", RemoteCIDR: "198.51.100.0/24",
		Protocol: "icmp", ICMPType: new(33), ICMPCode: new(44),
	}
	virtualIP := client.VirtualIP{Name: "pair", Network: "full", IP: "10.7.0.9", Ports: []string{"full-port"}}
	route := client.Route{Name: "office", Network: "full", DestinationCIDR: "192.168.0.0/16", NextHop: client.NextHop{VirtualIP: "pair"}}
	publicIP := client.PublicIP{Name: "front", Pool: "public", Address: "203.0.113.7", Target: &client.PublicIPTarget{Port: "full-port"}}
	operations := []client.Operation{
		{Type: client.OperationNetworkCreate, Network: &network}, {Type: client.OperationPortCreate, Port: &port},
		{Type: client.OperationRulePut, Rule: &tcpRule}, {Type: client.OperationRulePut, Rule: &icmpRule},
		{Type: client.OperationVirtualIPPut, VirtualIP: &virtualIP}, {Type: client.OperationRoutePut, Route: &route},
		{Type: client.OperationPublicIPCreate, PublicIP: &publicIP},
	}
	for index := range operations {
		operations[index].Tenant = "globex"
	}
	f.commitOperations(client.Operation{Type: client.OperationAddressPoolCreate, Name: "public", CIDR: "203.0.113.0/24"})
	f.commitOperations(operations...)
	f.openPage("#/tenants/globex")
	f.waitForText("full-port")
	f.requireFieldsInRow("Networks", network)
	f.requireFieldsInRow("Ports", port)
	// TestTablesShowTheWholeState has remote_network. The API returns no address_family.
	f.requireFieldsInRow("Rules", tcpRule, "remote_network", "address_family", "remote_cidr", "icmp_type", "icmp_code")
	f.requireFieldsInRow("Rules", icmpRule, "remote_network", "address_family", "target_group", "remote_group", "port_min", "port_max", "log")
	f.requireFieldsInRow("Virtual IPs", virtualIP)
	f.requireFieldsInRow("Routes", route)
	f.requireFieldsInRow("Public IPs", publicIP)
}

func TestSearchLeadsToAPortAndHistoryShowsItsDifference(t *testing.T) {
	f := startConsole(t)
	f.commitOperations(client.Operation{Type: client.OperationPortUpdate, Tenant: tenantName, Name: "server", MAC: "02:00:00:00:00:99"})
	f.setInput("[name=query]", "10.0.0.9")
	f.clickElement("#search [type=submit]")
	f.waitForText("Results (1)")
	f.clickElement("tbody a")
	f.waitForText("no problem is known", "02:00:00:00:00:99")
	f.clickElement("[data-key=version] a")
	f.waitForText("+ mac: 02:00:00:00:00:99", "− mac: 06:", "enforced on every affected switch")
	f.commitOperations(client.Operation{Type: client.OperationRuleDelete, Tenant: tenantName, Name: ruleName})
	f.clickElement("nav [href='#/history']")
	f.waitForText("rule_delete " + tenantName + "/" + ruleName)
	f.clickElement("tbody a")
	f.waitForText("deleted", "− port_min: 443")
	f.waitForElementCount("b, marquee", 0)
}

func TestPortPageNamesEachCauseAndUsageHasAChart(t *testing.T) {
	f := startConsole(t)
	policy, err := f.fabric.Client.GetPolicy(t.Context(), tenantName)
	require.NoError(t, err)
	sender := f.fabric.GetSwitch("host-a")
	socket, err := net.DialUDP("udp4", net.UDPAddrFromAddrPort(sender.SyntheticPeerAddress), net.UDPAddrFromAddrPort(sender.SyntheticAddress))
	require.NoError(t, err)
	defer socket.Close()
	mac, err := net.ParseMAC(policy.Ports[0].MAC)
	require.NoError(t, err)
	sendUntilText := func(destinationPort uint16, text string) {
		datagram := synthetic.Datagram{PortID: policy.Ports[0].ID, Packet: synthetic.Packet{
			SourceMAC: [6]byte(mac), SourceIP: netip.MustParseAddr(policy.Ports[0].IP), DestinationIP: netip.MustParseAddr("10.0.0.9"),
			Protocol: synthetic.TCP, SourcePort: 40000, DestinationPort: destinationPort, TCPFlags: synthetic.FlagSYN,
		}}.Append(nil)
		testutil.WaitUntil(t, "the page has "+text, func() bool {
			for range 20 {
				_, err := socket.Write(datagram)
				require.NoError(t, err)
			}
			return strings.Contains(f.getText(), text)
		})
	}
	f.commitOperations(client.Operation{Type: client.OperationRulePut, Tenant: tenantName, Rule: &client.Rule{
		Name: "no-ssh", Network: "main", Direction: "ingress", Priority: 5, Action: "deny", Protocol: "tcp", PortMin: new(22), PortMax: new(22),
	}})
	f.openPage(tenantAddress + "/usage")
	sendUntilText(443, "Internal, sent\nOutside, sent")
	f.waitUntilTrue("document.querySelector('.chart rect.info') !== null")
	f.clickElement("tbody a")
	sendUntilText(22, `rule "no-ssh"`)
	f.clickElement("[data-key=network] a")
	f.waitUntilTrue(`/no-ssh\t.*tcp 22\t[1-9]/.test(document.body.innerText)`)

	f.openPage(tenantAddress + "/ports/client")
	f.commitOperations(client.Operation{Type: client.OperationPortUpdate, Tenant: tenantName, Name: "client", Limits: &client.PortLimits{PacketsPerSecond: 100}})
	sendUntilText(443, "packet_rate_limit")
	require.NoError(t, f.fabric.GetSwitch("host-b").Kill())
	f.commitOperations(client.Operation{Type: client.OperationHostFence, Name: "host-a"}, client.Operation{Type: client.OperationTenantSuspend, Tenant: tenantName})
	f.waitForText("fenced_host", "tenant_suspended", "pending_change", "host-b (disconnected)")
	f.clickElement("nav [href='#/usage']")
	f.waitForText("Tenants with traffic (1)", tenantName)
}
