package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"norvale.example/fabric/client"
)

// Limits of a workload.
const (
	maxTime      Milliseconds = 24 * 60 * 60 * 1000
	maxRate      float64      = 100_000_000
	maxFlowCount int          = 50_000_000

	maxSessionCount      = 5000
	maxTenantsPerSession = 5000
)

var (
	hostEventTypes = []string{
		EventHostKill, EventHostRestart, EventHostPartition, EventHostHeal, EventHostPause, EventHostResume,
		EventHostJoin, EventHostStopReading, EventHostResumeReading, EventHostDiskFull, EventHostDiskFree, EventHostDiskSlow,
		EventHostDiskCopy, EventHostClockJump, EventHostFence, EventHostUnfence, EventHostReaddress, EventHostGateway, EventHostDecommission,
	}
	replicaEventTypes = []string{
		EventReplicaSelect, EventReplicaKill, EventReplicaRestart, EventReplicaPause, EventReplicaResume, EventReplicaPartition,
		EventReplicaHeal, EventReplicaDiskFull, EventReplicaDiskFree, EventReplicaDiskCopy, EventReplicaClockJump, EventReplicaTerminate,
	}
	clusterEventTypes = []string{EventLeaderKill, EventRestartAll, EventLeaderPartition, EventAwaitRecovery, EventAwaitSnapshot, EventLimitDescriptors}
	protocols         = []string{client.ProtocolTCP, client.ProtocolUDP, client.ProtocolICMP}
)

// names holds the names that events and traffic may refer to.
type names struct {
	hosts, racks, replicas map[string]bool
}

// Validate returns an error that names the file, the element and the field of the first invalid value.
func (w *Workload) Validate() error {
	known := names{hosts: map[string]bool{}, racks: map[string]bool{}, replicas: map[string]bool{
		ReplicaLeader: true, ReplicaFollower: true, ReplicaRelay: true, ReplicaZoneRelays: true,
	}}
	if err := known.addTopology(&w.Topology); err != nil {
		return fmt.Errorf("%s: %w", topologyFile, err)
	}
	for index := range w.Events {
		event := &w.Events[index]
		if err := known.validateEvent(event); err != nil {
			return fmt.Errorf("%s: event %d (%s at_ms=%v): %w", eventsFile, index+1, event.Type, event.At, err)
		}
		if event.Alias != "" {
			known.replicas[event.Alias] = true
		}
	}
	if err := known.validateTraffic(&w.Traffic); err != nil {
		return fmt.Errorf("%s: %w", trafficFile, err)
	}
	return nil
}

func (n names) addTopology(topology *Topology) error {
	if err := checkRange("format_version", topology.FormatVersion, 0, FormatVersion); err != nil {
		return err
	}
	if len(topology.Hosts) == 0 {
		return errors.New("hosts is empty")
	}
	for index, host := range topology.Hosts {
		if host.Name == "" || n.hosts[host.Name] {
			return fmt.Errorf("hosts[%d]: name=%q is empty or a duplicate", index, host.Name)
		}
		n.hosts[host.Name], n.racks[host.Rack] = true, true
	}
	for _, tenant := range topology.Tenants {
		for _, port := range tenant.Ports {
			if err := checkKnown("host", port.Host, n.hosts); err != nil {
				return fmt.Errorf("port %s/%s: %w", tenant.Name, port.Name, err)
			}
		}
	}
	return nil
}

func (n names) validateEvent(event *Event) error {
	return cmp.Or(
		n.validateTarget(event),
		checkRange("at_ms", event.At, 0, maxTime),
		checkRange("delay_ms", event.Delay, 0, maxTime),
		checkRange("downtime_ms", event.Downtime, 0, maxTime),
		checkRange("duration_ms", event.Duration, 0, maxTime),
		checkRange("descriptor_count", event.DescriptorCount, 0, math.MaxInt32),
		checkOption("disk", event.Disk, DiskKept, DiskErased, DiskUnsyncedLost, DiskTorn, DiskBitFlipped, DiskRestored),
		checkOption("scope", event.Scope, ScopeController, ScopeAll),
		checkOption("direction", event.Direction, DirectionBoth, DirectionInbound, DirectionOutbound),
		checkOption("expect", event.Expect, ExpectConflict),
	)
}

func (n names) validateTarget(event *Event) error {
	switch {
	case event.IsChange():
		return cmp.Or(validateChange(event), checkKnown("replica", cmp.Or(event.Replica, ReplicaLeader), n.replicas))
	case event.Type == EventHostGateway && event.Gateway == nil:
		return errors.New("gateway is missing")
	case slices.Contains(hostEventTypes, event.Type):
		return checkKnown("host", event.Host, n.hosts)
	case slices.Contains(replicaEventTypes, event.Type):
		return checkKnown("replica", event.Replica, n.replicas)
	case event.Type == EventRackRestart:
		return checkKnown("rack", event.Rack, n.racks)
	case slices.Contains(clusterEventTypes, event.Type):
		return nil
	}
	return fmt.Errorf("type=%q is not a fault type, and the event has no tenant", event.Type)
}

func validateChange(event *Event) error {
	operations := event.ListOperations()
	if len(operations) == 0 {
		return errors.New("operations is empty")
	}
	for _, operation := range operations {
		switch {
		case operation.Tenant != event.Tenant:
			return fmt.Errorf("an operation has tenant=%q, expected %q", operation.Tenant, event.Tenant)
		case operation.Type == client.OperationPortCreate && operation.Port == nil:
			return errors.New("port is missing")
		case operation.Type == client.OperationRulePut && operation.Rule == nil:
			return errors.New("rule is missing")
		case operation.Type == client.OperationPublicIPCreate && (operation.PublicIP == nil || operation.PublicIP.Address == ""):
			return errors.New("public_ip.address is missing")
		}
		err := checkChoice("type", operation.Type,
			client.OperationTenantCreate, client.OperationTenantDelete, client.OperationPortCreate, client.OperationPortMove,
			client.OperationPortRegroup, client.OperationPortDelete, client.OperationRulePut, client.OperationRuleDelete,
			client.OperationRoutePut, client.OperationRouteDelete, client.OperationVirtualIPPut, client.OperationVirtualIPDelete,
			client.OperationPeeringCreate, client.OperationPeeringDelete,
			client.OperationPortSuspend, client.OperationPortResume, client.OperationTenantSuspend, client.OperationTenantResume,
			client.OperationPublicIPCreate, client.OperationPublicIPAttach, client.OperationPublicIPDetach, client.OperationPublicIPDelete)
		if err != nil {
			return err
		}
	}
	return nil
}

func (n names) validateTraffic(traffic *Traffic) error {
	if err := validateUnrecordedChanges(traffic.UnrecordedChanges); err != nil {
		return fmt.Errorf("unrecorded_changes: %w", err)
	}
	for protocol, share := range traffic.ProtocolShares {
		if err := cmp.Or(checkChoice("key", protocol, protocols...), checkRange(protocol, share, 0, 1)); err != nil {
			return fmt.Errorf("protocol_shares: %w", err)
		}
	}
	for index, phase := range traffic.Phases {
		if err := n.validatePhase(phase); err != nil {
			return fmt.Errorf("phases[%d]: %w", index, err)
		}
	}
	for index, probe := range traffic.ProbeFlows {
		if err := validateProbe(probe); err != nil {
			return fmt.Errorf("probe_flows[%d]: %w", index, err)
		}
	}
	for index, flow := range traffic.OutsideFlows {
		if err := n.validateOutsideFlow(flow); err != nil {
			return fmt.Errorf("outside_flows[%d]: %w", index, err)
		}
	}
	return cmp.Or(
		checkRange("duration_ms", traffic.Duration, 1, maxTime),
		checkRange("status_read_interval_ms", traffic.StatusReadInterval, 0, maxTime),
		checkInterval(traffic.Peak.Start, traffic.Peak.End),
		checkRange("port_zipf_exponent", traffic.PortZipfExponent, 0, 100),
		checkRange("flow_zipf_exponent", traffic.FlowZipfExponent, 0, 100),
		checkRange("active_flow_count", traffic.ActiveFlowCount, 0, maxFlowCount),
		checkRange("packets_per_second", traffic.PacketsPerSecond, 0, maxRate),
		checkRange("new_flows_per_second", traffic.NewFlowsPerSecond, 0, maxRate),
		checkRange("cross_tenant_probe_share", traffic.CrossTenantProbeShare, 0, 1),
	)
}

func (n names) validatePhase(phase Phase) error {
	for _, rack := range phase.SourceRacks {
		if err := checkKnown("source_racks", rack, n.racks); err != nil {
			return err
		}
	}
	return cmp.Or(
		checkInterval(phase.Start, phase.End),
		checkRange("new_flows_per_second", phase.NewFlowsPerSecond, 0, maxRate),
		checkOption("destination_ports", phase.DestinationPorts, PortsService, PortsUniform),
	)
}

func validateUnrecordedChanges(changes *UnrecordedChanges) error {
	if changes == nil {
		return nil
	}
	return cmp.Or(
		checkInterval(0, changes.End),
		checkRange("changes_per_second", changes.ChangesPerSecond, 1, maxRate),
		checkRange("session_count", changes.SessionCount, 1, maxSessionCount),
		checkRange("tenants_per_session", changes.TenantsPerSession, 1, maxTenantsPerSession),
	)
}

func validateProbe(probe ProbeFlow) error {
	if !strings.Contains(probe.Source, "/") {
		return fmt.Errorf("source=%q, expected tenant/port", probe.Source)
	}
	if !probe.DestinationIP.Is4() {
		return fmt.Errorf("destination_ip=%q, expected an IPv4 address", probe.DestinationIP)
	}
	return cmp.Or(
		checkInterval(probe.Start, probe.End),
		checkChoice("protocol", probe.Protocol, protocols...),
		checkRange("packets_per_second", probe.PacketsPerSecond, 0, maxRate),
		checkRange("flow_count", probe.FlowCount, 0, math.MaxUint16+1-int(probe.SourcePort)),
		checkOption("initial_verdict", probe.InitialVerdict, VerdictDeliver, VerdictDrop),
		checkOption("final_verdict", probe.FinalVerdict, VerdictDeliver, VerdictDrop),
	)
}

func (n names) validateOutsideFlow(flow OutsideFlow) error {
	if !strings.Contains(flow.Source, "/") && !n.hosts[flow.Source] {
		return fmt.Errorf("source=%q, expected tenant/port or a host", flow.Source)
	}
	if !flow.DestinationIP.Is4() {
		return fmt.Errorf("destination_ip=%q, expected an IPv4 address", flow.DestinationIP)
	}
	return checkRange("packets_per_second", flow.PacketsPerSecond, 0, maxRate)
}

func checkInterval(start, end Milliseconds) error {
	return cmp.Or(checkRange("start_ms", start, 0, maxTime), checkRange("end_ms", end, start, maxTime))
}

func checkRange[T cmp.Ordered](field string, value, lowest, highest T) error {
	if value < lowest || value > highest {
		return fmt.Errorf("%s=%v, expected %v to %v", field, value, lowest, highest)
	}
	return nil
}

func checkChoice(field, value string, choices ...string) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("%s=%q, expected one of %s", field, value, strings.Join(choices, ", "))
	}
	return nil
}

// checkOption is checkChoice for a field that may be absent.
func checkOption(field, value string, choices ...string) error {
	return checkChoice(field, cmp.Or(value, choices[0]), choices...)
}

func checkKnown(field, value string, known map[string]bool) error {
	if !known[value] {
		return fmt.Errorf("%s=%q is not defined", field, value)
	}
	return nil
}
