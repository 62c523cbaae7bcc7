package reconciler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/enforcement"
)

func newRelayLoads(relayCount, laggingCount, streamCount int) map[string]enforcement.Load {
	loads := map[string]enforcement.Load{}
	for index := range relayCount {
		loads[fmt.Sprint("relay-", index)] = enforcement.Load{
			IsRelay: true, StreamCount: streamCount / relayCount, Condition: enforcement.Condition{IsLagging: index < laggingCount},
		}
	}
	return loads
}

func TestRelaysLagTogetherOnlyIfTheOthersCannotTakeTheirSwitches(t *testing.T) {
	for _, test := range []struct {
		relayCount, laggingCount, streamCount int
		expected                              bool
	}{
		{18, 17, 30_000, true}, {18, 10, 30_000, true}, {18, 6, 30_000, false}, {18, 0, 30_000, false},
		{3, 3, 60, true}, {3, 2, 2000, false}, {3, 2, 30_000, true}, {1, 1, 30_000, false},
		{2, 1, 30_000, false}, {2, 2, 30_000, true},
	} {
		require.Equal(t, test.expected, areRelaysLagging(newRelayLoads(test.relayCount, test.laggingCount, test.streamCount)), "%+v", test)
	}
}

func TestRelaysWithoutALeaderKeepTheirSwitchesForATimeThatGrowsWithTheirNumber(t *testing.T) {
	for _, test := range []struct {
		streamCount, confirmationCount int
		leaderlessDuration             time.Duration
		expected                       bool
	}{
		{30_000, 2, 4 * time.Second, true}, {30_000, 2, 5 * time.Second, false}, {30_000, 1, time.Second, false}, {2000, 3, time.Millisecond, false},
	} {
		loads := newRelayLoads(18, 0, test.streamCount) // As the leader last reported them.
		for index := range 3 {
			loads[fmt.Sprint("voter-", index)] = enforcement.Load{Condition: enforcement.Condition{AreRelaysLagging: index < test.confirmationCount}}
		}
		require.Equal(t, test.expected, isRelayLagShared(loads, time.Now().Add(-test.leaderlessDuration)), "%+v", test)
	}
}
