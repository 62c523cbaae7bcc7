package agent

import (
	"errors"

	"norvale.example/fabric/internal/wire/appliedreport"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// applyDelta builds, persists and publishes the next table. The caller holds the mutex.
func (a *Agent) applyDelta(message *protocol.Delta, event appliedreport.Event) *protocol.Acknowledgment {
	acknowledgment := &protocol.Acknowledgment{Version: message.Version}
	delta := message.ToTableDelta()
	table, err := a.state.Table.Apply(delta)
	if err != nil {
		a.counters[counterRejectedDeltas].Add(1)
		if errors.Is(err, flowtable.ErrDigestMismatch) {
			a.rebuildTable(err)
		}
		acknowledgment.Rejection = err.Error()
		return acknowledgment
	}
	// A liveness probe keeps the table's identity, on which other streams depend.
	isProbe := delta.Version == delta.BaseVersion && len(delta.Updates) == 0
	if !isProbe {
		a.state.Table = table
		a.counters[counterAppliedDeltas].Add(1)
	}
	if len(message.Witness) > 0 {
		a.state.Witness = message.Witness
	}
	wasDurable := a.storeErr == nil
	if a.persistState(&delta); a.storeErr != nil {
		acknowledgment.StoreError = a.storeErr.Error()
	}
	if !isProbe || !wasDurable || event == appliedreport.Synchronized {
		a.publishTable(event)
	}
	return acknowledgment
}

func (a *Agent) persistState(delta *flowtable.Delta) {
	if a.isRebuilt {
		// The delta repairs the table in memory, which differed from the stored one.
		a.isRebuilt, delta = false, nil
	}
	err := a.config.Store.Save(a.state, delta)
	switch {
	case err != nil && a.storeErr == nil:
		a.counters[counterStoreFailures].Add(1)
		a.config.Logger.Error("table store failed; applying deltas in memory only", "error", err)
	case err == nil && a.storeErr != nil:
		a.config.Logger.Info("table store recovered", "version", a.state.Table.Version())
	}
	a.storeErr = err
}

func (a *Agent) publishTable(event appliedreport.Event) {
	table := a.state.Table
	a.config.Forwarder.Publish(table, appliedreport.Report{Event: event, Durable: a.storeErr == nil, HostID: table.HostID(), Version: table.Version()})
	a.isPublished = true
}

func (a *Agent) publishStoredTable() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if version := a.state.Table.Version(); !a.isPublished && version != 0 {
		a.config.Logger.Warn("no replica has synchronized this switch; forwarding by the stored table", "version", version)
		a.publishTable(appliedreport.Restored)
	}
}

// auditTable is the anti-entropy check. It holds the mutex only to start a repair.
func (a *Agent) auditTable() {
	if err := a.getTable().Audit(); err != nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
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
