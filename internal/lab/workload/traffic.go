package workload

import (
	"encoding/json"
	"math/big"
	"net/netip"
)

// A Seed is the low 64 bits of any JSON integer, because generators differ in the range of their seeds.
type Seed int64

// UnmarshalJSON implements json.Unmarshaler.
func (s *Seed) UnmarshalJSON(data []byte) error {
	var value big.Int
	err := json.Unmarshal(data, &value)
	*s = Seed(value.And(&value, new(big.Int).SetUint64(1<<64-1)).Uint64())
	return err
}

// Traffic describes the packets of a run. Rates are fabric-wide.
type Traffic struct {
	Seed                  Seed               `json:"seed"`
	Duration              Milliseconds       `json:"duration_ms"`
	PortZipfExponent      float64            `json:"port_zipf_exponent"`
	FlowZipfExponent      float64            `json:"flow_zipf_exponent"`
	ActiveFlowCount       int                `json:"active_flow_count"`
	PacketsPerSecond      float64            `json:"packets_per_second"`
	NewFlowsPerSecond     float64            `json:"new_flows_per_second"`
	CrossTenantProbeShare float64            `json:"cross_tenant_probe_share"`
	ProtocolShares        map[string]float64 `json:"protocol_shares"`
	ServicePorts          []uint16           `json:"service_ports"`
	Phases                []Phase            `json:"phases,omitempty"`
	ProbeFlows            []ProbeFlow        `json:"probe_flows,omitempty"`
	OutsideFlows          []OutsideFlow      `json:"outside_flows,omitempty"`
	// NoisyTenants names the tenants that send expensive API requests throughout the run.
	NoisyTenants []string `json:"noisy_tenants,omitempty"`
	// ApplyingTenant names a tenant that replaces all rules of its first network every second.
	ApplyingTenant string `json:"applying_tenant,omitempty"`
	// UnrecordedChanges may be nil.
	UnrecordedChanges *UnrecordedChanges `json:"unrecorded_changes,omitempty"`
	// StatusReadInterval, if positive, is the interval at which the lab reads each replica's metrics, hosts and pending versions.
	StatusReadInterval Milliseconds `json:"status_read_interval_ms,omitempty"`
	// Peak is a period of higher load. The report has separate figures for the changes that are scheduled in it.
	Peak Period `json:"peak,omitzero"`
}

// A Period is a part of a run.
type Period struct {
	Start Milliseconds `json:"start_ms"`
	End   Milliseconds `json:"end_ms"`
}

// UnrecordedChanges are drawn during the run, for loads whose events and history would not fit in memory. They belong to
// tenants of their own, which are deleted at End. The history has only their number.
type UnrecordedChanges struct {
	End               Milliseconds `json:"end_ms"`
	ChangesPerSecond  float64      `json:"changes_per_second"`
	SessionCount      int          `json:"session_count"`
	TenantsPerSession int          `json:"tenants_per_session"`
}

// Values of Phase.DestinationPorts. The default is PortsService.
const (
	PortsService = "service"
	PortsUniform = "uniform"
)

// A Phase adds new flows during an interval.
type Phase struct {
	Start             Milliseconds `json:"start_ms"`
	End               Milliseconds `json:"end_ms"`
	NewFlowsPerSecond float64      `json:"new_flows_per_second"`
	SourceTenants     []string     `json:"source_tenants,omitempty"`
	SourceRacks       []string     `json:"source_racks,omitempty"`
	DestinationPorts  string       `json:"destination_ports,omitempty"`
}

// Values of ProbeFlow.InitialVerdict and ProbeFlow.FinalVerdict.
const (
	VerdictDeliver = "deliver"
	VerdictDrop    = "drop"
)

// A ProbeFlow is a flow with a fixed 5-tuple and a known verdict.
type ProbeFlow struct {
	Label            string       `json:"label"`
	Start            Milliseconds `json:"start_ms"`
	End              Milliseconds `json:"end_ms"`
	Source           string       `json:"source"` // "tenant/port"
	DestinationIP    netip.Addr   `json:"destination_ip"`
	Protocol         string       `json:"protocol"`
	SourcePort       uint16       `json:"source_port"`
	DestinationPort  uint16       `json:"destination_port"`
	PacketsPerSecond float64      `json:"packets_per_second"`
	InitialVerdict   string       `json:"initial_verdict"`
	FinalVerdict     string       `json:"final_verdict"`

	// FlowCount, if above 1, spreads the packets round robin over that many flows with consecutive
	// source ports from SourcePort.
	FlowCount int `json:"flow_count,omitempty"`
	// Bidirectional makes the port that first received a flow inject one reply for each later packet
	// of that flow, whether or not that packet is delivered.
	Bidirectional bool `json:"bidirectional,omitempty"`
}

// An OutsideFlow is a UDP flow through a gateway. It lasts for the whole run, and gets no reply.
type OutsideFlow struct {
	Label string `json:"label"`
	// Source is a port of the topology, as "tenant/port", or the host at which the packets arrive from the outside.
	Source string `json:"source"`
	// DestinationIP is a public address, or an address outside the fabric.
	DestinationIP    netip.Addr `json:"destination_ip"`
	PacketsPerSecond float64    `json:"packets_per_second"`
}

// Criteria are conditions that a run must meet in addition to the promises. A zero field sets none.
type Criteria struct {
	// MaxPropagation bounds the time from a commit until each affected reachable switch applies it.
	MaxPropagation Milliseconds `json:"max_propagation_ms,omitempty"`
	// MaxWriteOutage bounds the time from the death of the leader until the next commit.
	MaxWriteOutage Milliseconds `json:"max_write_outage_ms,omitempty"`
	// MaxSilentWriteOutage does the same for its pause or partition.
	MaxSilentWriteOutage Milliseconds `json:"max_silent_write_outage_ms,omitempty"`
	// MaxQuorumRecovery bounds the time from the return of a quorum until the next commit.
	MaxQuorumRecovery Milliseconds `json:"max_quorum_recovery_ms,omitempty"`
	// MaxLatency bounds the enforcement latency of every change, and MaxApplyLatency that of Traffic.ApplyingTenant's replacements.
	MaxLatency      Milliseconds `json:"max_latency_ms,omitempty"`
	MaxApplyLatency Milliseconds `json:"max_apply_latency_ms,omitempty"`
	// MaxLatencyWithQuorum bounds the enforcement latency of every change during which a quorum exists.
	MaxLatencyWithQuorum Milliseconds `json:"max_latency_with_quorum_ms,omitempty"`
	// MaxStatusRead bounds each read of Traffic.StatusReadInterval from a replica that has no fault and a quorum.
	MaxStatusRead Milliseconds `json:"max_status_read_ms,omitempty"`
	// BoundsStart exempts what begins earlier from MaxPropagation, MaxLatencyWithQuorum and MaxStatusRead. No switch must catch up before it.
	BoundsStart Milliseconds `json:"bounds_start_ms,omitempty"`
	// NoElections requires that the Raft term does not change.
	NoElections bool `json:"no_elections,omitempty"`
	// MaxResyncRatio bounds the bytes of each resync of an emulated host to this multiple of its true difference, plus 64 KiB.
	MaxResyncRatio float64 `json:"max_resync_ratio,omitempty"`
	// MaxHandshakeCount bounds the TLS handshakes that an emulated host completes between two of its own faults.
	MaxHandshakeCount int `json:"max_handshake_count,omitempty"`
	// MaxFaultResyncCount bounds the resyncs that one replica's fault causes for each of its emulated hosts. Others may have none.
	MaxFaultResyncCount int `json:"max_fault_resync_count,omitempty"`
	// MaxReplicaGrowth bounds the peak RSS of a replica minus its RSS after the topology was loaded, in MiB.
	MaxReplicaGrowth float64 `json:"max_replica_growth_mib,omitempty"`
	// NoFailedChanges requires that every change ends as the workload expects.
	NoFailedChanges bool `json:"no_failed_changes,omitempty"`
	// NoRefusedAttempts requires that no attempt of a change is refused or times out.
	NoRefusedAttempts bool `json:"no_refused_attempts,omitempty"`
	// NoProbeLoss requires that no probe packet that had to be delivered is lost, even to a full socket.
	NoProbeLoss bool `json:"no_probe_loss,omitempty"`
	// MinEstablishedFlowCount is the fewest probe flows that must be delivered in both directions.
	MinEstablishedFlowCount int `json:"min_established_flow_count,omitempty"`
	// MinLaterOwnerPacketCount is the fewest packets that must be delivered for a public address that had an earlier owner.
	MinLaterOwnerPacketCount int `json:"min_later_owner_packet_count,omitempty"`
	// MinMinorityAttemptCount is the fewest write attempts that must be sent to a replica without a quorum.
	MinMinorityAttemptCount int `json:"min_minority_attempt_count,omitempty"`
	// MinFirstPacketDeliveryShare is the share of the phases' allowed first packets that must arrive.
	MinFirstPacketDeliveryShare float64 `json:"min_first_packet_delivery_share,omitempty"`
	// MaxPhaseMessageRatio bounds the replicas' switch message rate during phases over that outside them.
	MaxPhaseMessageRatio float64 `json:"max_phase_message_ratio,omitempty"`
	// MaxPhaseLatencyIncrease bounds the p99 enforcement latency during phases minus that outside them.
	MaxPhaseLatencyIncrease Milliseconds `json:"max_phase_latency_increase_ms,omitempty"`
}

// FindNoisyTenant returns the named tenant, or nil unless it has the three networks, two ports and one rule that
// its requests refer to.
func (t *Topology) FindNoisyTenant(name string) *Tenant {
	for index := range t.Tenants {
		if tenant := &t.Tenants[index]; tenant.Name == name && len(tenant.Networks) >= 3 && len(tenant.Ports) >= 2 && len(tenant.Rules) > 0 {
			return tenant
		}
	}
	return nil
}
