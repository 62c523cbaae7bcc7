// Package acceptor admits the connections of switches to one replica, so that no number of them starves its log, peers or API.
// It depends on no role in Raft.
//
// A switch describes itself in a protocol.AdmissionRequest, which its TLS ClientHello carries. Before any cryptography, the
// acceptor takes the request's commit proof, and then queues, defers or refuses the connection.
//
// Invariants:
//   - The connections use at most a fixed share of the process's descriptors. No stream is refused or closed while a standby
//     holds one.
//   - Handshakes and resyncs compute on at most half of the processors, in the order of their priorities.
//   - A switch that has a stream costs a replica that is not current no handshake and no resync. Nor does any switch that sends a
//     request cost a replica that is starting, unless all are.
//   - A request is not authenticated. Besides its commit proof, which is, it affects only its own connection's turn.
package acceptor

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	acceptRetryDelay = 50 * time.Millisecond
	// evictionRetryDelay is how long the accept loop pauses while the budget is exceeded. The kernel queues new connections.
	evictionRetryDelay = time.Millisecond
	// A handshake holds one of slotCount slots for at most slotTimeout, so stalled ones still leave 1,000 admissions a second.
	slotCount   = 256
	slotTimeout = 250 * time.Millisecond
	// Switches spread their standbys over standbySpacing times the replica's streams.
	standbySpacing     = time.Millisecond
	limitCheckInterval = 250 * time.Millisecond
	// Refused switches are told to return retrySpacing apart, after between minRetryDelay and protocol.MaxRetryDelay.
	retrySpacing  = 250 * time.Microsecond
	minRetryDelay = 100 * time.Millisecond
	// Each connection above maxUndelayedCount makes a deferred switch that has just started wait nextAttemptSpacing longer before it
	// asks the next replica.
	maxUndelayedCount   = 1500
	nextAttemptSpacing  = 500 * time.Microsecond
	maxNextAttemptDelay = time.Second
	// Until the end of the startup, sampleBurstCount switches without an admission request are admitted at once, and then one per
	// sampleInterval. Every connected switch is at most a few seconds behind, so their Hellos still expose a rollback of all replicas.
	sampleBurstCount = 32
	sampleInterval   = 5 * time.Millisecond
)

// A Replica judges admission requests. sourceIP is that of the connection.
type Replica interface {
	// GetStaleness returns what the replica's messages report as staleness.
	GetStaleness() time.Duration
	// IsClusterLagging returns that field of the replica's messages.
	IsClusterLagging() bool
	// PredictStall reports whether another replica is silent, and after which delay that counts as a stall. The delay can be negative.
	PredictStall() (delay time.Duration, isSuspected bool)
	// ObserveCommitProof passes the proof of an unauthenticated sender to the replica's elections. It returns false if the proof
	// has an effect that only a Hello can cause.
	ObserveCommitProof(proof []byte) (isHandled bool)
	// HasAnswerWithoutQuorum reports whether the replica knows that the switch must stop forwarding by its table.
	HasAnswerWithoutQuorum(request *protocol.AdmissionRequest, sourceIP netip.Addr) bool
	// GetPriority ranks a request for a stream.
	GetPriority(request *protocol.AdmissionRequest, sourceIP netip.Addr) Priority
}

// Process describes the process of a replica. The zero value is this process, after its startup.
type Process struct {
	// GetDescriptorLimit returns the limit of open files, which can change.
	GetDescriptorLimit func() int
	// IsStarting reports whether the replica is loading a state with which it expects to be current. Handshakes would delay that.
	IsStarting func() bool
	// HasRelays reports whether the replica is a voter that hears a relay.
	HasRelays func() bool
	// GetStartupDone returns a channel that is closed when the replica begins its wait for commit proofs, or needs none.
	GetStartupDone func() <-chan struct{}
}

// Config holds the dependencies of an Acceptor.
type Config struct {
	Replica Replica
	// TLS is a result of pki.Credentials.NewServerConfig.
	TLS *tls.Config
	Process
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// An Acceptor admits the connections of one listener.
type Acceptor struct {
	config  Config
	metrics *metrics
	// processors limits computation. Without it, a reconnect storm puts thousands of goroutines ahead of Raft's in the run queue.
	// The replica then loses its quorum, and more switches reconnect.
	processors scheduler
	// slots limits the handshakes in progress, so that priorities also hold while the switches or the network are the bottleneck.
	slots         scheduler
	descriptors   descriptorTable
	currency      currencyMonitor
	sampleLimiter *rate.Limiter

	retryMutex    sync.Mutex
	lastRetryTime time.Time
}

// New returns an acceptor without connections.
func New(config Config) *Acceptor {
	a := &Acceptor{config: config, currency: currencyMonitor{replica: config.Replica, isStarting: config.IsStarting, hasRelays: config.HasRelays}}
	a.sampleLimiter = rate.NewLimiter(rate.Every(sampleInterval), sampleBurstCount)
	if config.GetDescriptorLimit == nil {
		a.config.GetDescriptorLimit = getProcessDescriptorLimit
	}
	a.config.TLS = config.TLS.Clone()
	a.config.TLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*handshakeConnection).admit(hello.SupportedProtos)
	}
	a.processors.freeCount, a.slots.freeCount = (runtime.GOMAXPROCS(0)+1)/2, slotCount
	a.descriptors.setLimit(a.config.GetDescriptorLimit())
	a.metrics = newMetrics(config.Registerer, a)
	return a
}

// Serve calls serve in a goroutine for each connection of listener, and closes the connection afterwards. It returns once ctx has
// ended and those calls have returned.
func (a *Acceptor) Serve(ctx context.Context, listener net.Listener, serve func(*Connection)) {
	var group sync.WaitGroup
	defer group.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	a.currency.pollStartup()
	group.Go(func() { a.runMonitors(ctx) })
	for ctx.Err() == nil {
		c, err := a.acceptConnection(listener)
		if err != nil {
			if ctx.Err() == nil {
				a.config.Logger.Warn("accept switch connection", "error", err)
				time.Sleep(acceptRetryDelay)
			}
			continue
		}
		group.Go(func() {
			defer a.descriptors.remove(c)
			defer c.Close()
			defer c.Permit.Release()
			serve(c)
		})
		for !a.evictExcess() && ctx.Err() == nil {
			time.Sleep(evictionRetryDelay)
		}
	}
}

func (a *Acceptor) acceptConnection(listener net.Listener) (*Connection, error) {
	accepted, err := listener.Accept()
	if err != nil {
		return nil, err
	}
	socket, err := tcp.Wrap(accepted)
	if err != nil {
		return nil, err
	}
	c := &Connection{Conn: socket, Permit: Permit{scheduler: &a.processors}, slot: Permit{scheduler: &a.slots}, acceptor: a, evicted: make(chan struct{})}
	a.descriptors.add(c)
	return c, nil
}

// evictExcess reports whether the connections are within the budget afterwards.
func (a *Acceptor) evictExcess() bool {
	for {
		c, isExceeded := a.descriptors.takeExcess()
		if c == nil {
			return !isExceeded
		}
		a.evictConnection(c)
	}
}

// evictConnection closes a connection that has left the descriptor table.
func (a *Acceptor) evictConnection(c *Connection) {
	a.metrics.evictions.WithLabelValues(classNames[c.descriptor.class]).Inc()
	close(c.evicted)
	c.Close()
}

func (a *Acceptor) runMonitors(ctx context.Context) {
	limitTicks, currencyTicks := time.Tick(limitCheckInterval), time.Tick(currencyCheckInterval)
	for {
		select {
		case <-ctx.Done():
			return
		case <-limitTicks:
			a.descriptors.setLimit(a.config.GetDescriptorLimit())
			a.evictExcess()
		case <-currencyTicks:
			a.currency.pollStartup()
			a.currency.getGate(true)
		}
	}
}

// HasLagged reports whether the replica defers switches that have a stream, or has done so within period.
func (a *Acceptor) HasLagged(period time.Duration) bool {
	m := &a.currency
	m.getGate(true)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.lagTime) < settlingDelay+period
}

// GetStandbyDelay returns about how long a switch should wait before it opens or replaces a standby. Those handshakes are half
// of a reconnect storm's, and none is urgent.
func (a *Acceptor) GetStandbyDelay() time.Duration {
	return standbySpacing * time.Duration(a.CountStreams())
}

// CountStreams includes the connections that await their handshake to become streams.
func (a *Acceptor) CountStreams() int {
	counts, _ := a.descriptors.getUsage()
	return counts[classHandshake] + counts[classStream]
}

// CountPendingHandshakes returns the connections that are to become streams, and have sent no Hello.
func (a *Acceptor) CountPendingHandshakes() int {
	counts, _ := a.descriptors.getUsage()
	return counts[classHandshake]
}

// GetStreamCapacity returns the most streams that the budget of descriptors admits.
func (a *Acceptor) GetStreamCapacity() int {
	a.descriptors.mutex.Lock()
	defer a.descriptors.mutex.Unlock()
	return a.descriptors.getCapacity()
}

// getNextAttemptDelay keeps a cold start from costing each switch an attempt at every replica before they have a leader. The other
// replicas get its commit proof as if it had started that much later.
func (a *Acceptor) getNextAttemptDelay() time.Duration {
	counts, _ := a.descriptors.getUsage()
	waitingCount := counts[classUnidentified] + counts[classDeferred] + counts[classHandshake]
	return min(time.Duration(max(0, waitingCount-maxUndelayedCount))*nextAttemptSpacing, maxNextAttemptDelay)
}

// scheduleRetry returns when a refused switch should dial this replica again. The more are refused, the longer each waits.
func (a *Acceptor) scheduleRetry() time.Duration {
	a.retryMutex.Lock()
	defer a.retryMutex.Unlock()
	now := time.Now()
	delay := max(a.lastRetryTime.Sub(now)+retrySpacing, minRetryDelay)
	if delay > protocol.MaxRetryDelay {
		return protocol.MaxRetryDelay - rand.N(protocol.MaxRetryDelay/4)
	}
	a.lastRetryTime = now.Add(delay)
	return delay
}
