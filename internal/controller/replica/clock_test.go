package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/testutil"
)

// useSessionAfterLaterCommand creates a session, commits a command whose proposer's clock is an hour ahead, and uses the session.
func (c *cluster) useSessionAfterLaterCommand() error {
	ctx, first, last := c.t.Context(), c.replicas[0], c.replicas[len(c.replicas)-1]
	createSession := func(r *testReplica, now time.Time) string {
		id, err := retryUntilAvailable(c.t, func() (string, error) {
			return r.CommitSession(ctx, intent.Command{Actor: intent.SystemActor, Time: now, SessionNonce: "nonce"})
		})
		require.NoError(c.t, err)
		return id
	}
	batch := &intent.Batch{SessionID: createSession(first, time.Now()), Sequence: 1}
	createSession(last, time.Now().Add(time.Hour))
	_, err := retryUntilAvailable(c.t, func() ([]intent.Outcome, error) {
		return first.CommitBatch(ctx, intent.Command{Actor: intent.SystemActor, Time: time.Now(), Batch: batch})
	})
	return err
}

func TestOneFastClockEndsNoSession(t *testing.T) {
	testutil.Simulate(t, testOneFastClockEndsNoSession)
}

func testOneFastClockEndsNoSession(t *testing.T) {
	require.NoError(t, startCluster(t, 3, nil).useSessionAfterLaterCommand())
}

func TestStepOfAMajorityOfClocksEndsNoSession(t *testing.T) {
	testutil.Simulate(t, testStepOfAMajorityOfClocksEndsNoSession)
}

func testStepOfAMajorityOfClocksEndsNoSession(t *testing.T) {
	require.NoError(t, startCluster(t, 1, nil).useSessionAfterLaterCommand())
}

func TestOneSlowClockOfTwoIsNotAdopted(t *testing.T) {
	testutil.Simulate(t, testOneSlowClockOfTwoIsNotAdopted)
}

func testOneSlowClockOfTwoIsNotAdopted(t *testing.T) {
	c := startCluster(t, 2, nil)
	command := intent.Command{Actor: intent.SystemActor, Time: time.Now(), IdempotencyKey: "key", Operations: listTopology()}
	_, err := retryUntilAvailable(t, func() (uint64, error) { return c.replicas[0].Commit(t.Context(), command) })
	require.NoError(t, err)
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		actual, err := c.replicas[0].Agreement().GetCommandTime(t.Context(), time.Now().Add(offset))
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), actual, 30*time.Minute)
	}
}
