package emulator

import (
	"cmp"
	"net/netip"
	"sync"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload/parallel"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A Registration is a host's id and its current tunnel address.
type Registration struct {
	HostID        uint64
	TunnelAddress netip.AddrPort
}

// A TableRequest selects the tables to list.
type TableRequest struct {
	HostIndexes []int
	// Registrations maps every host of the cluster to its index.
	Registrations map[Registration]int
}

// ListTables summarizes each shared segment once. The API would return a large network's entries for each of its hosts.
func (s *Service) ListTables(request TableRequest, tables *[]history.Table) error {
	getSummary := memoize(func(segment *flowtable.EntrySet) history.SegmentSummary {
		return summarizeSegment(segment, request.Registrations)
	})
	*tables = make([]history.Table, len(request.HostIndexes))
	return parallel.ForEach(len(*tables), func(index int) error {
		record := &(*tables)[index]
		record.Host = request.HostIndexes[index]
		var table *flowtable.Table
		if current := s.hosts[record.Host].getInstance(); current != nil {
			table = current.agent.GetStatus().Table
		}
		if table == nil {
			record.Error = "the emulated host has published no table"
			return nil
		}
		record.Version = table.Version()
		for segment := range table.Segments() {
			record.Segments = append(record.Segments, getSummary(segment))
		}
		return nil
	})
}

// memoize returns a function that calls compute once for each key. It is safe for concurrent use.
func memoize[Key comparable, Value any](compute func(Key) Value) func(Key) Value {
	var getters sync.Map
	return func(key Key) Value {
		getValue, _ := getters.LoadOrStore(key, sync.OnceValue(func() Value { return compute(key) }))
		return getValue.(func() Value)()
	}
}

func summarizeSegment(entries *flowtable.EntrySet, registrations map[Registration]int) history.SegmentSummary {
	var segment model.Segment
	for entry := range entries.All() {
		decoded, _ := entry.Decode() // A table holds only valid entries.
		switch value := decoded.(type) {
		case flowtable.Network:
			segment.CIDR = cmp.Or(value.CIDRs...)
		case flowtable.Peer:
			segment.PeerCIDRs = append(segment.PeerCIDRs, value.CIDRs...)
		case flowtable.Port:
			segment.Ports = append(segment.Ports, convertPort(value, registrations))
		case flowtable.Rule:
			segment.Rules = append(segment.Rules, convertRule(value))
		case flowtable.VirtualIP:
			segment.VirtualIPs = append(segment.VirtualIPs, model.SegmentVirtualIP{ID: value.ID, IP: value.Address, PortIDs: value.PortIDs})
		case flowtable.Route:
			segment.Routes = append(segment.Routes,
				model.SegmentRoute{Name: value.Name, Destination: value.Destination, PortID: value.PortID, VirtualIPID: value.VirtualIPID})
		case flowtable.Gateway:
			segment.Gateways = append(segment.Gateways, convertBinding([]flowtable.Binding{value.Binding}, registrations))
		case flowtable.Pool:
			segment.Pools = append(segment.Pools, value.CIDR)
		case flowtable.Mapping:
			mapping := model.Mapping{Address: value.Address, IsBlock: value.FirstPort != 0}
			for _, target := range value.Targets {
				mapping.PortID, mapping.Binding = target.PortID, convertBinding(target.Bindings[:target.BindingCount], registrations)
			}
			segment.Mappings = append(segment.Mappings, mapping)
		}
	}
	return segment.Summarize()
}

// convertPort gives the port an invalid host unless it has one address.
func convertPort(port flowtable.Port, registrations map[Registration]int) model.SegmentPort {
	converted := model.SegmentPort{
		ID: port.ID, MAC: port.MAC, IP: cmp.Or(port.Addresses...), Host: -1, Groups: port.Groups,
		PublicIP: port.Outside.OneToOne.Address, SharedIP: port.Outside.Shared.Address,
	}
	if binding := convertBinding(port.Bindings, registrations); len(port.Addresses) == 1 {
		converted.Host, converted.Fenced = binding.Host, binding.Fenced
	}
	return converted
}

// convertBinding returns an invalid host unless there is one binding, with a host's current tunnel address.
func convertBinding(bindings []flowtable.Binding, registrations map[Registration]int) model.Binding {
	if len(bindings) == 1 {
		if hostIndex, exists := registrations[Registration{bindings[0].HostID, bindings[0].TunnelAddress}]; exists {
			return model.Binding{Host: hostIndex, Fenced: bindings[0].Fenced}
		}
	}
	return model.Binding{Host: -1}
}

func convertRule(rule flowtable.Rule) client.Rule {
	converted := client.Rule{
		Name: rule.Name, Direction: rule.Direction.String(), Priority: int(rule.Priority), Action: rule.Action.String(),
		TargetGroup: rule.TargetGroup, RemoteGroup: rule.RemoteGroup, Protocol: client.FormatProtocol(rule.Protocol),
	}
	if rule.RemoteCIDR.IsValid() {
		converted.RemoteCIDR = rule.RemoteCIDR.String()
	}
	if rule.PortMin != 0 {
		converted.PortMin = new(int(rule.PortMin))
	}
	if rule.PortMax != 0 {
		converted.PortMax = new(int(rule.PortMax))
	}
	if rule.ICMP.HasType {
		converted.ICMPType = new(int(rule.ICMP.Type))
	}
	if rule.ICMP.HasCode {
		converted.ICMPCode = new(int(rule.ICMP.Code))
	}
	return converted
}
