package pathmtu

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/netio"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// A fakeUnderlay has two equal-cost routes to one peer. A route whose MTU is 0 delivers nothing.
type fakeUnderlay struct {
	prober     *Prober
	routeMTU   int
	linkMTUs   [2]int
	probeCount int
	// replySourceIP is zero, like the address of the peer, unless the replies are forged.
	replySourceIP [4]byte
	// If queueSpace is set, a queue takes that many bytes at one time.
	queueSpace, queuedSize int
	queuedAt               time.Time
	roundTripTime          time.Duration
}

func (u *fakeUnderlay) GetRouteMTU(netio.Address) int { return u.routeMTU }

func (u *fakeUnderlay) SendProbe(_ netio.Address, sourcePortIndex int, request packet.Probe) {
	u.probeCount++
	if u.queueSpace > 0 {
		if !u.queuedAt.Equal(time.Now()) {
			u.queuedAt, u.queuedSize = time.Now(), 0
		}
		if u.queuedSize+int(request.Length) <= u.queueSpace {
			u.queuedSize += int(request.Length)
			time.AfterFunc(time.Millisecond, func() { u.prober.HandleReply(u.replySourceIP, request) })
		}
		return
	}
	if int(request.Length) <= u.linkMTUs[sourcePortIndex] {
		time.Sleep(u.roundTripTime)
		u.prober.HandleReply(u.replySourceIP, request)
	}
}

func newFakeUnderlay(t *testing.T, linkMTU int) *fakeUnderlay {
	underlay := &fakeUnderlay{routeMTU: 9000, linkMTUs: [2]int{linkMTU, linkMTU}}
	underlay.prober = NewProber(underlay, len(underlay.linkMTUs))
	t.Cleanup(underlay.prober.Close)
	return underlay
}

// sendLargePackets uses the path for duration, and returns its MTU.
func (u *fakeUnderlay) sendLargePackets(duration time.Duration) int {
	path := u.prober.GetPath(netio.Address{})
	for start := time.Now(); time.Since(start) < duration; time.Sleep(10 * time.Millisecond) {
		u.prober.RefreshPath(path)
	}
	for path.isMeasuring.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return path.GetMTU()
}

func TestReplyFromAnotherAddressIsIgnored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		underlay := newFakeUnderlay(t, 1500)
		underlay.replySourceIP = [4]byte{198, 51, 100, 2}
		require.Equal(t, 9000, underlay.sendLargePackets(time.Second))
	})
}

func TestSilentPeerIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		underlay := newFakeUnderlay(t, 9000)
		for range 2 {
			initialCount := underlay.prober.CountUnansweredProbes()
			underlay.linkMTUs = [2]int{1500, 9000}
			underlay.sendLargePackets(10 * time.Second)
			require.Equal(t, initialCount, underlay.prober.CountUnansweredProbes())
			underlay.linkMTUs = [2]int{}
			underlay.sendLargePackets(10 * time.Second)
			require.Greater(t, underlay.prober.CountUnansweredProbes(), initialCount+1)
		}
	})
}

func TestProberFollowsTheNarrowestRoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		underlay := newFakeUnderlay(t, 9000)
		require.Equal(t, 9000, underlay.sendLargePackets(10*time.Second))
		time.Sleep(time.Hour)
		require.Equal(t, 2*11, underlay.probeCount, "two probes a second up to the last source port, and none while idle")
		underlay.linkMTUs[1] = 1500
		require.Equal(t, 1500, underlay.sendLargePackets(2*time.Second))
		underlay.routeMTU = 1400
		require.Equal(t, 1400, underlay.sendLargePackets(time.Millisecond))
		underlay.routeMTU, underlay.linkMTUs[1] = 9000, 9000
		require.Equal(t, 9000, underlay.sendLargePackets(2*time.Second))
	})
}

func TestSilentPeerKeepsTheRouteMTUAndIsRarelyProbed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		underlay := newFakeUnderlay(t, 0)
		require.Equal(t, 9000, underlay.sendLargePackets(10*time.Minute))
		require.Less(t, underlay.probeCount, 100)
		underlay.linkMTUs = [2]int{1500, 1500}
		require.Equal(t, 1500, underlay.sendLargePackets(time.Minute))
	})
}

func TestIdlePathLosesItsFormerLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		underlay := newFakeUnderlay(t, 1500)
		require.Equal(t, 1500, underlay.sendLargePackets(2*time.Second))
		synctest.Wait()
		underlay.prober.mutex.Lock() // It orders the write before the next measurement.
		underlay.linkMTUs = [2]int{9000, 9000}
		underlay.prober.mutex.Unlock()
		time.Sleep(20 * time.Second)
		require.Equal(t, 9000, underlay.prober.GetPath(netio.Address{}).GetMTU())
		underlay.prober.running.Wait()
	})
}

func TestProbeOfASilentPeerEndsTheBackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		underlay := newFakeUnderlay(t, 0)
		underlay.sendLargePackets(50 * time.Second)
		underlay.linkMTUs = [2]int{1500, 1500}
		underlay.prober.HandleRequest(netio.Address{})
		require.Equal(t, 1500, underlay.sendLargePackets(time.Millisecond))
	})
}

// searchSimulatedPath searches a path that loses lossShare of the probes that fit its mtu.
func searchSimulatedPath(mtu, expected int, lossShare float64, random *rand.Rand) (result, roundCount int) {
	result = searchMTU(9000, expected, func(lengths []int) int {
		roundCount++
		for _, length := range lengths {
			if length <= mtu && random.Float64() >= lossShare {
				return length
			}
		}
		return 0
	})
	return result, roundCount
}

func TestSearchFindsEveryMTU(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for expected := MinMTU; expected <= 9000; expected++ {
		actual, roundCount := searchSimulatedPath(expected, 9000, 0, random)
		require.Equal(t, expected, actual)
		require.LessOrEqual(t, roundCount, 11)
		actual, roundCount = searchSimulatedPath(expected, expected, 0, random)
		require.Equal(t, expected, actual)
		require.Equal(t, 1, roundCount)
	}
}

func TestLossIsNotMistakenForASmallerMTU(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		for _, expected := range []int{1500, 9000} {
			if actual, _ := searchSimulatedPath(expected, expected, 0.2, random); actual != 0 {
				require.Equal(t, expected, actual)
			}
		}
	}
}

func TestFullQueueIsNotMistakenForASmallerMTU(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		underlay := newFakeUnderlay(t, 9000)
		for _, underlay.queueSpace = range []int{700, 1220, 5000} {
			require.Equal(t, 9000, underlay.sendLargePackets(time.Minute))
		}
	})
}

func TestOneLargePacketMeasuresEverySourcePort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		underlay := newFakeUnderlay(t, 9000)
		underlay.sendLargePackets(0)
		underlay.linkMTUs[0] = 1500
		require.Equal(t, 1500, underlay.sendLargePackets(time.Millisecond))
	})
}

func TestKnownBugPathExceedsLinkMTUOfUnprobedSourcePort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		underlay := newFakeUnderlay(t, 9000)
		underlay.linkMTUs[1] = 1500
		initialMTU := underlay.sendLargePackets(0)
		require.Equal(t, 1500, underlay.sendLargePackets(time.Second))
		testutil.ExpectKnownBug(t, "oversized-packet-precedes-probe", initialMTU <= 1500)
	})
}
