package schedule

import (
	"path/filepath"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/wire/flowtable"
)

// An observedCommit is a version in a switch's table. It proves a commit even if no client received that version.
type observedCommit struct {
	// write has no operation and no replica. Its times bound the period in which a rolled-back replica can have stored it.
	write    *write
	holder   *machine
	time     time.Duration
	wallTime time.Time
}

// readStoredTable returns the empty table if the store is missing or damaged.
func (m *machine) readStoredTable() *flowtable.Table {
	table, err := tablestore.ReadTable(filepath.Join(m.DataDirectory, deployment.StateDirectory))
	if err != nil {
		return flowtable.NewTable(m.hostID)
	}
	return table
}

// observeCommits records the version of each switch while a rollback may have lost a commit.
func (r *run) observeCommits() {
	if r.recovery.rollbackStep == 0 {
		return
	}
	for _, m := range r.machines {
		version := m.readStoredTable().Version()
		if m.isDiskFull {
			version = max(version, uint64(r.readMetrics(m.node)["fabric_switch_applied_version"]))
		}
		isKnown := func(c observedCommit) bool { return c.holder == m && c.write.version == version }
		if version == 0 || slices.ContainsFunc(r.recovery.observedCommits, isKnown) {
			continue
		}
		rollbacks := r.recovery.rollbacks
		w := &write{version: version, time: rollbacks[len(rollbacks)-1].time}
		// Until a version is reused there is one history, in which a write after the rollback also precedes all higher versions.
		isForked := len(r.listOverwrittenCommits()) > 0
		for _, saved := range filterItems(r.ledger.listWrites(), func(saved *write) bool { return !isForked || saved.time < rollbacks[0].time }) {
			if saved.version <= version {
				w.requestTime = max(w.requestTime, saved.requestTime)
			}
			if saved.version >= version {
				w.time = min(w.time, saved.time)
			}
		}
		r.recovery.observedCommits = append(r.recovery.observedCommits, observedCommit{w, m, clock.Now(), time.Now()})
	}
}

// listReusedVersions returns the observed commits whose version the cluster has provably assigned again: a request after
// the observation that is not in lostWrites got the same or a lower version, or its entry in history is newer than the observation.
func (r *run) listReusedVersions(lostWrites []*write, history []client.HistoryEntry) (lost []*write) {
	writes := slices.DeleteFunc(r.ledger.listWrites(), func(w *write) bool { return slices.Contains(lostWrites, w) })
	for _, c := range r.recovery.observedCommits {
		isLaterWrite := func(w *write) bool { return w.requestTime > c.time && w.version <= c.write.version }
		isLaterEntry := func(e client.HistoryEntry) bool { return e.Version == c.write.version && e.Time.After(c.wallTime) }
		if slices.ContainsFunc(writes, isLaterWrite) || slices.ContainsFunc(history, isLaterEntry) {
			lost = append(lost, c.write)
		}
	}
	return lost
}

// isNamedBy reports whether a current or former binding in table has the host id and the address of m.
func (m *machine) isNamedBy(table *flowtable.Table) bool {
	isOwnBinding := func(b flowtable.Binding) bool { return b.HostID == m.hostID && b.TunnelAddress == m.GetTunnelAddress() }
	for segment := range table.Segments() {
		for entry := range segment.All() {
			decoded, _ := entry.Decode() // A table holds only valid entries.
			port, _ := decoded.(flowtable.Port)
			if isOwnBinding(port.PreviousBinding) || slices.ContainsFunc(slices.Concat(port.Bindings, port.EarlierBindings), isOwnBinding) {
				return true
			}
		}
	}
	return false
}
