package oracle

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Names of the exemptions. Each is a limit that docs/guarantees.md states.
const (
	ExemptionDeclaredStopped  = "machine_declared_stopped"
	ExemptionForgottenMachine = "machine_forgotten_by_restore"
	ExemptionTableRollback    = "table_rolled_back"
	ExemptionReplicaRollback  = "replica_disk_rolled_back"
	ExemptionBlockedElection  = "election_blocked_after_lost_commit"
	ExemptionSocketOverflow   = "socket_buffer_overflow"
)

const noEnd = time.Duration(math.MaxInt64)

// Exemptions holds the reasons for which one machine may have an outdated table. The zero value has none.
type Exemptions struct {
	// ListedTime is when the API showed a fault of the machine, or 0 if a declaration or restore may have ended that.
	ListedTime time.Duration

	// starts holds the time up to which the table is current in spite of each exemption, and ends when it has ended or will end.
	starts, ends map[string]time.Duration
}

// Begin exempts leaks of the revocations that were first called enforced at startTime or later.
func (e *Exemptions) Begin(name string, startTime time.Duration) {
	if e.ends == nil {
		e.starts, e.ends = map[string]time.Duration{}, map[string]time.Duration{}
	}
	if previous, exists := e.starts[name]; exists {
		startTime = min(startTime, previous)
	}
	e.starts[name], e.ends[name] = startTime, noEnd
}

// End stops exempting the packets that are injected from now on.
func (e *Exemptions) End(name string, now time.Duration) {
	if end, exists := e.ends[name]; exists {
		e.ends[name] = min(end, now)
	}
}

// EndAll ends every exemption, and forgets its start.
func (e *Exemptions) EndAll(now time.Duration) {
	clear(e.starts)
	for name := range e.ends {
		e.End(name, now)
	}
}

// IsOpen reports whether the exemption has begun and not ended.
func (e *Exemptions) IsOpen(name string) bool { return e.ends[name] == noEnd }

// ListCurrent returns the sorted exemptions that had not ended when a packet was injected at sendTime.
func (e *Exemptions) ListCurrent(sendTime time.Duration) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(e.ends)), func(name string) bool { return sendTime >= e.ends[name] })
}

// CoversRevocation reports whether, at enforcedTime, the exemption kept the cluster from knowing the machine's table.
func (e *Exemptions) CoversRevocation(name string, enforcedTime time.Duration) bool {
	isListed := name != ExemptionTableRollback && e.ListedTime != 0 && e.ListedTime < enforcedTime
	return enforcedTime >= e.starts[name] && !isListed
}
