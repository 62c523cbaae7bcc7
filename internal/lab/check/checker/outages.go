package checker

import (
	"cmp"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/workload"
)

// An outage is one fault of one node from its start to its end, which is never if it did not end.
type outage struct {
	history.Fault        // The record of its start.
	disk          string // What a node that was down restarted with.
	// The fault may have been in effect during possible, and certainly was during certain.
	possible, certain history.Interval
}

// listOutages returns the outages of each replica or each host, ordered by their start.
func (c *checker) listOutages(isReplica bool, nodeCount int) [][]outage {
	outages := make([][]outage, nodeCount)
	for _, fault := range slices.SortedStableFunc(slices.Values(c.Faults), func(a, b history.Fault) int { return cmp.Compare(a.Start, b.Start) }) {
		if fault.IsReplica != isReplica {
			continue
		}
		for index := range outages[fault.Node] {
			o := &outages[fault.Node][index]
			isProcessState := o.Condition == history.ConditionPaused || o.Condition == history.ConditionNotReading
			isKilled := fault.Active && fault.Condition == history.ConditionDown && isProcessState
			if o.possible.End == never && (isKilled || !fault.Active && fault.Condition == o.Condition && fault.IsExternal == o.IsExternal) {
				o.possible.End, o.certain.End, o.disk = fault.End, fault.Start, fault.Disk
			}
		}
		if fault.Active {
			outages[fault.Node] = append(outages[fault.Node], outage{
				Fault: fault, possible: history.Interval{Start: fault.Start, End: never}, certain: history.Interval{Start: fault.End, End: never},
			})
		}
	}
	for _, nodeOutages := range outages {
		for index := range nodeOutages {
			o := &nodeOutages[index]
			o.possible.Start -= c.ClockError
			o.certain = history.Interval{Start: o.certain.Start + c.ClockError, End: o.certain.End - c.ClockError}
		}
	}
	return outages
}

// blocksControl reports whether o keeps its node from exchanging messages with the replicas.
func (o *outage) blocksControl() bool {
	return o.Condition != history.ConditionDiskFull && o.Condition != history.ConditionDiskSlow && o.Condition != history.ConditionClockOffset
}

// deletePacketLosses leaves the outages that can exempt more than the undelivered packets of tenants.
func deletePacketLosses(outages []outage) []outage {
	return slices.DeleteFunc(outages, func(o outage) bool { return o.Condition == history.ConditionLosingPackets })
}

// blocksDeltas reports whether o keeps a switch from receiving anything. One that stops reading still
// completes the read in progress.
func (o *outage) blocksDeltas() bool {
	return o.blocksControl() && o.Direction != workload.DirectionOutbound && o.Condition != history.ConditionNotReading
}

// hasDamagedDisk reports whether the node may have lost synced data when o ended.
func (o *outage) hasDamagedDisk() bool {
	return o.disk == workload.DiskErased || o.disk == workload.DiskRestored || o.disk == workload.DiskBitFlipped
}

// unknownReplica stands for any replica in isInMinority.
const unknownReplica = -1

// A replicaHistory is the availability of the controller.
type replicaHistory struct {
	// outages has those of the voterCount voters, and then those of the relays.
	outages    [][]outage
	voterCount int
	// There was certainly no quorum during certainLosses, and may have been none during possibleLosses.
	certainLosses, possibleLosses []history.Interval
	// leaks are the intervals in which a replica was starting. Partitions may be ineffective then, because
	// the lab can filter the new process's sockets only after it has opened them.
	leaks []history.Interval
	// transitions run from each start and each end of an outage until the switches must have moved.
	transitions []history.Interval
}

func (c *checker) indexReplicas() {
	c.replicas.outages, c.replicas.voterCount = c.listOutages(true, c.Manifest.ReplicaCount+c.Manifest.RelayCount), c.Manifest.ReplicaCount
	for node, outages := range c.replicas.outages {
		c.replicas.outages[node] = deletePacketLosses(outages)
	}
	for _, o := range slices.Concat(c.replicas.outages...) {
		for _, at := range []time.Duration{o.possible.Start, o.certain.End} {
			c.replicas.transitions = append(c.replicas.transitions, history.Interval{Start: at, End: at + revocationBound})
		}
		if o.Condition == history.ConditionDown {
			c.replicas.leaks = append(c.replicas.leaks, history.Interval{Start: o.certain.End, End: o.possible.End + c.scaleBound(listenBound)})
		}
	}
	c.replicas.certainLosses = c.replicas.listQuorumLosses(0, func(o *outage) (history.Interval, bool, bool) {
		return o.certain, o.blocksControl(), o.disk == workload.DiskErased || o.disk == workload.DiskRestored
	})
	c.replicas.possibleLosses = c.replicas.listQuorumLosses(c.scaleBound(catchUpBound), func(o *outage) (history.Interval, bool, bool) {
		interval := o.possible
		if o.Condition == history.ConditionDown || o.Condition == history.ConditionDiskFull {
			// The process needs time to start. A commit shows that a quorum is serving again.
			interval.End += min(c.getCommitDelay(interval.End), c.getRestartBound())
		}
		return interval, o.Condition != history.ConditionClockOffset, o.hasDamagedDisk()
	})
}

// listQuorumLosses returns the intervals in which no majority of replicas is available. A replica that
// restarts with a damaged disk stays unavailable until recoveryTime after the others have a quorum.
func (r *replicaHistory) listQuorumLosses(recoveryTime time.Duration, classify func(*outage) (interval history.Interval, isUnavailable, isDamaged bool)) []history.Interval {
	unavailable := make([][]*history.Interval, r.voterCount)
	var recoveries []*history.Interval
	for replica, outages := range r.outages[:r.voterCount] {
		for index := range outages {
			if interval, isUnavailable, isDamaged := classify(&outages[index]); isUnavailable {
				unavailable[replica] = append(unavailable[replica], &interval)
				if isDamaged {
					recoveries = append(recoveries, &interval)
				}
			}
		}
	}
	for _, interval := range recoveries {
		quorumTime := interval.End
		interval.End = never
		for _, loss := range findMajorityOverlaps(unavailable) {
			if loss.Start <= quorumTime {
				quorumTime = max(quorumTime, loss.End)
			}
		}
		interval.End = min(quorumTime+recoveryTime, never)
	}
	return findMajorityOverlaps(unavailable)
}

// findMajorityOverlaps returns, in order, the intervals in which at least half of the replicas are unavailable.
func findMajorityOverlaps(unavailable [][]*history.Interval) []history.Interval {
	var boundaries []time.Duration
	for _, interval := range slices.Concat(unavailable...) {
		boundaries = append(boundaries, interval.Start, interval.End)
	}
	slices.Sort(boundaries)
	var overlaps []history.Interval
	wasLost := false
	for _, at := range boundaries {
		unavailableCount := 0
		for _, intervals := range unavailable {
			if slices.ContainsFunc(intervals, func(i *history.Interval) bool { return i.Start <= at && at < i.End }) {
				unavailableCount++
			}
		}
		isLost := 2*unavailableCount >= len(unavailable)
		if wasLost {
			overlaps[len(overlaps)-1].End = at
		} else if isLost {
			overlaps = append(overlaps, history.Interval{Start: at, End: at})
		}
		wasLost = isLost
	}
	return overlaps
}

// isInMinority reports whether replica certainly could not reach a quorum throughout interval.
func (r *replicaHistory) isInMinority(replica int, interval history.Interval) bool {
	isIsolated := false
	for node, outages := range r.outages {
		for index := range outages {
			if o := &outages[index]; o.Condition == history.ConditionPartitioned && o.certain.Overlaps(interval) {
				if slices.ContainsFunc(r.leaks, interval.Overlaps) || r.voterCount == 1 && node == 0 {
					return false
				}
				isIsolated = isIsolated || node == replica && o.certain.Contains(interval)
			}
		}
	}
	return isIsolated || slices.ContainsFunc(r.certainLosses, func(loss history.Interval) bool { return loss.Contains(interval) })
}

// getDeadline returns start plus the scaled bound. If the controller may have lost its quorum before
// then, all switches rejoin, so the deadline is the catch-up bound after the quorum's return.
func (c *checker) getDeadline(start, bound time.Duration) time.Duration {
	deadline := start + c.scaleBound(bound) + c.ClockError
	for _, loss := range c.replicas.possibleLosses {
		if loss.Overlaps(history.Interval{Start: start, End: deadline}) {
			deadline = max(deadline, loss.End+c.scaleBound(catchUpBound))
		}
	}
	return deadline
}

// getCommitDelay returns the time from start until a version was saved that had not been proposed by
// then. If no transaction was in progress at start, it counts from the next one.
func (c *checker) getCommitDelay(start time.Duration) time.Duration {
	demand := never
	for index := range c.Transactions {
		if transaction := &c.Transactions[index]; getLastAttempt(transaction).End > start && len(transaction.Attempts) > 0 {
			demand = min(demand, max(start, transaction.Attempts[0].Start))
		}
	}
	return max(min(c.log.saved.getTime(c.log.proposed.getVersion(start)+1), c.Manifest.End)-demand, 0)
}
