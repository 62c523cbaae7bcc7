// Package transport carries messages and calls between controller replicas over mutual TLS.
//
// A replica dials two one-way connections to each peer: a priority stream, and a bulk stream so that a
// large log entry cannot delay a heartbeat. A third one, the probe stream, is dialed on demand and carries only padding,
// whose loss delays no message. Each call uses a connection of its own.
//
// Invariants:
//   - A peer's name comes from its certificate, which must have the replica role.
//   - Sending never blocks, and a stream's queue is bounded.
//   - A stream delivers in order. It loses messages only by reconnecting.
package transport

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/wire/pki"
)

// A Kind selects the handler of a message or call. The values are part of the wire format.
type Kind uint8

// The kinds in use. The unexported ones identify streams in a connection's header.
const (
	priorityStream Kind = iota
	bulkStream
	KindRaft
	KindLogState
	KindJoin
	KindSnapshot
	KindResignation
	KindSupersession
	KindEnforcement
	KindDiagnostics
	KindStatus
	KindFeatureLevel
	KindRetransmission
	KindStateSummary
	KindProbe
	KindProbeEcho
	KindPreparation
	KindFloodingTenants
	probeStream
	KindLinkReport
	KindHistory
	KindSurvey
	KindUsage
	KindAuthority
)

// Config configures a Transport.
type Config struct {
	// Listener accepts plain TCP connections. Outgoing connections originate from its IP address.
	Listener net.Listener
	// Network dials the peers. The default is tcp.System.
	Network tcp.Network
	// Address is where other replicas reach Listener.
	Address     string
	Credentials *pki.Credentials
	Logger      *slog.Logger
}

// A Transport connects one replica with its peers. Handlers and callbacks must be registered before
// Run. All other methods are safe for concurrent use.
type Transport struct {
	config              Config
	messageHandlers     map[Kind]func(from string, payload []byte)
	transferHandlers    map[Kind]TransferHandler
	connectCallbacks    []func(name string)
	disconnectCallbacks []func(name string)
	mismatchCallbacks   []func(ctx context.Context, address string)
	workers             sync.WaitGroup
	latencies           latencyTable

	mutex      sync.RWMutex
	runContext context.Context   // nil unless Run is active.
	addresses  map[string]string // By peer name.
	relayNames []string
	senders    map[streamKey]*sender
	receivers  map[streamKey]*receiver
}

type streamKey struct {
	name   string
	stream Kind
}

// New returns a Transport without peers.
func New(config Config) *Transport {
	return &Transport{
		config:           config,
		messageHandlers:  map[Kind]func(string, []byte){},
		transferHandlers: map[Kind]TransferHandler{},
		senders:          map[streamKey]*sender{},
		receivers:        map[streamKey]*receiver{},
		latencies:        latencyTable{latest: map[string]latency{}, measurements: map[string]context.CancelFunc{}},
	}
}

// Name returns this replica's name.
func (t *Transport) Name() string { return t.config.Credentials.Identity().Name }

// Address returns this replica's peer address.
func (t *Transport) Address() string { return t.config.Address }

// HandleMessage registers the handler for messages of kind. It runs on the stream's reading goroutine
// and must not retain payload.
func (t *Transport) HandleMessage(kind Kind, handler func(from string, payload []byte)) {
	t.messageHandlers[kind] = handler
}

// OnConnect registers a callback for each time that the priority stream to a peer is established.
// Messages sent earlier may have been lost.
func (t *Transport) OnConnect(callback func(name string)) {
	t.connectCallbacks = append(t.connectCallbacks, callback)
}

// OnUnexpectedName registers a callback for each dial that reaches another replica than the expected one. The dial
// fails after the callback has returned.
func (t *Transport) OnUnexpectedName(callback func(ctx context.Context, address string)) {
	t.mismatchCallbacks = append(t.mismatchCallbacks, callback)
}

// OnDisconnect registers a callback for each time that the priority stream from a peer ends.
func (t *Transport) OnDisconnect(callback func(name string)) {
	t.disconnectCallbacks = append(t.disconnectCallbacks, callback)
}

// Run serves until ctx ends, then closes the listener and all connections.
func (t *Transport) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer t.workers.Wait()
	defer cancel()
	t.workers.Go(func() {
		<-ctx.Done()
		t.config.Listener.Close()
		t.updateSenders(func() { t.runContext = nil })
	})
	t.updateSenders(func() { t.runContext = ctx })
	return t.acceptConnections(ctx)
}

// SetPeers replaces the peer set with addresses, which is keyed by name and is retained.
func (t *Transport) SetPeers(addresses map[string]string) {
	t.updateSenders(func() { t.addresses = addresses })
}

// updateSenders runs change under the mutex, then makes the senders match the peer set.
func (t *Transport) updateSenders(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
	for key, sender := range t.senders {
		if t.addresses[key.name] != sender.address {
			sender.stop()
			t.latencies.forgetLatency(sender.address)
			delete(t.senders, key)
		}
	}
	for name, address := range t.addresses {
		t.startSender(streamKey{name, priorityStream}, address)
		t.startSender(streamKey{name, bulkStream}, address)
		t.startSender(streamKey{name, probeStream}, address)
	}
}

// Send queues a copy of payload on the priority stream to name. It returns false if it was dropped.
func (t *Transport) Send(name string, kind Kind, payload []byte) bool {
	return t.sendOnStream(streamKey{name, priorityStream}, kind, payload)
}

// SendBulk is like Send for the bulk stream.
func (t *Transport) SendBulk(name string, kind Kind, payload []byte) bool {
	return t.sendOnStream(streamKey{name, bulkStream}, kind, payload)
}

// Broadcast sends payload to every replica of the peer set.
func (t *Transport) Broadcast(kind Kind, payload []byte) { t.BroadcastExcept(kind, payload, nil) }

// BroadcastExcept is Broadcast without the replicas that have excludedNames.
func (t *Transport) BroadcastExcept(kind Kind, payload []byte, excludedNames []string) {
	t.mutex.RLock()
	addresses := t.addresses
	t.mutex.RUnlock()
	for name := range addresses {
		if !slices.Contains(excludedNames, name) {
			t.Send(name, kind, payload)
		}
	}
}

func (t *Transport) getSender(key streamKey) *sender {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.senders[key]
}

func (t *Transport) sendOnStream(key streamKey, kind Kind, payload []byte) bool {
	sender := t.getSender(key)
	return sender != nil && sender.enqueueMessage(kind, payload)
}

// IsResponsive reports whether the replica with name is this one, or has recently sent a priority message.
func (t *Transport) IsResponsive(name string) bool {
	return time.Since(t.GetContactTime(name)) < responsivenessTimeout
}

// GetContactTime returns when the last priority message of the replica with name arrived. That is the current time for
// this replica, and the zero time for one without a stream.
func (t *Transport) GetContactTime(name string) time.Time {
	if name == t.Name() {
		return time.Now()
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	r := t.receivers[streamKey{name, priorityStream}]
	if r == nil {
		return time.Time{}
	}
	return r.startTime.Add(time.Duration(r.lastMessageOffset.Load()))
}

// ListKnownPeers returns the addresses, by name, of the peer set and of every other replica that is
// connected to this one. A replica with an empty or outdated peer set finds its cluster this way.
func (t *Transport) ListKnownPeers() map[string]string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	addresses := map[string]string{}
	maps.Copy(addresses, t.addresses)
	for key, receiver := range t.receivers {
		addresses[key.name] = receiver.address
	}
	return addresses
}
