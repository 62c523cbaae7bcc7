// Package history stores what the lab sent, received and injected during a run. It holds raw
// observations only; package checker evaluates them.
//
// Each machine of a run is a shard and writes its own directory. Shard 0 makes all API calls.
// Each shard records the packets and the applied reports of its own switches.
//
// All times are offsets from an arbitrary origin on the recording shard's monotonic clock. Load
// converts them to offsets from the start of the events (Manifest.Origin). A host is identified by
// its index in the workload's topology, and a replica by its index in the cluster.
package history

import (
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/machineusage"
)

// FormatVersion is the version of all files of a history directory.
const FormatVersion = 2

// A Manifest describes one shard's history. It is written last, so it also marks the history as complete.
type Manifest struct {
	FormatVersion int `json:"format_version"`
	ShardIndex    int `json:"shard_index"`
	ShardCount    int `json:"shard_count"`
	ReplicaCount  int `json:"replica_count"`
	// The relays' indexes follow those of the ReplicaCount voters.
	RelayCount int `json:"relay_count,omitzero"`
	// DedicatedShardCount is the number of shards, from shard 0 on, that run no switches.
	DedicatedShardCount int `json:"dedicated_shard_count,omitempty"`
	// EmulatedHosts are the indexes of this shard's hosts that have an agent, but no process, store or data path.
	EmulatedHosts []int `json:"emulated_hosts,omitempty"`
	// Origin is at_ms=0 on this shard's clock, and differs from shard 0's by at most ClockError.
	Origin     time.Duration `json:"origin_ns"`
	ClockError time.Duration `json:"clock_error_ns"`
	// End is the time at which the shard stopped recording.
	End time.Duration `json:"end_ns"`
	// TimeBoundFactor multiplies every time bound of the checks.
	TimeBoundFactor float64 `json:"time_bound_factor"`
	// LostReportCount is the number of applied reports that the lab's socket dropped.
	LostReportCount uint64 `json:"lost_report_count"`
	// Machine is the usage of this shard's machine during the measured period.
	Machine machineusage.Usage `json:"machine"`
	// NoisyRequestCounts is keyed by pattern and outcome.
	NoisyRequestCounts map[string]int `json:"noisy_request_counts,omitempty"`
	// Settings are the conditions of the run that affect its figures. They are copied to the report.
	Settings map[string]string `json:"settings,omitempty"`
}

// An Interval brackets an action: Start is read before it begins, and End after it has finished.
type Interval struct {
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
}

// Overlaps reports whether i and other have an instant in common.
func (i Interval) Overlaps(other Interval) bool {
	return i.Start <= other.End && other.Start <= i.End
}

// Contains reports whether other lies within i.
func (i Interval) Contains(other Interval) bool {
	return i.Start <= other.Start && other.End <= i.End
}

func (i *Interval) subtractOrigin(origin time.Duration) {
	i.Start -= origin
	i.End -= origin
}

// NoEvent is the Transaction.EventIndex of a transaction that is not a line of events.jsonl.
const NoEvent = -1

// A Transaction is one write with all its attempts, which share an idempotency key or a queue.
type Transaction struct {
	EventIndex int                `json:"event_index"`
	Operations []client.Operation `json:"operations"`
	Attempts   []Attempt          `json:"attempts"`
	// QueueDelay is the time from the submission to a queue until the first attempt.
	QueueDelay time.Duration `json:"queue_delay_ns,omitempty"`
}

// UnrecordedCommits counts changes that were committed during an interval, and alter no packet's verdict and no final table.
type UnrecordedCommits struct {
	Interval
	Count          int    `json:"count"`
	HighestVersion uint64 `json:"highest_version"`
	ThrottledCount int    `json:"throttled_count,omitempty"` // Responses with status 429.
	// ApplyHosts is set for a replacement by workload.Traffic.ApplyingTenant. It holds the indexes of the affected hosts.
	ApplyHosts []int `json:"apply_hosts,omitempty"`
}

// An Outcome is what a client learned from an attempt.
type Outcome string

// Values of Attempt.Outcome.
const (
	OutcomeCommitted Outcome = "committed" // 200 with a version.
	OutcomeRejected  Outcome = "rejected"  // The operations are invalid: 4xx other than 429.
	OutcomeRefused   Outcome = "refused"   // This attempt was certainly not applied: 429, 503 "refused", no connection.
	OutcomeUnknown   Outcome = "unknown"   // This attempt may be applied at any later time.
)

// IsFinal reports whether o is the transaction's result, which no retry changes.
func (o Outcome) IsFinal() bool { return o == OutcomeCommitted || o == OutcomeRejected }

// An Attempt is one HTTP request of a transaction, or of a batch that holds it.
type Attempt struct {
	Interval
	Replica       int     `json:"replica"`
	Outcome       Outcome `json:"outcome"`
	Status        int     `json:"status,omitempty"` // 0 without a response.
	Version       uint64  `json:"version,omitempty"`
	ConflictsWith string  `json:"conflicts_with,omitempty"`
	Error         string  `json:"error,omitempty"`
	// IsCanceled is true if the client ended the request before a response.
	IsCanceled bool `json:"is_canceled,omitempty"`
}

// A StaleBatch is a copy of a batch that was sent after its session had returned the results of LaterSequence.
type StaleBatch struct {
	Interval
	Replica       int     `json:"replica"`
	Session       string  `json:"session"`
	LaterSequence uint64  `json:"later_sequence"`
	Outcome       Outcome `json:"outcome"` // Of the whole batch.
}

// A PortIdentity is what the controller assigned to the port that a version created.
type PortIdentity struct {
	Version uint64 `json:"version"`
	Tenant  string `json:"tenant"`
	Name    string `json:"name"`
	ID      uint64 `json:"id"`
	MAC     string `json:"mac"`
	IP      string `json:"ip"`
}

// Values of Read.Kind.
const (
	KindPort = "port"
	KindRule = "rule"
)

// A Read is a GET of a port or rule that returned 200, or 404 if Port and Rule are nil.
type Read struct {
	Interval
	Replica int          `json:"replica"`
	Kind    string       `json:"kind"`
	Tenant  string       `json:"tenant"`
	Name    string       `json:"name"`
	Port    *client.Port `json:"port,omitempty"`
	Rule    *client.Rule `json:"rule,omitempty"`
}

// A HostVersion is a host's applied version in an API reply.
type HostVersion struct {
	Host    int     `json:"host"`
	Version *uint64 `json:"version"`
}

// An Enforcement is a 200 reply to an enforcement query.
type Enforcement struct {
	Interval
	Replica  int           `json:"replica"`
	Version  uint64        `json:"version"`
	Host     *int          `json:"host,omitempty"` // The query's host filter.
	Enforced bool          `json:"enforced"`
	Pending  []HostVersion `json:"pending,omitempty"`
}

// A HostList is a 200 reply to GET /v1/hosts.
type HostList struct {
	Interval
	Replica int           `json:"replica"`
	Hosts   []HostVersion `json:"hosts"`
}

// A StatusRead is one GET of a path that reports on all hosts.
type StatusRead struct {
	Interval
	Replica int    `json:"replica"`
	Path    string `json:"path"`
	Error   string `json:"error,omitempty"` // Empty after a complete reply with status 200.
}

// A Handshake is a TLS handshake that an emulated host completed with a replica.
type Handshake struct {
	Interval
	Host    int `json:"host"`
	Replica int `json:"replica"`
}

// A Resync is the start of a stream of an emulated host, until the host has applied the stream's first delta.
type Resync struct {
	Interval
	Host      int    `json:"host"`
	Replica   int    `json:"replica"`
	ByteCount uint64 `json:"byte_count"` // Sent and received during the interval.
	// DifferenceSize is the encoded size of the entries in which the host's tables before and after the resync differ.
	DifferenceSize uint64 `json:"difference_bytes"`
}

// A Condition is a fault that a node has during an interval.
type Condition string

// Values of Fault.Condition.
const (
	ConditionDown        Condition = "down" // Killed, or not yet started.
	ConditionPaused      Condition = "paused"
	ConditionPartitioned Condition = "partitioned"
	ConditionNotReading  Condition = "not_reading"
	ConditionDiskSlow    Condition = "disk_slow"
	ConditionDiskFull    Condition = "disk_full"
	ConditionClockOffset Condition = "clock_offset"
	// ConditionLosingPackets exempts undelivered packets of tenants, and no delay of a change.
	ConditionLosingPackets Condition = "losing_packets"
)

// A Fault is the start or the end of a condition on one node. Its Interval brackets the lab's action.
// A kill also ends ConditionPaused and ConditionNotReading.
type Fault struct {
	Interval
	IsReplica bool      `json:"is_replica,omitempty"`
	Node      int       `json:"node"` // Index of the replica or host.
	Condition Condition `json:"condition"`
	Active    bool      `json:"active"`
	WasLeader bool      `json:"was_leader,omitempty"` // The replica was the leader when the condition started.
	Scope     string    `json:"scope,omitempty"`      // As in workload.Event, when a partition starts.
	Direction string    `json:"direction,omitempty"`  // As in workload.Event, when a partition starts.
	Disk      string    `json:"disk,omitempty"`       // As in workload.Event, when ConditionDown ends.
	// IsExternal means that the lab did not cause the fault, which can therefore overlap one of the workload.
	IsExternal bool `json:"is_external,omitempty"`
}

// AllHosts is the SocketOverflow.Host of a socket that carries the packets of many hosts.
const AllHosts = -1

// A SocketOverflow is an increase of the kernel's drop counters of the UDP sockets that carry a
// host's packets: its tunnel socket, its synthetic socket and the lab's peer socket.
type SocketOverflow struct {
	Interval
	Host      int    `json:"host"`
	DropCount uint64 `json:"drop_count"`
}

// OverloadDrops is the number of packets that a host's last switch process dropped from its full queues.
type OverloadDrops struct {
	Host      int    `json:"host"`
	DropCount uint64 `json:"drop_count"`
}

// A Table is a switch's installed table, read after the last transaction.
type Table struct {
	Host      int              `json:"host"`
	Version   uint64           `json:"version"`
	Segments  []SegmentSummary `json:"segments"`
	Error     string           `json:"error,omitempty"`   // Why the table could not be read.
	IsSkipped bool             `json:"skipped,omitempty"` // The table is not in the sample that the run was asked to read.
}

// A SegmentSummary identifies the entries of one network; see model.Segment.
type SegmentSummary struct {
	CIDR       string `json:"cidr"`
	EntryCount int    `json:"entry_count"`
	Digest     uint64 `json:"digest"`
}

// Values of Usage.Role.
const (
	RoleReplica  = "replica"
	RoleRelay    = "relay"
	RoleSwitch   = "switch"
	RoleEmulator = "emulator"
	RoleLab      = "lab"
)

// A Usage is the CPU time that one process used during an interval, and its size at the end of it.
type Usage struct {
	Interval
	Role    string        `json:"role"`
	Node    int           `json:"node"`
	CPUTime time.Duration `json:"cpu_ns"`
	// UserTime and SystemTime divide CPUTime. RunDelay is the time that its threads waited for a CPU.
	UserTime       time.Duration `json:"user_ns,omitempty"`
	SystemTime     time.Duration `json:"system_ns,omitempty"`
	RunDelay       time.Duration `json:"run_delay_ns,omitempty"`
	DiskWriteBytes uint64        `json:"disk_write_bytes,omitempty"`
	NetworkBytes   uint64        `json:"network_bytes,omitempty"`
	PeakRSS        uint64        `json:"peak_rss_bytes"`
	PSS            uint64        `json:"pss_bytes"`
	ThreadCount    int           `json:"thread_count"`
}

// A CPUSample is the CPU time that one shard's processes of one role used during about a second.
type CPUSample struct {
	Interval
	Role    string        `json:"role"`
	CPUTime time.Duration `json:"cpu_ns"`
}

// A Memory is the resident memory, in bytes, of one shard's running daemons of one role.
type Memory struct {
	Elapsed   time.Duration `json:"elapsed_ns"` // Nominal, and equal on all shards.
	Role      string        `json:"role"`
	NodeCount int           `json:"node_count"`
	TotalRSS  int           `json:"total_rss_bytes"`
	MaxRSS    int           `json:"max_rss_bytes"`
}

// A BackgroundWork is a garbage collection of a replica, or its writing of a whole snapshot.
type BackgroundWork struct {
	Interval
	Kind string `json:"kind"`
}

// Values of BackgroundWork.Kind.
const (
	WorkCollection = "collection"
	WorkSnapshot   = "snapshot"
)

// Counters are the increases of one replica's metrics during an interval.
type Counters struct {
	Interval
	Replica            int    `json:"replica"`
	SwitchMessageCount uint64 `json:"switch_message_count"` // Sent to and received from switches.
	ResyncEntryCount   uint64 `json:"resync_entry_count"`
	ResyncByteCount    uint64 `json:"resync_byte_count"`
	ResyncCount        uint64 `json:"resync_count"`
	// These are the Raft terms at the two ends of the interval.
	StartTerm uint64 `json:"start_term"`
	EndTerm   uint64 `json:"end_term"`
}

// A Failure is an event that invalidates the run, such as a daemon that exited by itself or a fault
// that could not be injected.
type Failure struct {
	Message string `json:"message"`
}

// A Record is one line of the record file. Exactly one field is set.
type Record struct {
	Transaction    *Transaction    `json:"transaction,omitempty"`
	StaleBatch     *StaleBatch     `json:"stale_batch,omitempty"`
	PortIdentity   *PortIdentity   `json:"port_identity,omitempty"`
	Read           *Read           `json:"read,omitempty"`
	Enforcement    *Enforcement    `json:"enforcement,omitempty"`
	HostList       *HostList       `json:"host_list,omitempty"`
	StatusRead     *StatusRead     `json:"status_read,omitempty"`
	Handshake      *Handshake      `json:"handshake,omitempty"`
	Resync         *Resync         `json:"resync,omitempty"`
	Fault          *Fault          `json:"fault,omitempty"`
	SocketOverflow *SocketOverflow `json:"socket_overflow,omitempty"`
	OverloadDrops  *OverloadDrops  `json:"overload_drops,omitempty"`
	Table          *Table          `json:"table,omitempty"`
	Usage          *Usage          `json:"usage,omitempty"`
	CPUSample      *CPUSample      `json:"cpu_sample,omitempty"`
	Counters       *Counters       `json:"counters,omitempty"`
	Failure        *Failure        `json:"failure,omitempty"`
	Memory         *Memory         `json:"memory,omitempty"`
	BackgroundWork *BackgroundWork `json:"background_work,omitempty"`

	UnrecordedCommits *UnrecordedCommits `json:"unrecorded_commits,omitempty"`
}
