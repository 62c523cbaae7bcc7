package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/platform/tcp"
)

// This file adapts timeouts to the measured latency of each address. Timeouts that grew with each expiry would also grow
// during a partition, and delay the reconnection after it.

const (
	// measurementTimeout limits the one background dial that tells a slow address from an unreachable one.
	measurementTimeout = 30 * time.Second
	// latencyFactor is the margin for the variation of a latency.
	latencyFactor = 2
	// callRoundTripCount counts the handshakes of TCP and TLS, and the request.
	callRoundTripCount = 3
)

// A latency describes a successful dial.
type latency struct {
	// lookup is the time before the successful connection attempt. It includes attempts at a name's other addresses.
	lookup, roundTrip time.Duration
	// handshake is the duration of the last TLS handshake, which also depends on the link's bandwidth.
	handshake time.Duration
}

func (l latency) getCallAllowance() time.Duration {
	return l.getAllowance(callRoundTripCount) + latencyFactor*max(l.handshake-l.roundTrip, 0)
}

// getAllowance returns the extension of a timeout that covers one lookup and roundTripCount round trips.
func (l latency) getAllowance(roundTripCount int) time.Duration {
	return latencyFactor * (l.lookup + time.Duration(roundTripCount)*l.roundTrip)
}

func (l latency) getUserTimeout() time.Duration {
	return retransmissionTimeout + latencyFactor*l.roundTrip
}

// A latencyTable is keyed by address. Its mutex follows Transport.mutex.
type latencyTable struct {
	mutex        sync.Mutex
	latest       map[string]latency
	measurements map[string]context.CancelFunc
}

func (l *latencyTable) getLatency(address string) latency {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.latest[address]
}

// recordLatency also cancels the measurement of address, which may have started during a partition.
func (l *latencyTable) recordLatency(address string, measured latency) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	measured.handshake = l.latest[address].handshake
	l.latest[address] = measured
	if cancel := l.measurements[address]; cancel != nil {
		cancel()
	}
}

func (l *latencyTable) recordHandshake(address string, duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if known, exists := l.latest[address]; exists {
		known.handshake = duration
		l.latest[address] = known
	}
}

func (l *latencyTable) forgetLatency(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.latest, address)
}

// WithCallTimeout is context.WithTimeout, with timeout extended by the latency of a call to the slowest known address.
func (t *Transport) WithCallTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	silentAddresses := t.listSilentAddresses()
	t.latencies.mutex.Lock()
	defer t.latencies.mutex.Unlock()
	var allowance time.Duration
	for address, known := range t.latencies.latest {
		if slices.Contains(silentAddresses, address) {
			known.handshake = 0 // It may be the duration of an earlier pause of that peer.
		}
		allowance = max(allowance, known.getCallAllowance())
	}
	return context.WithTimeout(ctx, timeout+allowance)
}

// listSilentAddresses returns the addresses in the peer set for whose names IsResponsive is false.
func (t *Transport) listSilentAddresses() (silentAddresses []string) {
	t.mutex.RLock()
	addresses := t.addresses // SetPeers replaces the map, and nothing modifies it.
	t.mutex.RUnlock()
	for name, address := range addresses {
		if !t.IsResponsive(name) {
			silentAddresses = append(silentAddresses, address)
		}
	}
	return silentAddresses
}

// WithAddressTimeout is WithCallTimeout for a call to address that causes no further calls.
func (t *Transport) WithAddressTimeout(ctx context.Context, address string, timeout time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, timeout+t.latencies.getLatency(address).getCallAllowance())
}

// dialSocket connects within a timeout that suits the latency of address. After an expiry it has that measured anew.
func (t *Transport) dialSocket(ctx context.Context, address string, maxSegmentSize int) (*outgoingSocket, error) {
	known := t.latencies.getLatency(address)
	socket, err := t.dialAndMeasure(ctx, address, dialTimeout+known.getAllowance(1), known.getUserTimeout(), maxSegmentSize)
	if netErr, isNetError := errors.AsType[net.Error](err); isNetError && netErr.Timeout() {
		t.startMeasurement(address)
	}
	return socket, err
}

// startMeasurement does nothing if a measurement of address is in progress.
func (t *Transport) startMeasurement(address string) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	table := &t.latencies
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if t.runContext == nil || t.runContext.Err() != nil || table.measurements[address] != nil {
		return
	}
	ctx, cancel := context.WithCancel(t.runContext)
	table.measurements[address] = cancel
	t.workers.Go(func() {
		defer cancel()
		if socket, err := t.dialAndMeasure(ctx, address, measurementTimeout, measurementTimeout, 0); err == nil {
			socket.Close()
		} else if ctx.Err() == nil {
			table.forgetLatency(address)
		}
		table.mutex.Lock()
		defer table.mutex.Unlock()
		delete(table.measurements, address)
	})
}

// dialAndMeasure records the latency of address on success. timeout limits the whole dial, and attemptTimeout each TCP handshake.
func (t *Transport) dialAndMeasure(
	ctx context.Context, address string, timeout, attemptTimeout time.Duration, maxSegmentSize int,
) (*outgoingSocket, error) {
	startTime := time.Now()
	var lookupDuration atomic.Int64 // The attempts for IPv4 and IPv6 are concurrent.
	options := tcp.DialOptions{
		Timeout: timeout, UserTimeout: attemptTimeout, MaxSegmentSize: maxSegmentSize,
		// Probes make retransmissionTimeout also end a call that only waits for the response of a disconnected peer.
		KeepAlive: net.KeepAliveConfig{Enable: true, Idle: probeInterval, Interval: probeInterval},
		OnAttempt: func() { lookupDuration.Store(int64(time.Since(startTime))) },
	}
	if local := t.config.Listener.Addr().(*net.TCPAddr); !local.IP.IsUnspecified() {
		options.LocalIP = local.AddrPort().Addr().Unmap()
	}
	socket, err := tcp.GetNetwork(t.config.Network).Dial(ctx, address, options)
	if err != nil {
		return nil, err
	}
	measured := latency{lookup: time.Duration(lookupDuration.Load())}
	info, err := socket.GetInfo()
	if err == nil {
		measured.roundTrip = time.Duration(info.Rtt) * time.Microsecond // It excludes the time before a retransmission.
		err = socket.SetUserTimeout(measured.getUserTimeout())
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	t.latencies.recordLatency(address, measured)
	return &outgoingSocket{Conn: socket}, nil
}
