// Package quarantine commits what the switches' acknowledgments prove: that every gateway has applied the release of a public
// address, and that a host has a switch of this release. Both end a refusal of the state machine, which reads no acknowledgment.
package quarantine

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/controller/replica/status"
)

// checkInterval also bounds the rate of the commits.
const checkInterval = 200 * time.Millisecond

// A Monitor is safe for concurrent use.
type Monitor struct {
	replica *replica.Replica
	status  *status.Reader
}

// NewMonitor also registers the metrics of public addresses with registerer, unless that is nil.
func NewMonitor(source *replica.Replica, reader *status.Reader, registerer prometheus.Registerer) *Monitor {
	if registerer != nil {
		registerer.MustRegister(collector{source})
	}
	return &Monitor{source, reader}
}

// Run commits, while the replica leads, until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var previous span.Scope
	for ticks := time.Tick(checkInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if m.replica.Consensus().GetStatus().Leader == m.replica.Transport().Name() {
			// Under a stream of releases, the latest may never be enforced at the time of a check.
			previous = m.endQuarantines(ctx, previous)
			m.VerifyHosts(ctx)
		}
	}
}

// PrepareTransaction ends the quarantines that would refuse operations only because Run has not checked yet.
func (m *Monitor) PrepareTransaction(ctx context.Context, operations []client.Operation) {
	isBlocked := false
	if slices.ContainsFunc(operations, intent.DependsOnQuarantine) {
		m.replica.ReadLocal(func(state *intent.State) { isBlocked = state.MayBeBlockedByQuarantine(operations) })
	}
	if isBlocked {
		m.endQuarantines(ctx, span.Scope{})
	}
}

// endQuarantines commits the latest scope if it is enforced, or else earlier if that is. It returns the next call's earlier scope.
func (m *Monitor) endQuarantines(ctx context.Context, earlier span.Scope) span.Scope {
	var latest span.Scope
	var endedVersion uint64
	m.replica.ReadLocal(func(state *intent.State) { latest, endedVersion = state.GetQuarantineScope() })
	for _, scope := range []span.Scope{latest, earlier} {
		if latest.Version != 0 && scope.Version > endedVersion && m.status.IsEnforced(scope) {
			m.replica.TryCommit(ctx, intent.Command{Observation: &intent.Observation{GatewayVersion: scope.Version}})
			return latest
		}
	}
	if earlier.Version > endedVersion {
		return earlier
	}
	return latest
}

// VerifyHosts commits which of the hosts that the raise of the feature level could not check have a current switch, or are gone.
func (m *Monitor) VerifyHosts(ctx context.Context) {
	var hostIDs []uint64
	m.replica.ReadLocal(func(state *intent.State) { hostIDs = state.ListUnverifiedHostIDs() })
	if len(hostIDs) == 0 {
		return
	}
	hosts, getStream := m.replica.CaptureHosts(), m.replica.Tracker().NewStreamLookup(len(hostIDs))
	hostIDs = slices.DeleteFunc(slices.Clone(hostIDs), func(hostID uint64) bool {
		stream, _ := getStream(hostID)
		return hosts.GetByID(hostID) != nil && (!stream.IsConnected() || stream.FeatureLevel < intent.Level4)
	})
	if len(hostIDs) > 0 {
		m.replica.TryCommit(ctx, intent.Command{Observation: &intent.Observation{UpgradedHostIDs: hostIDs}})
	}
}
