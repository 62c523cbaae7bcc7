package scheduler

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
)

func addPorts(s *Scheduler, tenantID uint64, count int) (ports []*Port) {
	for range count {
		port := s.AddPort(tenantID)
		s.SetTenant(port, tenantID)
		ports = append(ports, port)
	}
	return ports
}

func TestTimeIsSharedByTenantAndThenByPort(t *testing.T) {
	s := New()
	ports := append(addPorts(s, 1, 1), addPorts(s, 2, 65)...)
	costs, totals := map[*Port]time.Duration{}, map[*Port]time.Duration{}
	for index, port := range ports {
		costs[port] = time.Duration(index+1) * 10 * time.Microsecond
		s.SetReadable(port, true)
	}
	for totals[ports[0]] < time.Second {
		port := s.SelectPort()
		s.Charge(port, costs[port])
		totals[port] += costs[port]
	}
	for _, port := range ports[1:] {
		require.InDelta(t, time.Second/65, totals[port], float64(maxCharge))
	}
}

func TestIdleTenantIsServedNextAndHasNoCredit(t *testing.T) {
	s := New()
	for tenantID := range uint64(10) {
		s.SetReadable(addPorts(s, tenantID, 1)[0], true)
	}
	quiet := addPorts(s, 99, 1)[0]
	for range 1000 {
		s.Charge(s.SelectPort(), Quantum)
	}
	s.SetReadable(quiet, true)
	require.Same(t, quiet, s.SelectPort())
	s.Charge(quiet, time.Hour)
	waitCount := 0
	for ; s.SelectPort() != quiet; waitCount++ {
		s.Charge(s.SelectPort(), Quantum)
	}
	require.InDelta(t, 40, waitCount, 10, "10 tenants catch up with maxCharge")
}

func TestFullQueuesYieldToAnotherTenantAndPort(t *testing.T) {
	s, frame := New(), Frame{Data: make([]byte, 1400)}
	fillQueue := func(port *Port) {
		for isQueued := true; isQueued; {
			isQueued, _ = s.Enqueue(port, &frame)
		}
	}
	for _, port := range addPorts(s, 1, 65) {
		fillQueue(port)
		require.Greater(t, port.queueSize, MaxQueueSize/65-largeChunkSize)
	}
	other := addPorts(s, 2, 1)[0]
	fillQueue(other)
	require.InDelta(t, MaxQueueSize/2, other.queueSize, 2*largeChunkSize)
}

func TestQueuesKeepOrderAndAccountForEveryFrame(t *testing.T) {
	pattern := bytes.Repeat([]byte("0123456789abcdefg"), 5000)
	totalEvictedCount := 0
	testutil.CheckProperty(t, func(t *rapid.T) {
		s := New()
		ports := append(addPorts(s, 1, 3), addPorts(s, 2, 2)...)
		frameCount, now := 0, time.Duration(0)
		lastArrivalTimes := map[*Port]time.Duration{}
		serveFrame := func() {
			port := s.SelectPort()
			frame := s.Dequeue(port)
			require.Greater(t, frame.ArrivalTime, lastArrivalTimes[port])
			require.Equal(t, pattern[frame.ArrivalTime%17:][:frame.SegmentSize], frame.Data)
			lastArrivalTimes[port] = frame.ArrivalTime
			frameCount--
			s.Charge(port, time.Microsecond)
		}
		for range 20 {
			port := ports[rapid.IntRange(0, len(ports)-1).Draw(t, "port")]
			size := rapid.SampledFrom([]int{65553, 0, 64, smallChunkSize}).Draw(t, "size")
			for range 100 {
				now++
				isQueued, evictedCount := s.Enqueue(port, &Frame{Data: pattern[now%17:][:size], SegmentSize: size, ArrivalTime: now})
				if isQueued {
					frameCount++
				}
				frameCount -= evictedCount
				totalEvictedCount += evictedCount
			}
			require.LessOrEqual(t, port.queueSize, MaxPortQueueSize)
			require.LessOrEqual(t, s.queuedTenants.totalSize, MaxQueueSize)
			s.SetTenant(port, rapid.Uint64Range(0, 2).Draw(t, "tenant"))
			s.DelayPort(port, now+time.Duration(rapid.IntRange(0, 300).Draw(t, "delay")))
			s.Charge(port, 0)
			s.ReleaseDelayedPorts(now)
			for count := 0; count < 20 && s.HasReadyPort(); count++ {
				serveFrame()
			}
		}
		require.Zero(t, s.ReleaseDelayedPorts(time.Hour))
		for s.HasReadyPort() {
			serveFrame()
		}
		for _, port := range ports {
			require.True(t, port.IsIdle())
			s.RemovePort(port)
		}
		require.Zero(t, frameCount)
		require.Zero(t, s.queuedTenants.totalSize)
		require.Empty(t, s.tenants)
	})
	require.Positive(t, totalEvictedCount)
}

func TestShaperDoesNotRoundAtHighRates(t *testing.T) {
	shaper := NewShaper(400e9)
	for range 1_000_000 {
		shaper.Consume(512, 0)
	}
	require.Equal(t, 1280*time.Microsecond-BurstTime, shaper.GetDueTime())
}

func TestSlowWorkerLosesFramesEvenly(t *testing.T) {
	const duration, arrivalInterval, serviceInterval = 20 * time.Second, 50 * time.Microsecond, time.Millisecond
	s := New()
	port, frame := addPorts(s, 1, 1)[0], Frame{Data: make([]byte, 60)}
	frameCount, lastArrivalTime := 0, time.Duration(0)
	for now := time.Duration(0); now < duration || port.HasFrames(); now += arrivalInterval {
		if frame.ArrivalTime = now; now < duration {
			isQueued, evictedCount := s.Enqueue(port, &frame)
			if frameCount -= evictedCount; isQueued {
				frameCount++
			}
		}
		if now%serviceInterval == 0 {
			arrivalTime := s.Dequeue(port).ArrivalTime
			s.Charge(port, time.Microsecond)
			require.Less(t, arrivalTime-lastArrivalTime, time.Second, "every frame of an interval was lost")
			frameCount, lastArrivalTime = frameCount-1, arrivalTime
		}
	}
	require.Less(t, duration-lastArrivalTime, time.Second, "every frame of the last interval was lost")
	require.Zero(t, frameCount)
}
