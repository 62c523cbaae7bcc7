package replica

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"norvale.example/fabric/internal/compiler"
	"norvale.example/fabric/internal/consensus"
	"norvale.example/fabric/internal/flowtable"
	"norvale.example/fabric/internal/intent"
	"norvale.example/fabric/internal/reconciler"
)

var (
	errSnapshotInstalled = errors.New("the replica installed a snapshot")
	errRestoreReleased   = errors.New("the restore was released")
)

// stateMachine implements consensus.StateMachine.
type stateMachine struct{ *Replica }

// Apply sets each entry's Result to a version or an error.
func (m stateMachine) Apply(entries []consensus.Entry) {
	for i := range entries {
		command, err := intent.DecodeCommand(entries[i].Command)
		if err != nil {
			// A later release wrote the command. Skipping it would make this replica diverge.
			panic(fmt.Errorf("log entry %d needs a later release of this program: %w", entries[i].Index, err))
		}
		if entries[i].Result, err = m.applyCommand(command, entries[i].Position); err != nil {
			entries[i].Result = err
		}
	}
}

func (m stateMachine) applyCommand(command *intent.Command, position consensus.Position) (version uint64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	wasHeld := isRestoreHeld(m.state)
	result, err := m.state.Apply(command)
	if err != nil || result.Change == nil {
		return result.Version, err
	}
	m.announceVersion(position)
	for _, hostID := range result.Change.HostIDs {
		address := getTunnelAddress(m.state, hostID)
		m.reconciler.CheckRegistration(hostID, address)
		if !address.IsValid() {
			m.tracker.RemoveHost(hostID)
		}
	}
	m.publishChange(result.Change)
	if wasHeld && !isRestoreHeld(m.state) {
		m.reconciler.ResyncAll(errRestoreReleased)
	}
	return result.Version, nil
}

func (m stateMachine) announceVersion(position consensus.Position) {
	m.witness = m.witnesses.encodeWitness(position)
	close(m.versionChanged)
	m.versionChanged = make(chan struct{})
}

func (m stateMachine) publishChange(change *intent.Change) {
	m.deliveries, m.affectedHostIDs = m.deliveries[:0], m.affectedHostIDs[:0]
	published := reconciler.Change{Version: change.Version, Witness: m.witness}
	maxSpanSize := 0
	for _, segment := range m.compiler.Compile(change) {
		if len(segment.LeftHostIDs) > 0 {
			m.addDelivery(segment.Previous.EncodeRemoval(), append(m.affectedHostIDs, segment.LeftHostIDs...))
		}
		if len(segment.JoinedHostIDs) > 0 {
			m.addDelivery(segment.Current.EncodeAddition(), append(m.affectedHostIDs, segment.JoinedHostIDs...))
		}
		if !segment.Named {
			continue
		}
		if spanSize := m.state.GetSpanSize(segment.NetworkID); spanSize >= maxSpanSize {
			maxSpanSize, published.NetworkID = spanSize, segment.NetworkID
		}
		hostIDs := m.affectedHostIDs
		for hostID := range m.state.SpanHosts(segment.NetworkID) {
			if _, hasJoined := slices.BinarySearch(segment.JoinedHostIDs, hostID); !hasJoined {
				hostIDs = append(hostIDs, hostID)
			}
		}
		m.addDelivery(segment.Update, hostIDs)
	}
	m.tracker.TrackChange(change.Version, m.affectedHostIDs)
	published.Deliveries = m.deliveries
	m.reconciler.Publish(&published)
}

// addDelivery addresses update to the hosts by which extendedHostIDs extends m.affectedHostIDs.
func (m stateMachine) addDelivery(update flowtable.Update, extendedHostIDs []uint64) {
	m.deliveries = append(m.deliveries, reconciler.Delivery{Update: update, HostIDs: extendedHostIDs[len(m.affectedHostIDs):]})
	m.affectedHostIDs = extendedHostIDs
}

func (m stateMachine) Snapshot() func(io.Writer) error { return m.CaptureSnapshot().Encode }

func (m stateMachine) Restore(position consensus.Position, snapshot io.Reader) error {
	state, err := intent.DecodeSnapshot(snapshot)
	if err != nil {
		return err
	}
	compiled := compiler.New(state)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for host := range m.state.Hosts() {
		if state.GetHostByID(host.ID) == nil {
			m.tracker.RemoveHost(host.ID)
		}
	}
	m.state, m.compiler = state, compiled
	m.announceVersion(position)
	m.reconciler.ResyncAll(errSnapshotInstalled)
	m.tracker.TrackChange(state.Version(), listSegmentHolders(state))
	return nil
}

// listSegmentHolders returns the hosts whose switch must hold, or may still hold, some segment.
func listSegmentHolders(state *intent.State) (hostIDs []uint64) {
	for _, departure := range state.ListDepartures() {
		hostIDs = append(hostIDs, departure.HostID)
	}
	for host := range state.Hosts() {
		for range state.HostNetworks(host.ID) {
			hostIDs = append(hostIDs, host.ID)
			break
		}
	}
	return hostIDs
}

func isRestoreHeld(state *intent.State) bool {
	restore, exists := state.GetLastRestore()
	return exists && !restore.Confirmed
}
