package acceptor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/wire/framing"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// maxQueueDelay is how long a handshake waits for a slot.
	maxQueueDelay = 5 * time.Second
	// A queued switch gets a status after statusDelay, so that it does not take the replica for paused.
	statusDelay = 100 * time.Millisecond
	// While all replicas lag, a status every statusInterval keeps it from joining another queue.
	statusInterval = 1500 * time.Millisecond
	// A deferred request is judged again after firstReviewDelay, and then after twice the previous delay.
	firstReviewDelay = 500 * time.Millisecond
	// minStalenessGain is by how much a replica that lags must be ahead of a switch's own replica to take that switch.
	// On links whose round trip exceeds maxCurrentStaleness, no replica is ever current.
	minStalenessGain = 5 * time.Second
)

// The reasons of refusals.
const (
	reasonOverloaded  = "overloaded"
	reasonDescriptors = "descriptors"
	reasonStandby     = "standby_budget"
	reasonNotCurrent  = "not_current"
	reasonNoStall     = protocol.RefusalNoStall
)

var errAbandoned = errors.New("the switch has closed the connection")

// A Connection is the socket of one switch. Only the goroutine that serves it may call the methods that this type adds to tcp.Conn.
type Connection struct {
	tcp.Conn
	// Permit is the right to compute. Its holder must release it before it waits for the network or a quorum.
	Permit Permit

	acceptor           *Acceptor
	slot               Permit
	descriptor         descriptor
	hasRequestedStream bool
	evicted            chan struct{} // Closed when the acceptor closes the socket.
}

// GetSourceIP returns the address of the switch's end.
func (c *Connection) GetSourceIP() netip.Addr {
	return c.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
}

// AcceptTLS admits the connection and completes the server's handshake over transport, which wraps c and whose Write must not block.
func (c *Connection) AcceptTLS(ctx context.Context, transport net.Conn) (*tls.Conn, error) {
	handshake := &handshakeConnection{Conn: transport, connection: c, ctx: ctx}
	server := tls.Server(handshake, c.acceptor.config.TLS)
	err := server.Handshake()
	handshake.isComputing = false
	c.Permit.Release()
	c.slot.Release()
	if err == nil {
		c.acceptor.metrics.handshakes.Inc()
	}
	return server, err
}

// BecomeStandby follows a Standby message. It fails if the budget of descriptors has no room for a standby. A switch that has
// requested a stream is being redirected, and sends its Hello next.
func (c *Connection) BecomeStandby() error {
	if c.hasRequestedStream {
		return nil
	}
	return c.setClass(classStandby)
}

// BecomeStream follows a Hello. It fails if the budget of descriptors has no room for a stream.
func (c *Connection) BecomeStream() error {
	c.hasRequestedStream = false // A further Standby message demotes the stream.
	return c.setClass(classStream)
}

func (c *Connection) setClass(target class) error {
	hasRoom, evicted := c.acceptor.descriptors.setClass(c, target)
	if evicted != nil {
		c.acceptor.evictConnection(evicted)
	}
	switch {
	case hasRoom:
		return nil
	case target == classDeferred:
		return c.acceptor.newRefusal(reasonNotCurrent)
	case target == classStandby:
		return c.acceptor.newRefusal(reasonStandby)
	default:
		return c.acceptor.newRefusal(reasonDescriptors)
	}
}

type refusalError struct{ reason string }

func (e refusalError) Error() string { return fmt.Sprintf("connection refused: reason=%s", e.reason) }

func (a *Acceptor) newRefusal(reason string) error {
	a.metrics.refusals.WithLabelValues(reason).Inc()
	return refusalError{reason}
}

// isAbandoned reports whether the switch has closed its end, for example because another replica has answered first.
func (c *Connection) isAbandoned() bool {
	info, err := c.GetInfo()
	return err != nil || info.State != unix.BPF_TCP_ESTABLISHED
}

// reviewRequest delivers the commit proof of request. Unless the switch is better off with this replica than with its own, it
// returns a channel that is closed once it would be.
func (c *Connection) reviewRequest(request *protocol.AdmissionRequest) (current <-chan struct{}) {
	replica := c.acceptor.config.Replica
	if isHandled := replica.ObserveCommitProof(request.CommitProof); !isHandled || request.IsStandby {
		return nil
	}
	if current = c.acceptor.currency.getGate(request.HasStream); current == nil || replica.HasAnswerWithoutQuorum(request, c.GetSourceIP()) {
		return nil
	}
	return current
}

// WaitUntilPreferable returns nil once this replica would serve the sender of request better than that switch's own replica, if any.
// It calls beginWait before it waits.
func (c *Connection) WaitUntilPreferable(ctx context.Context, request *protocol.AdmissionRequest, beginWait func() error) error {
	current := c.reviewRequest(request)
	if current == nil || c.acceptor.config.Replica.GetStaleness()+minStalenessGain < request.GetStaleness() {
		return nil
	}
	if err := beginWait(); err != nil {
		return err
	}
	for delay := firstReviewDelay; current != nil; delay = min(2*delay, protocol.DeferralTimeout) {
		select {
		case <-current:
			return nil
		case <-time.After(delay): // The replica may have been loading its state.
		case <-c.evicted:
			return errEvicted
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if c.isAbandoned() {
			return errAbandoned
		}
		current = c.reviewRequest(request)
	}
	return nil
}

// A handshakeConnection holds the permit from the admission and from the end of each later Read to the start of the next, so a
// slow or silent client holds none.
type handshakeConnection struct {
	net.Conn
	connection *Connection
	ctx        context.Context
	// isComputing is set from the admission to the end of the handshake.
	isComputing   bool
	hasSentStatus bool
	// request is nil if the switch has sent none. Such a switch cannot read a status.
	request *protocol.AdmissionRequest
}

func (h *handshakeConnection) Read(buffer []byte) (int, error) {
	if !h.isComputing {
		return h.Conn.Read(buffer)
	}
	h.connection.Permit.Release()
	count, err := h.Conn.Read(buffer)
	if err == nil {
		err = h.connection.Permit.Acquire(h.ctx, PriorityStarted)
	}
	return count, err
}

// admit follows the ClientHello, which has the given ALPN protocols. It returns nil once the handshake may compute.
func (h *handshakeConnection) admit(protocols []string) error {
	h.request = protocol.FindAdmissionRequest(protocols)
	h.connection.hasRequestedStream = h.request != nil && !h.request.IsStandby
	err := h.waitForTurn()
	if refusal, isRefused := errors.AsType[refusalError](err); isRefused {
		delay := h.connection.acceptor.scheduleRetry()
		h.sendStatus(&protocol.AdmissionStatus{Refusal: refusal.reason, RetryMilliseconds: uint32(delay.Milliseconds())})
	}
	if err != nil {
		return err
	}
	if h.hasSentStatus {
		h.sendStatus(&protocol.AdmissionStatus{IsAdmitted: true})
	}
	h.isComputing = true
	time.AfterFunc(slotTimeout, h.connection.slot.Release)
	return h.connection.Permit.Acquire(h.ctx, PriorityStarted)
}

func (h *handshakeConnection) waitForTurn() error {
	c, target := h.connection, classHandshake
	if h.request.GetIsEarly() && !h.waitForStall() {
		c.acceptor.config.Replica.ObserveCommitProof(h.request.CommitProof)
		return c.acceptor.newRefusal(reasonNoStall)
	}
	if h.request == nil {
		h.waitForSample()
	} else if err := c.WaitUntilPreferable(h.ctx, h.request, h.beginDeferral); err != nil {
		return err
	}
	if h.request.GetIsStandby() {
		target = classStandby
	}
	// A switch can wait for all replicas at once. Only one of those connections may keep another switch out.
	waitingClass := target
	if h.isQueuedElsewhere() && h.hasSentStatus {
		waitingClass = classDeferred
	}
	err := c.setClass(waitingClass)
	if err == nil && (target == classStandby || !c.slot.tryAcquire()) {
		err = h.waitForSlot()
	}
	if err == nil && c.isAbandoned() {
		err = errAbandoned
	}
	if err == nil {
		err = c.setClass(target)
	}
	return err
}

// waitForStall reports whether another replica is silent, and stays so until that counts as a stall.
func (h *handshakeConnection) waitForStall() bool {
	replica := h.connection.acceptor.config.Replica
	delay, isSuspected := replica.PredictStall()
	if isSuspected && delay > 0 {
		select {
		case <-time.After(delay):
		case <-h.ctx.Done():
		}
		_, isSuspected = replica.PredictStall()
	}
	return isSuspected
}

func (h *handshakeConnection) isQueuedElsewhere() bool {
	return h.request.GetHasStream() && h.request.StalenessMilliseconds == 0
}

// waitForSample is the deferral of a switch of 0.3.0, whose commit proof needs a handshake.
func (h *handshakeConnection) waitForSample() {
	if a := h.connection.acceptor; a.config.GetStartupDone != nil {
		select {
		case <-a.config.GetStartupDone():
		case <-time.After(a.sampleLimiter.Reserve().Delay()):
		case <-h.ctx.Done():
		}
	}
}

func (h *handshakeConnection) beginDeferral() error {
	target := classHandshake
	if h.request.HasStream {
		target = classDeferred
	}
	if err := h.connection.setClass(target); err != nil {
		return err
	}
	certificate, err := h.connection.acceptor.config.TLS.GetCertificate(nil)
	if err == nil {
		h.sendStatus(&protocol.AdmissionStatus{
			IsDeferred: true, ReplicaId: []byte(protocol.GetReplicaID(certificate.Leaf)),
			RetryMilliseconds: uint32(h.connection.acceptor.getNextAttemptDelay().Milliseconds()),
		})
	}
	return err
}

func (h *handshakeConnection) getPriority() Priority {
	switch request := h.request; {
	case request == nil:
		return PriorityEmpty
	case request.IsStandby:
		return PriorityStandby
	case h.isQueuedElsewhere():
		return PriorityQueuedElsewhere
	default:
		return h.connection.acceptor.config.Replica.GetPriority(request, h.connection.GetSourceIP())
	}
}

func (h *handshakeConnection) waitForSlot() error {
	c := h.connection
	granted, timeout := c.slot.request(h.getPriority()), time.After(maxQueueDelay)
	statusTimeout := time.After(statusDelay)
	for granted != nil {
		select {
		case <-granted:
			return nil
		case <-c.evicted:
			return errEvicted
		case <-h.ctx.Done():
			return context.Cause(h.ctx)
		case <-statusTimeout:
			isClusterLagging := !h.request.GetHasStream() && c.acceptor.config.Replica.IsClusterLagging()
			if isClusterLagging || !h.hasSentStatus {
				h.sendStatus(&protocol.AdmissionStatus{IsClusterLagging: isClusterLagging})
			}
			statusTimeout = time.After(statusInterval)
		case <-timeout:
			if c.isAbandoned() {
				return errAbandoned
			}
			return c.acceptor.newRefusal(reasonOverloaded)
		}
	}
	return nil
}

func (h *handshakeConnection) sendStatus(status *protocol.AdmissionStatus) {
	if h.request != nil {
		h.hasSentStatus = true
		status.StalenessMilliseconds = uint32(h.connection.acceptor.config.Replica.GetStaleness().Milliseconds())
		_ = framing.WriteMessage(h.Conn, status) // The next check of the socket or the handshake reports the error.
	}
}
