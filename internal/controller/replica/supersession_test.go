package replica_test

import (
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/replica/status"
	"norvale.example/fabric/internal/testutil"
)

// supersedeReplica returns when the replica has confirmed.
func (c *cluster) supersedeReplica(index int) {
	request := transport.Request{
		Address: c.members[index].PeerAddress, Kind: transport.KindSupersession, Body: []byte(`{"epoch":1000,"is_forced":true}`),
	}
	testutil.WaitUntil(c.t, "the replica confirms its supersession", func() bool {
		return c.replicas[index].Transport().CallTransfer(c.t.Context(), request, io.Discard) == nil
	})
}

// A standby shows it, because no scan of the sessions ends one.
func TestSupersessionResetsEveryConnection(t *testing.T) {
	testutil.Simulate(t, testSupersessionResetsEveryConnection)
}

func testSupersessionResetsEveryConnection(t *testing.T) {
	c := startCluster(t, 1, buildState(t, listTopology()))
	standby := c.newSwitch("h0")
	standby.OpenStandby(c.members[0].SwitchAddress)
	c.supersedeReplica(0)
	var err error
	for err == nil {
		_, err = standby.Receive()
	}
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestSupersededReplicaSendsNoDeltaAndReportsNoEnforcementAfterRestart(t *testing.T) {
	testutil.Simulate(t, testSupersededReplicaSendsNoDeltaAndReportsNoEnforcementAfterRestart)
}

func testSupersededReplicaSendsNoDeltaAndReportsNoEnforcementAfterRestart(t *testing.T) {
	c := startCluster(t, 1, buildState(t, listTopology()))
	s := c.startSwitch("h0", 0)
	s.Close()
	version := c.commit(newAllowRule("blue", "discarded"))
	c.commit(newAllowRule("blue", "last")) // Its log record stores the previous commit.
	c.supersedeReplica(0)
	for range 2 {
		s.Connect(c.members[0].SwitchAddress)
		for message, err := s.Receive(); err == nil; message, err = s.Receive() {
			require.Nil(t, message.Delta)
		}
		_, err := c.replicas[0].WaitForEnforcement(t.Context(), status.EnforcementQuery{Version: version, Host: "h3"})
		require.ErrorContains(t, err, "superseded")
		c.stops[0]()
		c.startReplica(0)
		testutil.WaitUntil(t, "the discarded version is replayed", func() bool { return c.replicas[0].Version() >= version })
	}
}
