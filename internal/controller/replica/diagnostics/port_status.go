package diagnostics

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// The reasons of a problem or a trace that concern a port's guest.
const (
	reasonNoDevice      = "no_device"
	reasonNoGuest       = "no_guest"
	reasonWrongGuestMAC = "wrong_guest_mac"
)

// maxNamedHostCount bounds the hosts in the detail of a problem.
const maxNamedHostCount = 5

// A portSubject is the part of the desired state that a port's status depends on.
type portSubject struct {
	actor intent.Actor
	port  client.Port
	// hosts has the current host, and then the target of a migration.
	hosts []*intent.Host
	// spanHostIDs is empty for an unbound port.
	spanHostIDs []uint64
	// networkNames has tenant/network for the port's network and those of its peers that the actor can read.
	networkNames map[uint64]string
	// hasHiddenPeer is set if the network is peered with one that the actor cannot read, or was so at one of the port's drops.
	hasHiddenPeer bool
}

func readPortSubject(state *intent.State, actor intent.Actor, tenantName, portName string) (subject portSubject, err error) {
	record, err := state.ResolvePort(actor, tenantName, portName)
	if err != nil {
		return subject, err
	}
	subject.actor = actor
	subject.port, _ = state.GetPort(actor, tenantName, portName) // ResolvePort has found it.
	for _, hostID := range record.ListHostIDs() {
		subject.hosts = append(subject.hosts, state.GetHostByID(hostID))
	}
	if len(subject.hosts) > 0 {
		subject.spanHostIDs = slices.Collect(state.SpanHosts(record.NetworkID))
	}
	subject.networkNames = map[uint64]string{}
	for _, networkID := range append(slices.Collect(state.PeerIDs(record.NetworkID)), record.NetworkID) {
		if tenant := findVisibleTenant(state, actor, networkID); tenant != nil {
			subject.networkNames[networkID] = tenant.Name + "/" + state.GetNetworkByID(networkID).Name
		} else {
			subject.hasHiddenPeer = true
		}
	}
	return subject, nil
}

// GetPortStatus returns a status without the problem of pending changes. A tenant's actor learns nothing of hosts, or of a peer's ports.
func (c *Client) GetPortStatus(ctx context.Context, actor intent.Actor, tenantName, portName string) (status client.PortStatus, err error) {
	var subject portSubject
	c.replica.ReadLocal(func(state *intent.State) { subject, err = readPortSubject(state, actor, tenantName, portName) })
	if err != nil {
		return status, err
	}
	status = client.PortStatus{Drops: map[string]uint64{}, Problems: subject.listPolicyProblems()}
	if len(subject.hosts) == 0 {
		status.HasDevice, status.HasGuest = new(false), new(false)
		return status, nil
	}
	host, report, queryErr := c.queryPort(ctx, subject.hosts, subject.port.ID)
	hostProblems := c.listHostProblems(&subject, host, queryErr)
	if !actor.IsTenant() {
		status.Host, status.Problems = host.Name, append(status.Problems, hostProblems...)
	} else if len(hostProblems) > 0 {
		status.Problems = append(status.Problems, newProblem(reasonUnreachable, "the provider cannot reach the port's host, or that of another port"))
	}
	if queryErr != nil {
		return status, nil
	}
	status.HasDevice, status.HasGuest = &report.HasDevice, &report.HasGuest
	status.SentBytes, status.ReceivedBytes, status.UnloggedPacketCount = report.SentBytes, report.ReceivedBytes, report.UnloggedPacketCount
	if problem, exists := describeGuestProblem(report, &subject.port); exists {
		status.Problems = append(status.Problems, problem)
	}
	subject.addDrops(&status, report)
	return status, nil
}

func newProblem(reason, format string, arguments ...any) client.PortProblem {
	return client.PortProblem{Reason: reason, Detail: fmt.Sprintf(format, arguments...)}
}

func (s *portSubject) listPolicyProblems() []client.PortProblem {
	problems := []client.PortProblem{}
	if s.port.TenantSuspended {
		problems = append(problems, newProblem(client.ReasonTenantSuspended, "an administrator has suspended the tenant"))
	}
	if s.port.Suspended {
		problems = append(problems, newProblem(client.ReasonPortSuspended, "an administrator has suspended the port"))
	}
	if s.port.Disabled {
		problems = append(problems, newProblem(flowtable.DropPortDisabled.String(), "the port is disabled, and neither sends nor receives"))
	}
	if len(s.hosts) == 0 {
		problems = append(problems, newProblem(reasonUnboundPort, "the port is bound to no host"))
	}
	switch outside := s.port.Outside; {
	case outside == nil:
	case outside.Status == client.OutsideBlocksExhausted:
		problems = append(problems, newProblem(outside.Status, "the network's shared addresses have no free port block: attach another public IP"))
	case outside.Status == client.OutsideAddressDisabled:
		problems = append(problems, newProblem(outside.Status, "public IP %q is disabled until an administrator confirms it", outside.PublicIP))
	}
	return problems
}

// queryPort asks the port's current host. It prefers the target of a migration if only that has a guest.
func (c *Client) queryPort(ctx context.Context, hosts []*intent.Host, portID uint64) (_ *intent.Host, _ *protocol.PortReport, err error) {
	report := new(protocol.PortReport)
	response, err := c.QuerySwitch(ctx, hosts[0].ID, &protocol.DiagnosticRequest{Kind: protocol.DiagnosticKind_DIAGNOSTIC_KIND_PORT, SubjectId: portID})
	if err == nil {
		err = report.UnmarshalVT(response.Body)
	}
	if len(hosts) > 1 && !report.HasGuest {
		if target, targetReport, err := c.queryPort(ctx, hosts[1:], portID); err == nil && targetReport.HasGuest {
			return target, targetReport, nil
		}
	}
	return hosts[0], report, err
}

// describeGuestProblem uses only the id and the MAC of port.
func describeGuestProblem(report *protocol.PortReport, port *client.Port) (_ client.PortProblem, exists bool) {
	switch {
	case !report.IsBound:
		return newProblem(reasonNoDevice, "the port is not yet in its switch's table"), true
	case !report.HasDevice:
		return newProblem(reasonNoDevice, "the switch has not created device fp%x", port.ID), true
	case !report.HasGuest:
		return newProblem(reasonNoGuest, "no guest is attached to device fp%x, or its interface is down; a recreated port has a new device", port.ID), true
	case len(report.ForeignMac) > 0:
		return newProblem(reasonWrongGuestMAC, "the guest has MAC %s, expected %s", net.HardwareAddr(report.ForeignMac), port.MAC), true
	default:
		return client.PortProblem{}, false
	}
}

func (c *Client) listHostProblems(subject *portSubject, host *intent.Host, queryErr error) (problems []client.PortProblem) {
	if host.Fenced {
		problems = append(problems, newProblem(flowtable.DropFencedHost.String(), "host %q is fenced, so other switches drop its packets", host.Name))
	}
	if queryErr != nil {
		problems = append(problems, newProblem(reasonUnreachable, "the switch of host %q does not answer: %v", host.Name, queryErr))
	}
	if names := c.listBlockedPeers(host, subject.spanHostIDs); len(names) > 0 && !host.Fenced {
		problems = append(problems, newProblem(reasonTunnelBlocked, "tunnel packets do not pass between host %q and %s: check the firewalls for UDP port %d",
			host.Name, summarizeNames(names), host.TunnelAddress.Port()))
	}
	return problems
}

// listBlockedPeers returns the connected, unfenced hosts of hostIDs that report host as unreachable, or that it reports.
func (c *Client) listBlockedPeers(host *intent.Host, hostIDs []uint64) (names []string) {
	hosts, getStream := c.replica.CaptureHosts(), c.tracker.NewStreamLookup(len(hostIDs))
	ownStream, _ := getStream(host.ID)
	if !ownStream.IsConnected() {
		return nil
	}
	hasAddress := func(addresses []string, address netip.AddrPort) bool {
		return len(addresses) > 0 && slices.Contains(addresses, address.String())
	}
	for _, hostID := range hostIDs {
		stream, _ := getStream(hostID)
		if len(ownStream.GetUnreachableAddresses())+len(stream.GetUnreachableAddresses()) == 0 || !stream.IsConnected() {
			continue
		}
		if peer := hosts.GetByID(hostID); peer != nil && !peer.Fenced &&
			(hasAddress(ownStream.GetUnreachableAddresses(), peer.TunnelAddress) || hasAddress(stream.GetUnreachableAddresses(), host.TunnelAddress)) {
			names = append(names, peer.Name)
		}
	}
	return names
}

func summarizeNames(names []string) string {
	if len(names) <= maxNamedHostCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNamedHostCount], ", "), len(names)-maxNamedHostCount)
}

// DescribePendingChange returns the problem of a tenant whose changes are pending on hosts, which may lack their names.
func DescribePendingChange(hosts []client.PendingHost) client.PortProblem {
	var names []string
	for _, host := range hosts {
		if host.Host != "" {
			names = append(names, fmt.Sprintf("%s (%s)", host.Host, host.Reason))
		}
	}
	return newProblem("pending_change", "a change of the tenant is not yet enforced on %s", cmp.Or(summarizeNames(names), "all switches"))
}
