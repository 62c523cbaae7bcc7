package agent

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/wire/appliedreport"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/flowtable/flowtabletest"
	"norvale.example/fabric/internal/wire/framing"
	"norvale.example/fabric/internal/wire/protocol"
)

type replicaMode int

const (
	modeHealthy     replicaMode = iota
	modeStopped                 // Refuses and resets connections.
	modePaused                  // Accepts connections and sends nothing.
	modePartitioned             // Loses all packets.
	modeStale                   // Has no quorum, and sends only heartbeats.
	modeRefusing                // Answers a Hello with a Disconnect.
	modeFull                    // Refuses each admission request.
	modeStarting                // Defers every admission request.
	modeBusy                    // Is current, and queues each handshake.
	modeCrowded                 // Is modeStarting with thousands of other switches.
	modeLoading                 // Has a leader, lags like all others, and queues each handshake.
)

const (
	heartbeatInterval  = 500 * time.Millisecond
	replicaTick        = 10 * time.Millisecond
	storedTableTimeout = time.Second
	refusalRetryDelay  = 1500 * time.Millisecond
)

// A harness runs an agent on a virtual clock, and is its replicas, store and forwarder.
type harness struct {
	agent *Agent

	// The test's goroutine holds the mutex except during advanceClock.
	mutex            sync.Mutex
	source           *flowtabletest.Source
	modes            map[string]replicaMode
	streams          []*fakeStream
	standbys         []*fakeStream
	dialCount        int
	hellos           []*protocol.Hello
	received         []*protocol.SwitchMessage
	reports          []appliedreport.Report
	steps            []string
	storeErr         error
	isClusterLagging bool
	// hasAdmission is false for replicas of 0.3.0, which ignore admission requests.
	hasAdmission                          bool
	requests                              map[string][]*protocol.AdmissionRequest // By address.
	handshakeCount, pendingHandshakeCount int
	// byteDelay, the time to transmit one byte to the agent, and duringSave are set before the agent starts.
	byteDelay  time.Duration
	duringSave func()
	// uploadDelay is added to each write of the agent, and dialDelay to each connection attempt.
	uploadDelay, dialDelay time.Duration
	// helloDelay is how long a replica takes to answer a Hello.
	helloDelay time.Duration
	// aliases maps the address of a proxy, or a DNS name, to that of a replica.
	aliases map[string]string
}

// A fakeStream is the replica's end of a stream.
type fakeStream struct {
	address       string
	version       uint64
	isSynced      bool
	isStandby     bool
	isLost        bool // A partition has dropped packets, and TCP has backed off.
	heartbeatTime time.Time
	answerTime    time.Time // Of the Hello.
	injected      []*protocol.ReplicaMessage
	isDeferred    bool // The standby awaits its admission.
}

type slowConnection struct {
	net.Conn
	byteDelay time.Duration
}

func (c slowConnection) Write(data []byte) (int, error) {
	for index := range data {
		time.Sleep(c.byteDelay)
		if _, err := c.Conn.Write(data[index : index+1]); err != nil {
			return index, err
		}
	}
	return len(data), nil
}

// A fakeConnection is the agent's end. Like TLS, it returns no byte of a record before the last one has arrived.
type fakeConnection struct {
	net.Conn
	ctx         context.Context
	harness     *harness
	replicaID   string
	record      bytes.Buffer
	receiveTime atomic.Int64
}

func (c *fakeConnection) CompleteHandshake(request *protocol.AdmissionRequest, handleStatus func(*protocol.AdmissionStatus) error) error {
	h, recordRequest := c.harness, sync.OnceFunc(func() { c.harness.requests[c.replicaID] = append(c.harness.requests[c.replicaID], request) })
	if !request.IsStandby {
		h.runLocked(func() { h.pendingHandshakeCount++ })
		defer h.runLocked(func() { h.pendingHandshakeCount-- })
	}
	startTime, previousMode := time.Now(), modeHealthy
	for statusTime := startTime; c.ctx.Err() == nil; waitForTick(c.ctx) {
		var mode replicaMode
		h.runLocked(func() {
			if mode = h.modes[c.replicaID]; !h.hasAdmission {
				mode = modeHealthy
			} else if mode != modePaused {
				recordRequest()
			}
		})
		if mode == modeLoading && previousMode != mode {
			statusTime, previousMode = time.Now(), mode
		}
		switch {
		case mode == modeStopped:
			return syscall.ECONNRESET
		case mode == modeFull:
			return &protocol.RefusalError{Reason: "descriptors", RetryDelay: refusalRetryDelay}
		case mode != modePaused && mode < modeStarting && (mode != modeStale || !request.HasStream):
			if statusTime.After(startTime) && handleStatus(&protocol.AdmissionStatus{IsAdmitted: true}) != nil {
				return c.ctx.Err()
			}
			h.runLocked(func() { h.handshakeCount++ })
			return nil
		case time.Now().Before(statusTime) || mode == modePaused:
		case mode == modeBusy:
			statusTime = time.Now().Add(time.Hour)
			_ = handleStatus(new(protocol.AdmissionStatus))
		case mode == modeLoading:
			statusTime = time.Now().Add(time.Second)
			_ = handleStatus(&protocol.AdmissionStatus{StalenessMilliseconds: 60_000, IsClusterLagging: !request.HasStream})
		default:
			status := &protocol.AdmissionStatus{StalenessMilliseconds: 60_000, IsDeferred: true, ReplicaId: []byte(c.replicaID)}
			if mode == modeCrowded {
				status.RetryMilliseconds = 1000
			}
			statusTime, previousMode = time.Now().Add(time.Hour), mode
			_ = handleStatus(status)
		}
	}
	return c.ctx.Err()
}

func waitForTick(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(replicaTick):
	}
}

func (c *fakeConnection) GetReplicaID() string { return c.replicaID }

func (c *fakeConnection) GetProgressTimes() (receiveTime, acknowledgmentTime time.Time) {
	return time.Unix(0, c.receiveTime.Load()), time.Time{}
}

func (c *fakeConnection) Read(buffer []byte) (int, error) {
	if c.record.Len() > 0 {
		return c.record.Read(buffer)
	}
	for c.record.Len() < framing.HeaderSize || c.record.Len() < framing.HeaderSize+int(binary.BigEndian.Uint32(c.record.Bytes())) {
		count, err := c.Conn.Read(buffer)
		if err != nil {
			return 0, err
		}
		c.record.Write(buffer[:count])
		c.receiveTime.Store(time.Now().UnixNano())
	}
	return c.record.Read(buffer)
}

func (c *fakeConnection) Write(data []byte) (int, error) {
	var delay time.Duration
	c.harness.runLocked(func() { delay = c.harness.uploadDelay })
	time.Sleep(delay)
	return c.Conn.Write(data)
}

type virtualTimer struct {
	timer  *time.Timer
	closed chan struct{}
}

func (t virtualTimer) Reset(delay time.Duration) { t.timer.Reset(delay) }
func (t virtualTimer) Close()                    { close(t.closed) }

func (t virtualTimer) Wait() bool {
	select {
	case <-t.timer.C:
		return true
	case <-t.closed:
		return false
	}
}

// runWithHarness runs test with replicas that have admission, and with replicas of 0.3.0.
func runWithHarness(t *testing.T, test func(*testing.T, *harness)) {
	runWithReplicas(t, true, test)
	runWithReplicas(t, false, test)
}

func runWithReplicas(t *testing.T, hasAdmission bool, test func(*testing.T, *harness)) {
	defer func() {
		if t.Failed() {
			t.Logf("hasAdmission=%t", hasAdmission)
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		h := &harness{hasAdmission: hasAdmission, source: flowtabletest.NewSource(), modes: map[string]replicaMode{}, requests: map[string][]*protocol.AdmissionRequest{}}
		h.source.AddPorts(1)
		h.agent = New(Config{
			ReplicaAddresses: []string{"a", "b", "c"}, SaveReplicaAddresses: func(_, _ []string) {}, Dial: h.dialReplica,
			Store: h, Stored: tablestore.State{Table: flowtable.NewTable(1)}, StoredTableTimeout: storedTableTimeout,
			Forwarder: h, Timer: virtualTimer{time.NewTimer(time.Hour), make(chan struct{})}, Logger: slog.New(slog.DiscardHandler),
		})
		h.mutex.Lock()
		defer h.mutex.Unlock()
		test(t, h)
	})
}

func (h *harness) startAgent(t *testing.T) {
	go h.agent.Run(t.Context())
	h.advanceClock(5 * replicaTick)
}

func (h *harness) advanceClock(duration time.Duration) {
	h.mutex.Unlock()
	time.Sleep(duration)
	synctest.Wait()
	h.mutex.Lock()
}

func (h *harness) setAllModes(mode replicaMode) {
	h.modes = map[string]replicaMode{"a": mode, "b": mode, "c": mode}
}

func (h *harness) injectMessage(message *protocol.ReplicaMessage) {
	h.received = nil
	h.streams[0].injected = append(h.streams[0].injected, message)
	h.advanceClock(5 * replicaTick)
}

func (h *harness) getLastReport() appliedreport.Report { return h.reports[len(h.reports)-1] }

func (h *harness) runLocked(function func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	function()
}

func (h *harness) Save(tablestore.State, *flowtable.Delta) (err error) {
	h.runLocked(func() { h.steps, err = append(h.steps, "save"), h.storeErr })
	if h.duringSave != nil {
		h.duringSave()
	}
	return err
}

func (h *harness) Load() (state tablestore.State, err error) {
	h.runLocked(func() { state.Table, err = flowtable.BuildTable(1, 1, h.source.Entries), h.storeErr })
	return state, err
}

func (h *harness) Rewrite(state tablestore.State) error { return h.Save(state, nil) }

func (*harness) NeedsDeltas() bool { return true }

func (h *harness) Discard() error {
	h.runLocked(func() { h.steps = append(h.steps, "discard") })
	return nil
}

func (h *harness) Withdraw(*flowtable.Table) {
	h.runLocked(func() { h.steps = append(h.steps, "withdraw") })
}

func (h *harness) Publish(_ *flowtable.Table, report appliedreport.Report) {
	h.runLocked(func() { h.steps, h.reports = append(h.steps, "publish"), append(h.reports, report) })
}

func (h *harness) ListConnections() client.HostConnections {
	return client.HostConnections{ConnectionCount: 3}
}

func (h *harness) GetCounters() client.HostCounters {
	return client.HostCounters{Counters: map[string]uint64{"received_packets": 5}}
}

func (h *harness) dialReplica(ctx context.Context, address string) (Connection, error) {
	var mode replicaMode
	var delay time.Duration
	h.runLocked(func() {
		address = cmp.Or(h.aliases[address], address)
		mode, delay, h.dialCount = h.modes[address], h.dialDelay, h.dialCount+1
	})
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(delay):
	}
	switch mode {
	case modeStopped:
		return nil, syscall.ECONNREFUSED
	case modePartitioned:
		<-ctx.Done()
		return nil, ctx.Err()
	default:
		local, remote := net.Pipe()
		if h.byteDelay > 0 {
			remote = slowConnection{remote, h.byteDelay}
		}
		go h.serveStream(ctx, remote, &fakeStream{address: address})
		return &fakeConnection{Conn: local, ctx: ctx, harness: h, replicaID: address}, nil
	}
}

func (h *harness) serveStream(ctx context.Context, connection net.Conn, s *fakeStream) {
	isSame := func(other *fakeStream) bool { return other == s }
	defer h.runLocked(func() {
		h.streams, h.standbys = slices.DeleteFunc(h.streams, isSame), slices.DeleteFunc(h.standbys, isSame)
	})
	startSender := sync.OnceFunc(func() { go h.sendMessages(ctx, connection, s) })
	reader := framing.NewReader(connection, protocol.MaxMessageSize)
	for {
		message := new(protocol.SwitchMessage)
		if frame, err := reader.ReadFrame(); err != nil || message.UnmarshalVT(frame) != nil {
			return
		}
		h.runLocked(func() {
			h.received = append(h.received, message)
			switch {
			case message.Hello != nil:
				s.version, h.hellos, h.streams = message.Hello.Version, append(h.hellos, message.Hello), append(h.streams, s)
				s.answerTime = time.Now().Add(h.helloDelay)
				s.isStandby, h.standbys = false, slices.DeleteFunc(h.standbys, isSame)
				startSender()
			case message.Standby != nil:
				s.isStandby, h.standbys = true, append(h.standbys, s)
				s.injected = append(s.injected, &protocol.ReplicaMessage{StandbyStatus: new(protocol.StandbyStatus)})
				startSender()
			case message.AdmissionRequest != nil:
				s.isDeferred, h.requests[s.address] = true, append(h.requests[s.address], message.AdmissionRequest)
				s.injected = append(s.injected, &protocol.ReplicaMessage{StandbyStatus: new(protocol.StandbyStatus)})
			case message.SizeVT() == 0:
				s.heartbeatTime = time.Time{}
			case message.Acknowledgment != nil:
				h.steps = append(h.steps, "acknowledge")
			}
		})
	}
}

func (h *harness) sendMessages(ctx context.Context, connection net.Conn, s *fakeStream) {
	defer connection.Close()
	for {
		if waitForTick(ctx); ctx.Err() != nil {
			return
		}
		var mode replicaMode
		var message *protocol.ReplicaMessage
		h.runLocked(func() { mode, message = h.modes[s.address], h.buildMessage(s) })
		if mode == modeStopped || message != nil && framing.WriteMessage(connection, message) != nil {
			return
		}
	}
}

func (h *harness) buildMessage(s *fakeStream) *protocol.ReplicaMessage {
	mode, message := h.modes[s.address], new(protocol.ReplicaMessage)
	s.isLost = s.isLost || mode == modePartitioned
	switch {
	case s.isLost || mode == modePaused || time.Now().Before(s.answerTime):
		return nil
	case len(s.injected) > 0:
		message, s.injected = s.injected[0], s.injected[1:]
	case s.isStandby && s.isDeferred && mode == modeHealthy:
		s.isDeferred, message.StandbyStatus = false, &protocol.StandbyStatus{IsAdmitted: true}
	case s.isStandby:
		return nil
	case mode == modeRefusing:
		message.Disconnect = &protocol.Disconnect{Reason: "refused"}
	case (mode == modeHealthy || mode == modeFull || mode == modeBusy) && (!s.isSynced || s.version < h.source.Version):
		entries := h.source.Entries
		message.Delta = &protocol.Delta{
			BaseVersion: s.version, Version: h.source.Version, DigestHigh: entries.Digest().High, DigestLow: entries.Digest().Low,
			Updates:     slices.Concat(entries.EncodeRemoval().Encoded, entries.EncodeAddition().Encoded),
			CommitProof: []byte{byte(h.source.Version)},
		}
		s.version, s.isSynced = h.source.Version, true
	case time.Now().Before(s.heartbeatTime):
		return nil
	}
	if message.StandbyStatus != nil {
		message.StandbyStatus.AcceptsAdmissionRequest = h.hasAdmission
	}
	if mode == modeStale {
		message.StalenessMilliseconds, message.IsClusterLagging = 60_000, h.isClusterLagging
	}
	s.heartbeatTime = time.Now().Add(heartbeatInterval)
	return message
}
