package enforcement

import (
	"context"
	"slices"
	"time"
)

// stallTimeout covers a lost keepalive, which TCP repairs one round trip after the next one.
const stallTimeout = 3 * keepaliveInterval

// getSilence returns for how long the replica had sent no report at now, and no acknowledgment. The times of a forwarded
// table end at the leader's last report, because a silent leader says nothing about the others.
func (table *streamTable) getSilence(now time.Time) (withoutReports, withoutAcknowledgments time.Duration) {
	status := table.forwardedStatus
	if status == nil {
		return now.Sub(table.lastReportTime), now.Sub(table.lastAdvanceTime)
	}
	offset := min(now.Sub(table.lastReportTime), 0)
	return offset + time.Duration(status.SilenceMilliseconds)*time.Millisecond, offset + time.Duration(status.IdleMilliseconds)*time.Millisecond
}

// A Condition is what a replica reports about itself.
type Condition struct {
	IsLagging, IsStopping bool
	// AreRelaysLagging is a voter's judgment of the relays' own reports. The leader does not forward it.
	AreRelaysLagging bool
	// StreamCapacity is the most streams that other replicas should redirect to it, or 0 if that is unknown.
	StreamCapacity int
	// DeliveryDelay is the mean time that its recent deltas spent in queues, or 0 if that is unknown.
	DeliveryDelay time.Duration
	// CongestedNetworkIDs is immutable.
	CongestedNetworkIDs []uint64
}

// A conditionMessage is a Report or a ForwardedStatus.
type conditionMessage interface {
	GetIsLagging() bool
	GetIsStopping() bool
	GetStreamCapacity() uint32
	GetDeliveryDelayMicroseconds() uint32
}

func decodeCondition(message conditionMessage, congestedNetworkIDs []uint64) Condition {
	return Condition{
		IsLagging: message.GetIsLagging(), IsStopping: message.GetIsStopping(), StreamCapacity: int(message.GetStreamCapacity()),
		DeliveryDelay: time.Duration(message.GetDeliveryDelayMicroseconds()) * time.Microsecond, CongestedNetworkIDs: congestedNetworkIDs,
	}
}

// A Load describes the switches of one replica.
type Load struct {
	// StreamCount includes the streams whose switch does not answer.
	StreamCount int
	IsRelay     bool
	Condition
}

// SetCondition sets what this replica reports.
func (t *Tracker) SetCondition(condition Condition) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.streams[localSource].Condition = condition
}

// ListLoads returns, by name, the loads of this replica and of those whose reports are not overdue at now.
func (t *Tracker) ListLoads(now time.Time) map[string]Load {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	loads := map[string]Load{}
	for name, table := range t.iterateActiveTables() {
		if silence, _ := table.getSilence(now); name == LocalReplica || silence <= stallTimeout {
			loads[name] = Load{len(table.byHostID), t.IsRelay(name), table.Condition}
		}
	}
	return loads
}

// ListStalledHosts returns the hosts that may have to leave another replica at now. These are the hosts that only a silent replica has,
// and the overdue hosts of one that reports no acknowledgments. An overloaded replica still reports some.
func (t *Tracker) ListStalledHosts(now time.Time) (hostIDs []uint64) {
	hostIDs, suspectIDs := t.listSilentHosts(now)
	oldest, _ := t.index.ListOldestVersions(context.Background(), suspectIDs) // That context never ends.
	for index, version := range oldest {
		if !version.CommitTime.IsZero() && time.Since(version.CommitTime) > stallTimeout {
			hostIDs = append(hostIDs, suspectIDs[index])
		}
	}
	return hostIDs
}

// ListUnreportedHosts returns those of listCandidates that have no known stream, if a replica is silent at now. They may have
// moved to that replica after its last report.
func (t *Tracker) ListUnreportedHosts(now time.Time, listCandidates func() []uint64) []uint64 {
	if t.GetOverdueDuration(now) == 0 {
		return nil
	}
	hostIDs := listCandidates()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, table := range t.iterateActiveTables() {
		hostIDs = table.deleteApplyingHosts(hostIDs)
	}
	return hostIDs
}

// GetOverdueDuration returns for how long the most silent replica has counted as silent at now, or 0 if none does.
func (t *Tracker) GetOverdueDuration(now time.Time) (duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, table := range t.iterateActiveTables() {
		if silence, _ := table.getSilence(now); name != LocalReplica {
			duration = max(duration, silence-stallTimeout)
		}
	}
	return duration
}

// listSilentHosts returns the hosts of the replicas that send no report, and of those whose reports have no acknowledgment.
func (t *Tracker) listSilentHosts(now time.Time) (withoutReports, withoutAcknowledgments []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var reporting []*streamTable
	for name, table := range t.iterateActiveTables() {
		switch silence, idleDuration := table.getSilence(now); {
		case name != LocalReplica && silence > stallTimeout:
			withoutReports = table.appendApplyingHosts(withoutReports)
			continue
		case name != LocalReplica && idleDuration > stallTimeout:
			withoutAcknowledgments = table.appendApplyingHosts(withoutAcknowledgments)
		}
		reporting = append(reporting, table)
	}
	for _, table := range reporting { // A silent replica cannot report that its hosts have moved.
		withoutReports = table.deleteApplyingHosts(withoutReports)
	}
	return withoutReports, withoutAcknowledgments
}

func (table *streamTable) appendApplyingHosts(hostIDs []uint64) []uint64 {
	for hostID, stream := range table.byHostID {
		if stream.State == StreamState_APPLYING {
			hostIDs = append(hostIDs, hostID)
		}
	}
	return hostIDs
}

func (table *streamTable) deleteApplyingHosts(hostIDs []uint64) []uint64 {
	return slices.DeleteFunc(hostIDs, func(hostID uint64) bool { return table.byHostID[hostID].GetState() == StreamState_APPLYING })
}
