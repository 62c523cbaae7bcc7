// Package report defines report.json, the result of a lab run, and renders it as text and as a plot.
package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/internal/lab/check/machineusage"
	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/platform"
)

// FormatVersion is the version of report.json.
const FormatVersion = 1

type milliseconds = workload.Milliseconds

// A Report holds the verdicts and the figures of one run. The figures count only if Passed is set.
type Report struct {
	FormatVersion     int          `json:"format_version"`
	Passed            bool         `json:"passed"`
	ViolationCount    int          `json:"violation_count"`
	HostCount         int          `json:"host_count"`
	EmulatedHostCount int          `json:"emulated_host_count"` // Of HostCount.
	ReplicaCount      int          `json:"replica_count"`
	RelayCount        int          `json:"relay_count"`
	ShardCount        int          `json:"shard_count"`
	Duration          milliseconds `json:"duration_ms"`
	TimeBoundFactor   float64      `json:"time_bound_factor"`
	CPUStealShare     float64      `json:"cpu_steal_share"` // On the machine with the most.
	// ClockError bounds the error of each enforcement latency in a sharded run.
	ClockError milliseconds `json:"clock_error_ms"`
	// Settings holds the conditions of the run, among them each setting of a daemon that differs from the package's.
	Settings map[string]string `json:"settings,omitempty"`

	Changes
	Rejoins
	Packets

	InstalledEntryCount int          `json:"installed_entry_count"`
	MaxWriteOutage      milliseconds `json:"max_write_outage_ms"`    // From a leader's death to the next commit.
	MaxQuorumRecovery   milliseconds `json:"max_quorum_recovery_ms"` // From a quorum's return to the next commit.
	ElectionCount       uint64       `json:"election_count"`         // The increase of the Raft term.
	// MaxSilentWriteOutage runs from a leader's pause or partition to the next commit.
	MaxSilentWriteOutage milliseconds `json:"max_silent_write_outage_ms"`
	// StatusReadsByPath omits the replicas that had a fault or no leader.
	StatusReadsByPath map[string]Distribution `json:"status_read_ms_by_path,omitempty"`
	// These compare the time during traffic phases with the rest of the run.
	PhaseLatencyIncrease milliseconds `json:"phase_p99_increase_ms,omitempty"`
	PhaseMessageRatio    float64      `json:"phase_switch_message_ratio,omitempty"`

	NoisyRequestCounts map[string]int `json:"noisy_request_counts,omitempty"` // By pattern and outcome.

	// ReplicaGrowth is the highest peak RSS of a replica minus the highest RSS at the start of the measured period.
	ReplicaGrowth float64 `json:"replica_growth_mib"`

	FaultCounts map[string]int            `json:"fault_counts"`
	Resources   map[string]Resources      `json:"resources"` // By role.
	Memory      map[string][]MemorySample `json:"memory"`    // By role.
	Machines    []machineusage.Usage      `json:"machines"`  // By shard index.
	Checks      []Check                   `json:"checks"`
}

// Changes are the figures of the workload's changes.
type Changes struct {
	ChangeCount         int     `json:"change_count"`
	FailedChangeCount   int     `json:"failed_change_count"`   // They did not end as the workload expects.
	MissedChangeCount   int     `json:"missed_change_count"`   // They failed, were refused, timed out or took over 2 s.
	RefusedAttemptCount int     `json:"refused_attempt_count"` // Refused, or with an unknown outcome.
	OfferedChangeRate   float64 `json:"offered_changes_per_second"`
	AchievedChangeRate  float64 `json:"achieved_changes_per_second"`
	// UnrecordedChangeCount is not part of the figures above.
	UnrecordedChangeCount int `json:"unrecorded_change_count"`
	ThrottledCount        int `json:"throttled_count"` // Refusals with status 429, also of unrecorded changes.

	// Latency runs from at_ms until the last affected reachable switch has applied the change.
	Latency        Distribution            `json:"enforcement_latency_ms"`
	LatencyByLabel map[string]Distribution `json:"enforcement_latency_ms_by_label"`
	LatencyBySpan  map[string]Distribution `json:"enforcement_latency_ms_by_span"`
	// LatencyByBackgroundWork has the changes that were scheduled during a replica's "collection" or "snapshot", or "neither".
	LatencyByBackgroundWork map[string]Distribution `json:"enforcement_latency_ms_by_background_work"`
	// Spans divides the latency of each span class into phases. PeakSpans has only the changes of the workload's peak.
	Spans                map[string]SpanClass `json:"span_classes"`
	PeakSpans            map[string]SpanClass `json:"peak_span_classes,omitempty"`
	MaxLatencyWithQuorum milliseconds         `json:"max_latency_with_quorum_ms"`
	// MaxLatencyByReplicaFault has the slowest change from the start of each fault until the next.
	MaxLatencyByReplicaFault []milliseconds `json:"max_latency_ms_by_replica_fault,omitempty"`
	// AnswerLatency runs from at_ms until the API says "enforced", for the changes that await no switch with a fault.
	AnswerLatency        Distribution            `json:"enforced_answer_ms"`
	AnswerLatencyByLabel map[string]Distribution `json:"enforced_answer_ms_by_label"`
	// LatencyWithRejoins also waits for switches that are catching up after a fault.
	LatencyWithRejoins Distribution            `json:"enforcement_latency_ms_with_rejoining_switches"`
	LatencyByStage     map[string]Distribution `json:"stage_latency_ms"`
	// HealthyDiskLatency is Latency without the hosts under host_disk_slow.
	HealthyDiskLatency Distribution `json:"healthy_disk_enforcement_latency_ms"`
	// ApplyLatency runs from the scheduled start of a replacement by the applying tenant until it is enforced.
	ApplyLatency Distribution `json:"apply_latency_ms,omitzero"`
	// DrainByLabel runs from a label's last at_ms until all its changes are enforced.
	DrainByLabel   map[string]milliseconds `json:"drain_ms_by_label"`
	MaxPropagation milliseconds            `json:"max_propagation_ms"` // From a commit to the last reachable switch.
	// LatencyBySecond is indexed by at_ms in whole seconds. It is only plotted.
	LatencyBySecond []Distribution `json:"-"`
}

// Rejoins are the figures of switches that returned after a fault.
type Rejoins struct {
	MaxCatchUp milliseconds `json:"max_catch_up_ms"`
	CatchUp    Distribution `json:"catch_up_ms"`
	// MaxFaultRemoval is the longest time that the lab took to end a fault. CatchUp includes it.
	MaxFaultRemoval milliseconds `json:"max_fault_removal_ms"`
	// ResyncCount is the number of times that a switch has connected to a replica again.
	ResyncCount uint64 `json:"resync_count"`
	// ResyncEntryCount and ResyncByteCount were sent in resyncs, according to the replicas' metrics.
	ResyncEntryCount uint64 `json:"resync_entry_count"`
	ResyncByteCount  uint64 `json:"resync_byte_count"`
	// TrueDifferenceEntryCount is the number of entries that the resyncs added, changed or removed in the model.
	TrueDifferenceEntryCount int `json:"true_difference_entry_count"`

	// The remaining figures cover only emulated hosts.

	// MaxResyncRatio is the highest ratio of a resync's bytes above 64 KiB to those of its true difference.
	MaxResyncRatio float64 `json:"max_resync_ratio"`
	HandshakeCount int     `json:"handshake_count"`
	// MaxHostHandshakeCount is the most that a host completed between two of its own faults.
	MaxHostHandshakeCount int `json:"max_host_handshake_count"`
	// MaxFaultResyncCount is the most resyncs of one switch after a fault of its replica, and UnrelatedResyncCount the total of all other switches.
	MaxFaultResyncCount  int `json:"max_fault_resync_count"`
	UnrelatedResyncCount int `json:"unrelated_resync_count"`
}

// Packets are the figures of the traffic.
type Packets struct {
	CheckedPacketCount   int     `json:"checked_packet_count"`
	OfferedPacketRate    float64 `json:"offered_packets_per_second"`  // Without phases, probes and replies.
	AchievedPacketRate   float64 `json:"achieved_packets_per_second"` // Likewise.
	DuplicatePacketCount int     `json:"duplicate_packet_count"`
	// MaxTransit is the longest time from an injection to its delivery, between running switches.
	MaxTransit milliseconds `json:"max_packet_transit_ms"`
	// PacketCounts divides the injected packets by outcome.
	PacketCounts map[string]int `json:"packet_counts"`
	// FirstPacketCounts does the same for the first packet of each flow of a phase.
	FirstPacketCounts map[string]int `json:"first_packet_counts,omitempty"`
	// ProbePacketCounts does the same for each probe label.
	ProbePacketCounts    map[string]map[string]int `json:"probe_packet_counts,omitempty"`
	EstablishedFlowCount int                       `json:"established_probe_flow_count"`
	Confirmations        Confirmations             `json:"confirmations"`

	// Timeline has one element for each second of the replay. It is saved as timeline.txt.
	Timeline []Second `json:"-"`
}

// Confirmations compare reported latencies with the times at which cached flows changed their verdict.
type Confirmations struct {
	ChangeCount int `json:"change_count"`
	// ConfirmedCount is the number of changes whose last packet with the old verdict preceded the reported time.
	ConfirmedCount  int          `json:"confirmed_count"`
	PacketLatency   Distribution `json:"packet_latency_ms"` // Until the first packet with the new verdict was injected.
	ReportedLatency Distribution `json:"reported_latency_ms"`
}

// Resources summarize the processes of one role.
type Resources struct {
	NodeCount      int     `json:"node_count"`
	TotalCores     float64 `json:"total_cores"`
	MaxCores       float64 `json:"max_cores"`
	MaxPeakRSS     float64 `json:"max_peak_rss_mib"`
	MeanPSS        float64 `json:"mean_pss_mib"`
	MaxThreadCount int     `json:"max_thread_count"`

	UserCores      float64 `json:"user_cores"`
	SystemCores    float64 `json:"system_cores"`
	WaitingThreads float64 `json:"waiting_threads"` // The mean number that were runnable without a CPU.
	DiskWriteRate  float64 `json:"disk_write_mib_per_second"`
	NetworkRate    float64 `json:"network_mib_per_second"`
}

// A MemorySample is the resident memory of the running daemons of one role.
type MemorySample struct {
	At      milliseconds `json:"at_ms"`
	MeanRSS float64      `json:"mean_rss_mib"`
	MaxRSS  float64      `json:"max_rss_mib"`
}

// A Status is the verdict of a check.
type Status string

// Values of Check.Status.
const (
	StatusPassed      Status = "passed"
	StatusViolated    Status = "violated"
	StatusCouldNotRun Status = "could_not_run"
)

// A Check is the verdict on one property. Its name is "promise/property".
type Check struct {
	Name           string   `json:"name"`
	Status         Status   `json:"status"`
	CheckedCount   int      `json:"checked_count"`
	ViolationCount int      `json:"violation_count"`
	Messages       []string `json:"messages,omitempty"` // The first few.
}

// A Distribution summarizes durations by nearest-rank percentiles.
type Distribution struct {
	Count int          `json:"count"`
	P50   milliseconds `json:"p50"`
	P90   milliseconds `json:"p90"`
	P99   milliseconds `json:"p99"`
	P999  milliseconds `json:"p999"`
	Max   milliseconds `json:"max"`
}

// NewDistribution sorts and summarizes samples.
func NewDistribution(samples []time.Duration) Distribution {
	if len(samples) == 0 {
		return Distribution{}
	}
	slices.Sort(samples)
	getPercentile := func(share float64) milliseconds {
		return workload.ToMilliseconds(platform.GetPercentile(samples, share))
	}
	return Distribution{len(samples), getPercentile(0.5), getPercentile(0.9), getPercentile(0.99), getPercentile(0.999), getPercentile(1)}
}

// Err names the checks that found a violation or could not run. It returns nil if there are none.
func (r *Report) Err() error {
	var failures []string
	for _, check := range r.Checks {
		if check.Status != StatusPassed {
			failures = append(failures, fmt.Sprintf("%s (%s)", check.Name, check.Status))
		}
	}
	if len(failures) == 0 {
		return nil
	}
	return fmt.Errorf("failed checks: %s", strings.Join(failures, ", "))
}

// Save writes report.json, latency.svg and timeline.txt to outputDirectory.
func (r *Report) Save(outputDirectory string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return fmt.Errorf("encode report: %w", err)
	}
	return errors.Join(
		os.WriteFile(filepath.Join(outputDirectory, "report.json"), append(data, '\n'), 0o644),
		os.WriteFile(filepath.Join(outputDirectory, "latency.svg"), r.renderPlot(), 0o644),
		os.WriteFile(filepath.Join(outputDirectory, "timeline.txt"), r.renderTimeline(), 0o644),
	)
}
