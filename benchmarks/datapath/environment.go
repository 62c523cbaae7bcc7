package main

import (
	"context"
	"errors"
	"fmt"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
)

const (
	fabricName = "fabric"
	ovsName    = "ovs"
	kernelName = "kernel"

	guestMTU  = 1430
	ruleCount = 800
	iperfPort = 5201
	// The generator's flows go to sinkPortCount ports from firstSinkPort. The range is aligned, so it is one OpenFlow match.
	firstSinkPort = 20480
	sinkPortCount = 256
)

var guestPorts = [2]client.Port{
	{Name: "sender", Network: "main", IP: "10.0.0.2", MAC: "02:00:00:00:00:02"},
	{Name: "receiver", Network: "main", IP: "10.0.0.3", MAC: "02:00:00:00:00:03"},
}

// A starter gives both guests a device that is connected to the other. It returns nil for a system without policy.
type starter func(context.Context, *environment) (policySystem, error)

var systemStarters = map[string]starter{fabricName: startFabric, ovsName: startOVS, kernelName: startKernelBridge}

// A policySystem is a pair of switch processes with stateful rules and a flow cache.
type policySystem interface {
	getPIDs() [2]int
	// countCachedFlows returns the size of the sending switch's flow cache.
	countCachedFlows(context.Context) (int, error)
	// prepareTrial removes state of earlier trials that would put the system at a disadvantage.
	prepareTrial() error
	// setSinkRule adds or deletes the rule that allows the generator's flows, and returns when the system reports it as applied.
	setSinkRule(ctx context.Context, isPresent bool) error
}

type environment struct {
	*testbed.Testbed
	*options
	guests    [2]*testbed.Namespace
	generator *generator
}

func (e *environment) startSystem(ctx context.Context, start starter) (subject policySystem, err error) {
	for index, host := range e.Hosts {
		if e.guests[index], err = e.AddNamespace(); err != nil {
			return nil, err
		}
		if !e.segmentUnderlay {
			continue
		}
		const features = "tso off tx-udp-segmentation off tx-udp_tnl-segmentation off tx-udp_tnl-csum-segmentation off gro on"
		if err := host.RunScript("ethtool --offload %s %s", testbed.UnderlayDevice, features); err != nil {
			return nil, err
		}
	}
	if subject, err = start(ctx, e); err != nil {
		return nil, err
	}
	if err := assignAddresses(e.guests); err != nil {
		return nil, err
	}
	if e.generator, err = newGenerator(e, e.guests, 0); err != nil {
		return nil, err
	}
	return subject, e.startTCPServer(ctx, e.guests)
}

func (e *environment) startTCPServer(ctx context.Context, guests [2]*testbed.Namespace) error {
	if _, err := e.StartProcess(guests[1], "iperf", e.cpus.guests[1].wrapCommand("iperf3", "--server")...); err != nil {
		return err
	}
	return testbed.Retry(ctx, func() error { return guests[0].RunScript("iperf3 --client %s --bytes 1M", guestPorts[1].IP) })
}

func assignAddresses(guests [2]*testbed.Namespace) (err error) {
	for index, guest := range guests {
		own, other := guestPorts[index], guestPorts[1-index]
		err = errors.Join(err, guest.RunScript(
			"ip link set %[1]s mtu %d up; ip address add %s/24 dev %[1]s; ip neighbor add %[4]s lladdr %s dev %[1]s",
			testbed.GuestDevice, guestMTU, own.IP, other.IP, other.MAC))
	}
	return err
}

func newRule(name, protocol string, firstPort, portCount int) client.Rule {
	return client.Rule{
		Name: name, Network: "main", Direction: client.DirectionIngress, Priority: 1, Action: client.ActionAllow,
		RemoteCIDR: "10.0.0.0/24", Protocol: protocol, PortMin: &firstPort, PortMax: new(firstPort + portCount - 1),
	}
}

func newSinkRule() client.Rule {
	return newRule("sink", client.ProtocolUDP, firstSinkPort, sinkPortCount)
}

// listRules returns the policy. The three rules that match the traffic have the lowest priority.
func listRules() []client.Rule {
	pingRule := newRule("ping", client.ProtocolICMP, 0, 0)
	pingRule.PortMin, pingRule.PortMax = nil, nil
	rules := []client.Rule{pingRule, newSinkRule(), newRule("iperf", client.ProtocolTCP, iperfPort, 1)}
	for index := len(rules); index < ruleCount; index++ {
		rule := newRule(fmt.Sprintf("rule-%d", index), []string{client.ProtocolTCP, client.ProtocolUDP}[index%2], 8192+8*index, 1<<(index%3))
		rule.Priority = index
		if index%5 != 0 {
			rule.RemoteCIDR = fmt.Sprintf("10.%d.0.0/%d", index%256, 16+index%13)
		}
		if index%7 == 0 {
			rule.Action = client.ActionDeny
		}
		rules = append(rules, rule)
	}
	return rules
}

// addGuestVeth connects a guest to the device "guest" of its host.
func (e *environment) addGuestVeth(index int) error {
	return e.Hosts[index].RunScript("ip link add guest type veth peer name %s address %s netns %s; ip link set guest up",
		testbed.GuestDevice, guestPorts[index].MAC, e.guests[index].GetPath())
}

func startKernelBridge(_ context.Context, e *environment) (_ policySystem, err error) {
	for index, host := range e.Hosts {
		err = errors.Join(err, e.addGuestVeth(index), host.RunScript(`
			ip link add name overlay type bridge
			sysctl --quiet --ignore net.bridge.bridge-nf-call-iptables=0
			ip link add tunnel type vxlan id 1 dstport 4789 local %s remote %s dev %s
			ip link set tunnel master overlay up
			ip link set guest master overlay
			ip link set overlay up`, host.IP, e.Hosts[1-index].IP, testbed.UnderlayDevice))
	}
	return nil, err
}
