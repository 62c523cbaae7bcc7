package datapath

import (
	"errors"
	"maps"
	"sync"
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/scheduler"
	"norvale.example/fabric/internal/wire/flowtable"
)

// maxPartDuration bounds the time for which one TSO frame occupies a limited port.
const maxPartDuration = scheduler.MaxDelay / 10

var (
	dropBitRateLimit    = newDropCounter("bit_rate_limit")
	dropPacketRateLimit = newDropCounter("packet_rate_limit")
)

// A frameCost is what a frame amounts to after segmentation or fragmentation.
type frameCost struct{ bitCount, packetCount int }

// A rateLimiter applies a port's bit and packet limits to one direction. It is safe for concurrent use.
type rateLimiter struct {
	mutex         sync.Mutex
	bits, packets scheduler.Shaper
}

type portRates struct{ bitsPerSecond, packetsPerSecond uint64 }

// portLimiters is zero for a port without limits.
type portLimiters struct {
	rates         portRates
	send, receive *rateLimiter
}

func newRateLimiter(rates portRates) *rateLimiter {
	return &rateLimiter{bits: scheduler.NewShaper(rates.bitsPerSecond), packets: scheduler.NewShaper(rates.packetsPerSecond)}
}

// updateLimiters returns the limiters of table, given those of previous. A port with unchanged rates keeps its limiters.
func updateLimiters(limiters map[uint64]portLimiters, previous, table *flowtable.Table) map[uint64]portLimiters {
	changedPortIDs := table.ListChangedLocalPorts(previous)
	if len(changedPortIDs) == 0 {
		return limiters
	}
	updated := maps.Collect(maps.All(limiters))
	for _, portID := range changedPortIDs {
		endpoint, _ := table.GetLocalEndpoint(portID)
		limits := endpoint.GetLimits()
		switch rates := (portRates{limits.BitsPerSecond, limits.PacketsPerSecond}); rates {
		case limiters[portID].rates:
		case portRates{}:
			delete(updated, portID)
		default:
			updated[portID] = portLimiters{rates: rates, send: newRateLimiter(rates), receive: newRateLimiter(rates)}
		}
	}
	return updated
}

// getDueTime returns the earliest time of the next frame, and the reason to count if the frame cannot wait for it.
func (l *rateLimiter) getDueTime() (dueTime time.Duration, dropReason counter) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.bits.GetDueTime() >= l.packets.GetDueTime() {
		return l.bits.GetDueTime(), dropBitRateLimit
	}
	return l.packets.GetDueTime(), dropPacketRateLimit
}

// isDue reports whether a frame may pass now. l may be nil.
func (l *rateLimiter) isDue(now time.Duration) bool {
	if l == nil {
		return true
	}
	dueTime, _ := l.getDueTime()
	return dueTime <= now
}

// getLimiter returns the limiter for which the frames of queue wait, or nil. A remote port's own host limits what it sends.
func (w *worker) getLimiter(queue *source) *rateLimiter {
	switch queue.key.kind {
	case fromLocalPort:
		return w.state.limiters[queue.key.portID].send
	case toLimitedPort:
		return w.state.limiters[queue.key.portID].receive
	default:
		return nil
	}
}

// consumeRate counts input against limiter, which may be nil.
func (w *worker) consumeRate(limiter *rateLimiter, input *inputFrame) {
	if limiter != nil {
		limiter.consumeCost(w.measureFrame(input), w.timer.now)
	}
}

// chargeSender counts what the path's MTU adds to the cost with which f was admitted.
func (w *worker) chargeSender(f *frame, cost frameCost) {
	if limiter := w.state.limiters[f.origin.SourcePortID].send; limiter != nil {
		limiter.consumeCost(cost, w.timer.now)
	}
}

func (l *rateLimiter) consumeCost(cost frameCost, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bits.Consume(cost.bitCount, now)
	l.packets.Consume(cost.packetCount, now)
}

// admitDelivery reports whether the limits of f's destination let it proceed to the policy stage. Otherwise it queues f,
// which later passes all stages again. So a waiting frame has changed no state, and obeys a revocation.
func (w *worker) admitDelivery(f *frame, result *flowcache.Result) bool {
	limiter := w.state.limiters[result.DestinationPortID].receive
	if limiter == nil || f.isCertainlyDenied(result) || w.isDeliveryAdmitted {
		return true
	}
	key := sourceKey{portID: result.DestinationPortID, tenantID: result.SourceTenantID, kind: toLimitedPort}
	queue := w.sources.byKey[key]
	if queue == nil {
		queue = w.addSource(key)
		w.scheduler.SetTenant(queue.Port, key.tenantID)
	}
	return w.admitFrame(queue, limiter, f.toInput())
}

// countDelivery counts f against the limits of portID, and returns their limiter or nil. Only delivered frames
// count, so denied traffic cannot use up a port's rate. The switch's own replies do not count.
func (w *worker) countDelivery(f *frame, portID uint64) *rateLimiter {
	limiter := w.state.limiters[portID].receive
	if limiter != nil && f.origin.SourcePortID != 0 {
		w.consumeRate(limiter, &inputFrame{data: f.data, segmentSize: f.segmentSize})
	}
	return limiter
}

func (f *inputFrame) isARP() bool {
	var header packet.Header
	return errors.Is(header.Parse(f.data), packet.ErrARP)
}

// parseTSO returns false unless f is a valid TSO frame.
func (f *inputFrame) parseTSO() (tso packet.TSOFrame, isValid bool) {
	var header packet.Header
	if f.segmentSize == 0 || header.Parse(f.data) != nil {
		return tso, false
	}
	return packet.NewTSOFrame(f.data, &header, f.segmentSize)
}

func measureTSO(tso *packet.TSOFrame) frameCost {
	return frameCost{bitCount: 8 * tso.GetSegmentedSize(), packetCount: tso.GetSegmentCount()}
}

func (w *worker) measureFrame(input *inputFrame) frameCost {
	if tso, isValid := input.parseTSO(); isValid {
		return measureTSO(&tso)
	}
	extraPacketCount := (len(input.data) - packet.EthernetHeaderSize - 1) / w.datapath.GetGuestMTU()
	return frameCost{bitCount: 8 * len(input.data), packetCount: 1 + extraPacketCount}
}

// getPartSegmentCount returns how many segments of a frame the limits allow in maxPartDuration.
func (l *rateLimiter) getPartSegmentCount(cost frameCost) int {
	duration := max(l.bits.GetDuration(cost.bitCount), l.packets.GetDuration(cost.packetCount), maxPartDuration)
	return int(time.Duration(cost.packetCount) * maxPartDuration / duration)
}
