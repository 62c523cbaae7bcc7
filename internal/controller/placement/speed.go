package placement

import (
	"slices"
	"time"
)

const (
	// A decision needs the agreement of all but outlierCount of delaySampleCount intervals, so a garbage collection changes no limit.
	delaySampleCount, outlierCount = 20, 3
	// A replica is slow if its delay exceeds slowDelayFactor times that of its median peer, plus delayTolerance.
	slowDelayFactor = 1.5
	delayTolerance  = 15 * time.Millisecond
	// A decrease keeps between these fractions of the streams, and an increase multiplies the limit by increaseFactor.
	minKeptFraction, maxKeptFraction = 0.5, 0.85
	increaseFactor                   = 1.25
	// A slow replica keeps one in minShareDivisor of the median peer's streams, and at least minStreamLimit, to measure its delay.
	minShareDivisor = 8
	minStreamLimit  = 32
	// sheddingTimeout ends the redirects of a decrease whose switches decline.
	sheddingTimeout = 20 * time.Second
	// No limit changes for outageHoldPeriod after an outage begins or ends, so a fault moves only the switches of its replica.
	outageHoldPeriod = 30 * time.Second
	// An increase follows a decrease after the probe delay. That doubles with each decrease that follows an increase.
	minProbeDelay = time.Minute
	maxProbeDelay = 32 * time.Minute
)

// A speedLimiter bounds the streams of a replica that delivers deltas more slowly than its peers. Only that replica changes its
// limit, and a slow replica is one above the median, so at most half of the replicas shed streams at a time.
type speedLimiter struct {
	// streamLimit is 0 if there is none.
	streamLimit int
	// delayRatios has the samples since the last decision, or since the redirects that followed it.
	delayRatios []float64
	// outageTime is when an outage last began or ended.
	outageTime, decreaseTime, increaseTime time.Time
	probeDelay                             time.Duration
	isShedding                             bool
}

// GetStreamLimit returns the most streams that the local replica should have for its speed, or 0 if there is no limit.
func (l *speedLimiter) GetStreamLimit() int { return l.streamLimit }

func (l *speedLimiter) recordOutage(changeTime time.Time) {
	if changeTime.After(l.outageTime) {
		l.outageTime = changeTime
	}
}

// getUpperMedian sorts values, which must not be empty.
func getUpperMedian[T int | time.Duration](values []T) T {
	slices.Sort(values)
	return values[len(values)/2]
}

// updateStreamLimit takes the running peers of the same role. It must be called at each Interval.
func (l *speedLimiter) updateStreamLimit(now time.Time, local Replica, peers []Replica) {
	l.isShedding = l.isShedding && local.StreamCount > l.streamLimit && now.Sub(l.decreaseTime) < sheddingTimeout
	var delays []time.Duration
	var counts []int
	for _, peer := range peers {
		if peer.DeliveryDelay > 0 && peer.StreamCount > 0 {
			delays, counts = append(delays, peer.DeliveryDelay), append(counts, peer.StreamCount)
		}
	}
	if isHeld := now.Sub(l.outageTime) < outageHoldPeriod; isHeld || l.isShedding {
		l.isShedding = !isHeld
		l.delayRatios = nil
		return
	}
	if len(delays) == 0 {
		return
	}
	l.delayRatios = append(l.delayRatios, float64(local.DeliveryDelay-delayTolerance)/float64(getUpperMedian(delays)))
	if len(l.delayRatios) < delaySampleCount {
		return
	}
	ratios := slices.Sorted(slices.Values(l.delayRatios))
	l.delayRatios = nil
	if ratios[outlierCount] > slowDelayFactor {
		keptCount := int(float64(local.StreamCount) * min(max(1/ratios[delaySampleCount/2], minKeptFraction), maxKeptFraction))
		l.decreaseLimit(now, local.StreamCount, max(keptCount, getUpperMedian(counts)/minShareDivisor, minStreamLimit))
	} else if ratios[delaySampleCount-1-outlierCount] <= slowDelayFactor/increaseFactor && l.streamLimit > 0 && now.Sub(l.decreaseTime) >= l.probeDelay {
		l.increaseLimit(now, local.StreamCount, getUpperMedian(counts))
	}
}

func (l *speedLimiter) decreaseLimit(now time.Time, streamCount, limit int) {
	if streamCount-limit <= getTolerance(limit) {
		return
	}
	if l.increaseTime.After(l.decreaseTime) && now.Sub(l.increaseTime) < maxProbeDelay {
		l.probeDelay = min(2*l.probeDelay, maxProbeDelay)
	} else if l.streamLimit == 0 {
		l.probeDelay = minProbeDelay
	}
	l.streamLimit, l.decreaseTime, l.isShedding = limit, now, true
}

// increaseLimit waits until the peers have filled the present limit, so that each step is measured.
func (l *speedLimiter) increaseLimit(now time.Time, streamCount, peerStreamCount int) {
	if peerStreamCount-streamCount <= getTolerance(peerStreamCount) {
		l.streamLimit, l.increaseTime = 0, now
	} else if l.streamLimit-streamCount <= getTolerance(l.streamLimit) {
		l.streamLimit, l.increaseTime = int(increaseFactor*float64(l.streamLimit)), now
	}
}
