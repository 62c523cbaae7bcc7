package enforcement

import (
	"context"
	"time"
)

// stallTimeout covers a lost keepalive, which TCP repairs one round trip after the next one.
const stallTimeout = 3 * keepaliveInterval

func (table *streamTable) isSilent(now time.Time) bool {
	return now.Sub(table.lastReportTime) > stallTimeout
}

// A Load describes the switches of one replica.
type Load struct {
	// StreamCount includes the streams whose switch does not answer.
	StreamCount int
	IsLagging   bool
}

// SetLagging sets what this replica reports as Load.IsLagging.
func (t *Tracker) SetLagging(isLagging bool) { t.isLagging.Store(isLagging) }

// ListLoads returns, by name, the loads of this replica and of those whose reports are not overdue at now.
func (t *Tracker) ListLoads(now time.Time) map[string]Load {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	loads := map[string]Load{}
	for name, table := range t.iterateActiveTables() {
		if name == LocalReplica {
			loads[name] = Load{len(table.byHostID), t.isLagging.Load()}
		} else if !table.isSilent(now) {
			loads[name] = Load{len(table.byHostID), table.isLagging}
		}
	}
	return loads
}

// ListStalledHosts returns the hosts that may have to leave another replica at now. These are all hosts of a silent replica,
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

// listSilentHosts returns the hosts of the replicas that send no report, and of those whose reports have no acknowledgment.
func (t *Tracker) listSilentHosts(now time.Time) (withoutReports, withoutAcknowledgments []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, table := range t.iterateActiveTables() {
		isSilent, list := table.isSilent(now), &withoutAcknowledgments
		if name == LocalReplica || !isSilent && now.Sub(table.lastAdvanceTime) <= stallTimeout {
			continue
		}
		if isSilent {
			list = &withoutReports
		}
		for hostID, stream := range table.byHostID {
			if stream.State == StreamState_APPLYING {
				*list = append(*list, hostID)
			}
		}
	}
	return withoutReports, withoutAcknowledgments
}
