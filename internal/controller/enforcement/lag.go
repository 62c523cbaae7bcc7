package enforcement

import "time"

// maxLagReportAge keeps a stopped replica from counting as a slow one.
const maxLagReportAge = 500 * time.Millisecond

// GetPeerLag returns the number of versions by which the slowest running replica was behind this one at its last report.
func (t *Tracker) GetPeerLag() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lowestVersion := t.history.Version()
	for _, table := range t.streams {
		if table.replicaVersion != 0 && time.Since(table.lastReportTime) < maxLagReportAge {
			lowestVersion = min(lowestVersion, table.replicaVersion)
		}
	}
	return t.history.Version() - lowestVersion
}
