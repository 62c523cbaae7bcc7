package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

// enrollAfterRestart restarts the only replica, and enrolls host h2 twice.
func (c *cluster) enrollAfterRestart() (minTableVersion uint64) {
	c.stops[0]()
	c.startReplica(0)
	c.enrollHost()
	return c.enrollHost()
}

func (c *cluster) enrollHost() (minTableVersion uint64) {
	r := c.replicas[0]
	resolve := func() *intent.Host {
		host, err := retryUntilAvailable(c.t, func() (*intent.Host, error) { return r.resolveHost(c.t.Context(), "h2") })
		require.NoError(c.t, err)
		return host
	}
	resolve()
	previous := r.FindReenrolledHost("h2")
	c.commit(client.Operation{Type: client.OperationHostEnroll, Name: "h2"})
	return r.GetMinTableVersion(c.t.Context(), resolve(), previous)
}

func TestSpareThatEnrolledAtLevel1OutdatesTheFormerTable(t *testing.T) {
	testutil.Simulate(t, testSpareThatEnrolledAtLevel1OutdatesTheFormerTable)
}

func testSpareThatEnrolledAtLevel1OutdatesTheFormerTable(t *testing.T) {
	const formerVersion uint64 = 1
	c := startCluster(t, 1, buildStateAtLevel(t, intent.Level1, listTopology(), []client.Operation{{Type: client.OperationHostEnroll, Name: "h2"}}))
	require.Greater(t, c.enrollHost(), formerVersion)
}

func TestInstallationIsRecordedAtTheFirstStreamAfterTheRaise(t *testing.T) {
	testutil.Simulate(t, testInstallationIsRecordedAtTheFirstStreamAfterTheRaise)
}

func testInstallationIsRecordedAtTheFirstStreamAfterTheRaise(t *testing.T) {
	c := startCluster(t, 1, buildStateAtLevel(t, intent.Level2, listTopology()))
	s := c.startInstallation(1, 1, 0)
	stopAcknowledgments := acknowledgeDeltas(t, s)
	testutil.WaitUntil(t, "the installation is recorded", func() (isRecorded bool) {
		c.replicas[0].ReadLocal(func(state *intent.State) { _, isRecorded = state.GetInstallation(state.FindHost("h2").ID) })
		return isRecorded
	})
	stopAcknowledgments()
	require.LessOrEqual(t, c.enrollAfterRestart(), s.Table.Version())
}

func TestKnownBugThirdEnrollmentDiscardsTableOfLevel2(t *testing.T) {
	testutil.Simulate(t, testKnownBugThirdEnrollmentDiscardsTableOfLevel2)
}

func testKnownBugThirdEnrollmentDiscardsTableOfLevel2(t *testing.T) {
	const tableVersion = 1
	c := startCluster(t, 1, buildStateAtLevel(t, intent.Level2, listTopology()))
	testutil.ExpectKnownBug(t, "enrollment-discards-current-table", c.enrollAfterRestart() <= tableVersion)
}

func TestRestartedReplicaOutdatesTheTableOfARejectedFormerMachine(t *testing.T) {
	testutil.Simulate(t, testRestartedReplicaOutdatesTheTableOfARejectedFormerMachine)
}

func testRestartedReplicaOutdatesTheTableOfARejectedFormerMachine(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	former := c.startInstallation(1, 1, 0)
	former.Close()
	c.enrollHost()
	spare := c.startInstallation(2, 2, 0)
	c.stops[0]()
	c.startReplica(0)
	require.NoError(t, c.replicas[0].Consensus().WaitReady(t.Context()))
	for _, s := range []*protocoltest.Switch{former, spare} {
		s.Connect(c.members[0].SwitchAddress, func(hello *protocol.Hello) { hello.FeatureLevel = intent.Level2 })
		message := s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool {
			return message.Outdated != nil || message.Disconnect != nil
		})
		require.Equal(t, s == former, message.Outdated != nil)
	}
}

func TestFirstDeltaAfterAnEnrollmentFollowsTheRecordOfItsInstallation(t *testing.T) {
	testutil.Simulate(t, testFirstDeltaAfterAnEnrollmentFollowsTheRecordOfItsInstallation)
}

func testFirstDeltaAfterAnEnrollmentFollowsTheRecordOfItsInstallation(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	c.enrollHost()
	table := c.startInstallation(1, 1, 0).Table
	var recorded intent.Installation
	c.replicas[0].ReadLocal(func(state *intent.State) { recorded, _ = state.GetInstallation(table.HostID()) })
	require.Equal(t, intent.Installation{ID: 1, Version: table.Version()}, recorded)
}

func TestKnownBugFirstDeltaAfterAnEnrollmentAwaitsCommits(t *testing.T) {
	testutil.Simulate(t, testKnownBugFirstDeltaAfterAnEnrollmentAwaitsCommits)
}

func testKnownBugFirstDeltaAfterAnEnrollmentAwaitsCommits(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	c.enrollHost()
	version := c.replicas[0].Version()
	testutil.ExpectKnownBug(t, "slow-commits-delay-enrolled-switch", c.startInstallation(1, 1, 0).Table.Version() == version)
}

func TestInstallationTakesItsVersionAndItsRecordInOneEntry(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, nil)
		c.commit(listTopology()...)
		c.enrollHost()
		version, commitIndex := c.replicas[0].Version(), c.replicas[0].Consensus().GetStatus().CommitIndex
		s := c.newSwitch("h2")
		s.Connect(c.members[0].SwitchAddress, func(hello *protocol.Hello) { hello.InstallationId = 7 })
		s.ApplyUntil(1)
		require.Equal(t, commitIndex+1, c.replicas[0].Consensus().GetStatus().CommitIndex)
		actual, _ := c.replicas[0].CaptureHosts().GetInstallation(s.Table.HostID())
		require.Equal(t, intent.Installation{ID: 7, Version: version + 1}, actual)
	})
}

func TestEnrollmentAfterARestartOutdatesTheFormerTableOfLevel1(t *testing.T) {
	testutil.Simulate(t, testEnrollmentAfterARestartOutdatesTheFormerTableOfLevel1)
}

func testEnrollmentAfterARestartOutdatesTheFormerTableOfLevel1(t *testing.T) {
	const formerVersion uint64 = 1
	require.Greater(t, startCluster(t, 1, buildStateAtLevel(t, intent.Level1, listTopology())).enrollAfterRestart(), formerVersion)
}
