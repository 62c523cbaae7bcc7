package workload

import (
	"slices"

	"norvale.example/fabric/client"
)

// EventTransaction commits Event.Operations, which all belong to Event.Tenant, as one transaction.
const EventTransaction = "transaction"

// Types of the events that act on hosts. Each comment lists the fields of the type; "?" marks an
// optional field.
const (
	EventHostKill          = "host_kill"           // host, disk? (of the next restart; a power loss interrupts a write)
	EventHostRestart       = "host_restart"        // host, disk?
	EventHostPartition     = "host_partition"      // host, scope?, direction?
	EventHostHeal          = "host_heal"           // host, scope?
	EventHostPause         = "host_pause"          // host
	EventHostResume        = "host_resume"         // host
	EventHostJoin          = "host_join"           // host
	EventHostStopReading   = "host_stop_reading"   // host; its controller stream stays open but is not read
	EventHostResumeReading = "host_resume_reading" // host
	EventHostDiskSlow      = "host_disk_slow"      // host, delay_ms
	EventHostDiskFull      = "host_disk_full"      // host
	EventHostDiskFree      = "host_disk_free"      // host
	EventHostDiskCopy      = "host_disk_copy"      // host; saves the copy that DiskRestored restores
	EventHostClockJump     = "host_clock_jump"     // host, offset_ms
	EventHostFence         = "host_fence"          // host; commits the operation
	EventHostUnfence       = "host_unfence"        // host; commits the operation
	EventHostReaddress     = "host_readdress"      // host; kill, commit a new tunnel address, restart on it
	EventHostGateway       = "host_gateway"        // host, gateway; commits the host's role
	EventHostDecommission  = "host_decommission"   // host; wait for earlier changes, kill, commit the operation
	EventRackRestart       = "rack_restart"        // rack, downtime_ms
)

// Types of the events that act on controller replicas.
const (
	EventLeaderKill       = "controller_leader_kill"       // downtime_ms
	EventRestartAll       = "controller_restart_all"       // downtime_ms, disk?
	EventLeaderPartition  = "controller_leader_partition"  // duration_ms
	EventLimitDescriptors = "controller_limit_descriptors" // descriptor_count; of each running replica
	EventAwaitRecovery    = "controller_await_recovery"    // Delays later replica events until every replica is a ready voter.
	EventAwaitSnapshot    = "controller_await_snapshot"    // Delays later replica events until a replica begins a snapshot.
	EventReplicaSelect    = "replica_select"               // replica, alias; only defines the alias
	EventReplicaKill      = "replica_kill"                 // replica, disk? (as in host_kill)
	EventReplicaTerminate = "replica_terminate"            // replica; SIGTERM, and later replica events wait for the exit
	EventReplicaRestart   = "replica_restart"              // replica, disk?
	EventReplicaPause     = "replica_pause"                // replica
	EventReplicaResume    = "replica_resume"               // replica
	EventReplicaPartition = "replica_partition"            // replica, scope?, direction?
	EventReplicaHeal      = "replica_heal"                 // replica
	EventReplicaDiskFull  = "replica_disk_full"            // replica
	EventReplicaDiskFree  = "replica_disk_free"            // replica; restarts it if the full disk made it exit
	EventReplicaDiskCopy  = "replica_disk_copy"            // replica; saves the copy that DiskRestored restores
	EventReplicaClockJump = "replica_clock_jump"           // replica, offset_ms
)

// Values of Event.Disk. The default is DiskKept.
const (
	DiskKept         = "kept"
	DiskErased       = "erased"
	DiskUnsyncedLost = "unsynced_lost" // Writes after the last fsync are gone.
	DiskTorn         = "torn"          // Only part of the write after the last fsync is present.
	DiskBitFlipped   = "bit_flipped"   // One bit of synced data is inverted.
	DiskRestored     = "restored"      // The disk is the copy saved by the last disk copy event.
)

// Values of Event.Scope. The default is ScopeController.
const (
	ScopeController = "controller" // The node loses all (other) replicas.
	ScopeAll        = "all"        // A host also loses its tunnels; a replica also loses its switches.
)

// Values of Event.Direction, as seen from the partitioned node. The default is DirectionBoth.
const (
	DirectionBoth     = "both"
	DirectionInbound  = "inbound"
	DirectionOutbound = "outbound"
)

// Values of Event.Replica that are resolved when the event runs. Events with equal at_ms select
// different replicas, even if the leader changes between them.
const (
	ReplicaLeader   = "leader"
	ReplicaFollower = "follower"
	// ReplicaRelay is a relay without a fault, or a follower in a cluster without relays.
	ReplicaRelay = "relay"
	// ReplicaZoneRelays is every third relay, of which there may be none.
	ReplicaZoneRelays = "zone_relays"
)

// ExpectConflict is the Event.Expect of a rule_put that must be rejected.
const ExpectConflict = "conflict"

// An Event is one line of events.jsonl: a change if it has a tenant, and otherwise a fault.
// A fault uses only Type, Host and Gateway of the embedded operation.
type Event struct {
	At    Milliseconds `json:"at_ms"`
	Label string       `json:"label"`
	client.Operation

	Operations    []client.Operation `json:"operations,omitempty"`
	Expect        string             `json:"expect,omitempty"`
	ConflictsWith string             `json:"conflicts_with,omitempty"`

	Disk      string       `json:"disk,omitempty"`
	Scope     string       `json:"scope,omitempty"`
	Direction string       `json:"direction,omitempty"`
	Downtime  Milliseconds `json:"downtime_ms,omitempty"`
	Duration  Milliseconds `json:"duration_ms,omitempty"`
	Delay     Milliseconds `json:"delay_ms,omitempty"`  // Of each sync; 0 ends the fault.
	Offset    Milliseconds `json:"offset_ms,omitempty"` // Of the node's wall clock from real time; 0 ends the fault.
	// DescriptorCount lowers a process's limit of open files; 0 ends the fault.
	DescriptorCount int `json:"descriptor_count,omitempty"`

	// Replica is a role, such as ReplicaLeader, or an earlier event's Alias. In a change, it selects
	// the replica that gets the first attempt.
	Replica string `json:"replica,omitempty"`
	// Alias names the replica that Replica resolved to, for later events.
	Alias string `json:"alias,omitempty"`
}

// IsChange reports whether e is a tenant's transaction rather than a fault.
func (e *Event) IsChange() bool {
	return e.Tenant != ""
}

// ListOperations returns the operations of a change.
func (e *Event) ListOperations() []client.Operation {
	if e.Type == EventTransaction {
		return slices.Clone(e.Operations)
	}
	return []client.Operation{e.Operation}
}
