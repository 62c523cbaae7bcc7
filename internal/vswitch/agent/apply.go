package agent

import (
	"errors"
	"time"

	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/wire/appliedreport"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// applyDelta builds, persists and publishes the next table. The caller holds the mutex.
func (a *Agent) applyDelta(assembler *deltaAssembler, message *protocol.Delta, event appliedreport.Event) *protocol.Acknowledgment {
	acknowledgment := &protocol.Acknowledgment{Version: message.Version}
	if a.config.GetTunnelMTU != nil {
		acknowledgment.TunnelMtu = uint32(a.config.GetTunnelMTU())
	}
	acknowledgment.PeerReport = a.buildPeerReport()
	delta := message.ToTableDelta()
	table, wholeDelta, err := assembler.finish(a.state.Table, delta)
	if err != nil {
		a.counters[counterRejectedDeltas].Add(1)
		if errors.Is(err, flowtable.ErrDigestMismatch) {
			a.rebuildTable(err)
		}
		acknowledgment.Rejection = err.Error()
		return acknowledgment
	}
	// A liveness probe keeps the table's identity, on which other streams depend.
	isProbe := delta.Version == delta.BaseVersion && table.Revision() == a.state.Table.Revision()
	if !isProbe {
		a.state.Table = table
		a.counters[counterAppliedDeltas].Add(1)
	}
	if len(message.CommitProof) > 0 {
		a.state.CommitProof = message.CommitProof
	}
	wasDurable := a.storeErr == nil
	startTime := time.Now()
	a.persistState(wholeDelta)
	if !isProbe {
		a.writeDuration = time.Since(startTime)
	}
	acknowledgment.WriteMilliseconds = uint32(a.writeDuration.Milliseconds())
	if a.storeErr != nil {
		acknowledgment.StoreError = a.storeErr.Error()
	}
	if !isProbe || !wasDurable || event == appliedreport.Synchronized {
		a.publishTable(event)
	}
	return acknowledgment
}

// peerReportInterval bounds what the failure of many hosts costs the replicas.
const peerReportInterval = 2 * time.Second

// buildPeerReport returns nil unless a report is due. One with peers is repeated, because a new stream starts without any.
func (a *Agent) buildPeerReport() *protocol.PeerReport {
	if a.config.Prober == nil || time.Since(a.peerReportTime) < peerReportInterval {
		return nil
	}
	peers := a.config.Prober.ListUnreachablePeers()
	if a.peerReportTime = time.Now(); len(peers) == 0 && !a.hasReportedPeers {
		return nil
	}
	report := new(protocol.PeerReport)
	for _, peer := range peers[:min(len(peers), protocol.MaxReportedPeerCount)] {
		report.UnreachableAddresses = append(report.UnreachableAddresses, peer.String())
	}
	a.hasReportedPeers = len(peers) > 0
	return report
}

func (a *Agent) persistState(delta *flowtable.Delta) {
	if a.isRebuilt {
		// The delta repairs the table in memory, which differed from the stored one.
		a.isRebuilt, delta = false, nil
	}
	a.writeStore(func() error { return a.config.Store.Save(a.state, delta) })
}

// retryLoad reports whether a store that was unreadable has been loaded.
func (a *Agent) retryLoad() bool {
	a.mutex.Lock()
	defer a.unlock()
	if !a.needsLoad {
		return false
	}
	state, err := a.config.Store.Load()
	if a.needsLoad = errors.Is(err, tablestore.ErrUnreadable); a.needsLoad {
		a.storeRetry.Reset(storeRetryInterval)
	} else if err != nil {
		a.config.Logger.Error("discarded the stored table; forwarding nothing until synchronized", "error", err)
	} else {
		a.state = state
	}
	return err == nil
}

func (a *Agent) retryStore() {
	a.mutex.Lock()
	defer a.unlock()
	if a.storeErr == nil {
		return
	}
	a.writeStore(func() error { return a.config.Store.Rewrite(a.state) })
	if a.storeErr != nil {
		a.storeRetry.Reset(storeRetryInterval)
	} else if a.isPublished {
		a.publishTable(appliedreport.Applied)
	}
}

// writeStore calls write and records its result.
func (a *Agent) writeStore(write func() error) {
	a.needsLoad = false
	a.status.setWriteStartTime(time.Now())
	err := write()
	a.status.setWriteStartTime(time.Time{})
	switch {
	case err != nil && a.storeErr == nil:
		a.counters[counterStoreFailures].Add(1)
		a.storeRetry.Reset(storeRetryInterval)
		a.config.Logger.Error("table store failed; applying deltas in memory only", "error", err)
	case err == nil && a.storeErr != nil:
		a.config.Logger.Info("table store recovered", "version", a.state.Table.Version())
	}
	a.storeErr = err
}

func (a *Agent) publishTable(event appliedreport.Event) {
	table := a.state.Table
	a.config.Forwarder.Publish(table, appliedreport.Report{
		Event: event, Durable: a.storeErr == nil, HostID: table.HostID(), Version: table.Version(),
	})
	a.isPublished = true
}

func (a *Agent) publishStoredTable() {
	a.mutex.Lock()
	defer a.unlock()
	if version := a.state.Table.Version(); !a.isPublished && version != 0 {
		a.config.Logger.Warn("no replica has synchronized this switch; forwarding by the stored table", "version", version)
		a.publishTable(appliedreport.Restored)
	}
}

// discardOutdatedTable handles the reply that the table in the Hello of s precedes an acknowledged version. The reply may
// be delayed, or come from a replica of a lost history, so it never applies to a table that a replica has sent since.
// Without a table, the switch is served only by a replica that has a quorum.
func (a *Agent) discardOutdatedTable(s *stream, outdated *protocol.Outdated) {
	table := a.state.Table
	if s.table != table || s.isSynchronized || a.isConfirmed {
		return
	}
	a.state.Table = flowtable.NewTable(table.HostID())
	if a.isPublished {
		a.config.Forwarder.Withdraw(a.state.Table)
		a.isPublished = false
	}
	a.writeStore(a.config.Store.Discard)
	a.counters[counterOutdatedTables].Add(1)
	a.config.Logger.Error("discarded the stored table, which precedes an acknowledged version; forwarding nothing until synchronized",
		"version", table.Version(), "acknowledged_version", outdated.AcknowledgedVersion, "replica", s.replica.address)
}

// auditTable is the anti-entropy check. It holds the mutex only to start a repair.
func (a *Agent) auditTable() {
	if err := a.getTable().AuditInSteps(func() { time.Sleep(auditPause) }); err != nil {
		a.mutex.Lock()
		defer a.unlock()
		a.rebuildTable(err)
	}
}

// rebuildTable recomputes the digests, so that the next resync finds the damaged
// entries. Replacing the table ends every stream at its next fresh message.
func (a *Agent) rebuildTable(cause error) {
	a.counters[counterDigestMismatches].Add(1)
	a.config.Logger.Error("repairing the table by a resync", "error", cause)
	a.state.Table, a.isRebuilt = a.state.Table.Rebuild(), true
}
