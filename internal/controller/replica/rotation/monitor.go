// Package rotation replaces the cluster's CA in steps that every node acknowledges (docs/development/authority.md).
//
// Invariants:
//   - The log orders the steps, and the files of a node only follow it forward.
//   - A node acknowledges a step once it is in force and stored.
//   - A step is proposed only after every member has acknowledged the previous one.
package rotation

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	installInterval = 250 * time.Millisecond
	// A replica updates hostsPerRound of its hosts in each roundInterval. Each costs it a signature, and the host two syncs.
	hostsPerRound = 250
	roundInterval = time.Second
	hostTimeout   = 5 * time.Second
)

// Config holds the dependencies of a Monitor.
type Config struct {
	// Replica must not be running yet, because NewMonitor registers a handler with its peer transport.
	Replica     *replica.Replica
	Credentials *pki.Credentials
	// Subject is that of the replica's certificate.
	Subject    pki.Subject
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// A Monitor brings one replica and its hosts to the committed step.
type Monitor struct {
	Config
	installMutex  sync.Mutex
	installedStep uint64
	warnings      rate.Sometimes
}

// NewMonitor returns a Monitor that works only while Run runs.
func NewMonitor(config Config) *Monitor {
	m := &Monitor{Config: config, warnings: rate.Sometimes{Interval: 10 * time.Second}}
	config.Replica.Transport().HandleCall(transport.KindAuthority, func(ctx context.Context, _ string, _ []byte) ([]byte, error) {
		step, err := m.installAuthority(ctx)
		return strconv.AppendUint(nil, step, 10), err
	})
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fabric_authority_pending_hosts", Help: "Hosts that have not acknowledged the latest step of the CA's rotation.",
	}, func() float64 { return float64(len(m.listPendingHosts(m.readState()))) })
	return m
}

// Run returns when ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	var loops sync.WaitGroup
	repeat := func(interval time.Duration, task func()) {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
				task()
			}
		}
	}
	loops.Go(func() { repeat(roundInterval, func() { m.updateHosts(ctx) }) })
	repeat(installInterval, func() {
		if _, err := m.installAuthority(ctx); err != nil && ctx.Err() == nil {
			m.warnings.Do(func() { m.Logger.Error("cannot install the latest step of the CA's rotation", "error", err) })
		}
	})
	loops.Wait()
}

func (m *Monitor) readState() (committed intent.AuthorityState) {
	m.Replica.ReadLocal(func(state *intent.State) { committed = state.GetAuthority() })
	return committed
}

// installAuthority returns the step that this replica acknowledges.
func (m *Monitor) installAuthority(ctx context.Context) (step uint64, err error) {
	m.installMutex.Lock()
	defer m.installMutex.Unlock()
	if step, err = m.Credentials.InstallAuthority(ctx, m.Replica.GetAuthority(), m.Subject); step > m.installedStep {
		m.installedStep = step
		m.Logger.Info("a step of the CA's rotation is installed", "step", step)
	}
	return step, err
}

func (m *Monitor) listPendingHosts(committed intent.AuthorityState) (pending []*intent.Host) {
	if len(committed.PendingHostIDs) == 0 {
		return nil
	}
	hosts := m.Replica.CaptureHosts()
	for _, hostID := range committed.PendingHostIDs {
		if host := hosts.GetByID(hostID); host != nil {
			pending = append(pending, host)
		}
	}
	return pending
}

// updateHosts sends the committed step to some of the pending hosts that this replica serves, and commits their acknowledgments.
func (m *Monitor) updateHosts(ctx context.Context) {
	committed := m.readState()
	if len(committed.PendingHostIDs) == 0 {
		return
	}
	// The step's own keys give its CAs, whatever the replica has installed meanwhile.
	authority, err := pki.ParseAuthority(nil, committed.Keys)
	if step, _ := m.installAuthority(ctx); err != nil || step != committed.Number {
		return
	}
	getStream := m.Replica.Tracker().NewStreamLookup(len(committed.PendingHostIDs))
	hostIDs := slices.DeleteFunc(slices.Clone(committed.PendingHostIDs), func(hostID uint64) bool {
		stream, replicaName := getStream(hostID)
		return !stream.IsConnected() || replicaName != enforcement.LocalReplica
	})
	rand.Shuffle(len(hostIDs), func(a, b int) { hostIDs[a], hostIDs[b] = hostIDs[b], hostIDs[a] }) // Failing hosts must not fill every round.
	hostIDs = hostIDs[:min(len(hostIDs), hostsPerRound)]
	request := &protocol.DiagnosticRequest{
		Kind: protocol.DiagnosticKind_DIAGNOSTIC_KIND_AUTHORITY, SubjectId: committed.Number, AuthorityPem: authority.CertificatePEM(),
	}
	var queries sync.WaitGroup
	for index, hostID := range hostIDs {
		queries.Go(func() {
			if !m.updateHost(ctx, hostID, request) {
				hostIDs[index] = 0
			}
		})
		time.Sleep(roundInterval / hostsPerRound / 2)
	}
	queries.Wait()
	if hostIDs = slices.DeleteFunc(hostIDs, func(hostID uint64) bool { return hostID == 0 }); len(hostIDs) > 0 {
		acknowledgment := &intent.AuthorityAcknowledgment{Number: committed.Number, HostIDs: hostIDs}
		m.Replica.TryCommit(ctx, intent.Command{Observation: &intent.Observation{Authority: acknowledgment}})
	}
}

func (m *Monitor) updateHost(ctx context.Context, hostID uint64, request *protocol.DiagnosticRequest) (isAcknowledged bool) {
	ctx, cancel := context.WithTimeout(ctx, hostTimeout)
	defer cancel()
	response, err := m.Replica.QueryThroughReplica(ctx, enforcement.LocalReplica, hostID, request)
	if err == nil && response.Error != "" {
		m.warnings.Do(func() {
			m.Logger.Warn("a host cannot install the latest step of the CA's rotation", "host_id", hostID, "error", response.Error[:min(len(response.Error), 256)])
		})
	}
	return err == nil && response.Error == ""
}
