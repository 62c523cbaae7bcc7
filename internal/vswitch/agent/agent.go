// Package agent keeps a switch's flow table equal to the controller's target.
//
// The agent normally has one stream, whose goroutine reads a delta, builds the
// table, persists it, publishes it and acknowledges it. When that stream's
// replica becomes silent or stale, the agent opens streams to other replicas
// without closing it, which only a current replica admits. The first stream to deliver a fresh message remains.
// An idle standby connection to a second replica saves that failover its handshake.
//
// Invariants:
//   - The published version never decreases, and no failure withdraws a table. Only a replica's
//     proof that the stored table was rolled back does.
//   - A version is acknowledged without an error only after it is durable and no
//     packet is forwarded by an earlier one.
//   - A stream applies deltas only while the table is the one that its replica knows.
//   - There is at most one answering stream per replica, however many addresses it has.
package agent

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/wire/appliedreport"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// auditInterval is the mean time between anti-entropy checks.
	auditInterval = time.Minute
	// auditPause frees the processor for deltas between the steps of an audit.
	auditPause = time.Millisecond
	// storeRetryInterval separates the attempts to write a failed store, which must not depend on deltas.
	storeRetryInterval = time.Second
)

// A Store persists tables with the contract of tablestore.Store.
type Store interface {
	Load() (tablestore.State, error)
	// Save does not retain delta.
	Save(state tablestore.State, delta *flowtable.Delta) error
	// NeedsDeltas reports whether the next Save would be slower without a delta.
	NeedsDeltas() bool
	Rewrite(state tablestore.State) error
	Discard() error
}

// A Forwarder forwards packets by the published table.
type Forwarder interface {
	// Publish returns once no packet is forwarded by an earlier table.
	Publish(table *flowtable.Table, report appliedreport.Report)
	// Withdraw is Publish for a table of version 0, which forwards nothing.
	Withdraw(empty *flowtable.Table)
	ListConnections() client.HostConnections
	GetCounters() client.HostCounters
}

// A Timer is a resettable one-shot timer, such as rawio.Timer.
type Timer interface {
	Reset(delay time.Duration)
	// Wait returns true when the timer expires, or false once it is closed.
	Wait() bool
	Close()
}

// A Connection leads to a replica.
type Connection interface {
	net.Conn
	// CompleteHandshake is that of protocol.Client. It precedes all reads and writes.
	CompleteHandshake(request *protocol.AdmissionRequest, handleStatus func(*protocol.AdmissionStatus) error) error
	// GetReplicaID returns a nonempty value that is equal for all addresses of one replica. It follows the handshake.
	GetReplicaID() string
	// GetProgressTimes returns when bytes last arrived and were last acknowledged, below TLS. Calls must not overlap.
	GetProgressTimes() (receiveTime, acknowledgmentTime time.Time)
}

// Config holds an agent's dependencies.
type Config struct {
	// ReplicaAddresses are the stream addresses to use until a replica lists the members.
	ReplicaAddresses []string
	// FormerReplicaAddresses are those of ReplicaAddresses that the last list of members lacked.
	FormerReplicaAddresses []string
	// FallbackAddresses are that field of the last saved protocol.ReplicaList.
	FallbackAddresses []string
	// UseStaticReplicas dials no address that only a member list or a redirect names.
	UseStaticReplicas bool
	// SaveReplicaAddresses receives each list of members.
	SaveReplicaAddresses func(addresses, fallbackAddresses []string)
	// OnResync, if set, precedes the publication of each resync. address is that of its replica.
	OnResync func(address string)
	// Dial connects to a replica. It leaves the TLS handshake to the caller.
	// The connection fails within seconds if the replica's machine becomes unreachable.
	Dial func(ctx context.Context, address string) (Connection, error)
	// Timer schedules connection attempts. Run closes it.
	Timer           Timer
	TunnelPort      uint16
	SoftwareVersion string
	// HasPrivilegedTunnelPort is reported in each Hello.
	HasPrivilegedTunnelPort bool
	// GetInstallationID, if set, returns that field of each Hello.
	GetInstallationID func() uint64
	// IsCopy, if set, returns that field of each Hello.
	IsCopy func(context.Context) bool
	// HasTAPDevices, if set, returns that field of the response to a table request.
	HasTAPDevices func() bool
	// GetTunnelMTU, if set, returns the largest guest MTU, which each acknowledgment reports.
	GetTunnelMTU func() int
	// Prober and Accountant are optional.
	Prober     protocol.Prober
	Accountant protocol.Accountant
	// FollowAuthority, if set, answers a request of the kind AUTHORITY. It may call sign.
	FollowAuthority func(step uint64, authorityPEM []byte, sign pki.SignFunc) error
	// HandleGrant receives the answers to RequestGrant.
	HandleGrant func(portID uint64, grant pki.Grant)
	// ConfirmGrantee receives the answers to CheckGrantee.
	ConfirmGrantee func(portID uint64, tunnelAddress netip.AddrPort)

	Store  Store
	Stored tablestore.State
	// LoadErr came with Stored. If it has tablestore.ErrNotRemoved, the agent retries the store as after a failed write.
	LoadErr error
	// StoredTableTimeout is how long the agent waits for a resync before it publishes Stored.
	StoredTableTimeout time.Duration
	Forwarder          Forwarder
	Logger             *slog.Logger
}

// An Agent is the control plane of one switch.
type Agent struct {
	config     Config
	counters   [counterCount]atomic.Uint64
	goroutines sync.WaitGroup
	processID  uint64
	status     statusRecord
	// processResponseCount lets replicas detect a clone of this process's memory, which has the same processID.
	processResponseCount atomic.Uint64
	// storeRetry runs while storeErr is set.
	storeRetry    *time.Timer
	grantRequests grantQueue

	mutex sync.Mutex // Guards the fields below, and is held while a delta is applied.
	state tablestore.State
	// needsLoad is set while the store is unreadable and has not been written.
	needsLoad bool
	// isPublished is false until the first resync or the stored table timeout.
	isPublished bool
	// isConfirmed is set once a replica with a quorum has sent a delta.
	isConfirmed bool
	// isRebuilt is set from a digest mismatch until the resync that repairs it.
	isRebuilt bool
	// writeDuration is that of the latest write of a delta that was not a liveness probe.
	writeDuration time.Duration
	// peerReportTime is when the unreachable peers were last listed. hasReportedPeers is set if there were any.
	peerReportTime   time.Time
	hasReportedPeers bool
	storeErr         error
	replicas         replicaSet
	// refusalTime is when a replica last refused a Hello. helloRenewal, if set, is then repeated in each Hello.
	refusalTime  time.Time
	helloRenewal *renewal
}

// New returns an agent that has not started.
func New(config Config) *Agent {
	a := &Agent{config: config, state: config.Stored, replicas: replicaSet{timer: config.Timer, isStatic: config.UseStaticReplicas}}
	a.processID = 1 + rand.Uint64N(math.MaxUint64)
	a.grantRequests.signal = make(chan struct{}, 1)
	a.storeRetry = time.NewTimer(storeRetryInterval)
	if errors.Is(config.LoadErr, tablestore.ErrNotRemoved) {
		a.storeErr = config.LoadErr
	} else if a.needsLoad = errors.Is(config.LoadErr, tablestore.ErrUnreadable); !a.needsLoad {
		a.storeRetry.Stop()
	}
	a.replicas.standbyState = newStandbyState()
	a.replicas.setMembers(config.ReplicaAddresses)
	for _, address := range config.FormerReplicaAddresses {
		a.replicas.addReplica(address).isMember = false
	}
	a.replicas.setFallbacks(config.FallbackAddresses)
	a.replicas.startTime = time.Now()
	return a
}

// Run keeps the table synchronized until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	a.replicas.scheduleAttempt(0)
	a.goroutines.Go(func() {
		for a.config.Timer.Wait() {
			a.reportPendingWrite()
			a.openNextStream(ctx)
		}
	})
	a.goroutines.Go(func() { a.sendGrantRequests(ctx) })
	storedTableTimeout := time.After(a.config.StoredTableTimeout)
	auditTicks := time.Tick(auditInterval/2 + rand.N(auditInterval))
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-storedTableTimeout:
			storedTableTimeout = nil
			a.publishStoredTable()
		case <-a.storeRetry.C:
			if a.retryLoad() && storedTableTimeout == nil {
				a.publishStoredTable()
			}
			a.retryStore()
		case <-a.replicas.standbyTimer.C:
			a.openStandby(ctx)
		case <-auditTicks:
			a.auditTable()
		}
	}
	a.config.Timer.Close()
	a.goroutines.Wait()
	a.retryStore()
}

// AddReplicas extends Config.ReplicaAddresses.
func (a *Agent) AddReplicas(addresses []string) {
	a.mutex.Lock()
	defer a.unlock()
	for _, address := range addresses {
		a.replicas.addReplica(address)
	}
	a.replicas.scheduleAttempt(0)
}

func (a *Agent) openNextStream(ctx context.Context) {
	a.mutex.Lock()
	defer a.unlock()
	// On a standby, a write error reaches the stream's reader too.
	switch opened := a.replicas.openStream(ctx); {
	case opened == nil:
	case opened == a.replicas.standby:
		request := &protocol.SwitchMessage{AdmissionRequest: a.buildRequest(opened, false)}
		a.goroutines.Go(func() { _ = opened.sendMessage(request) })
	case opened.isStandbyReady:
		a.counters[counterConnectionAttempts].Add(1)
		a.goroutines.Go(func() { _ = a.sendHello(opened) })
	default:
		a.counters[counterConnectionAttempts].Add(1)
		a.goroutines.Go(func() { a.runStream(opened, a.beginStream) })
	}
}

func (a *Agent) getTable() *flowtable.Table {
	a.mutex.Lock()
	defer a.unlock()
	return a.state.Table
}
