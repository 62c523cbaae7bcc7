package reconciler

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/acceptor"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestRequestIsJudgedByItsTable(t *testing.T) {
	testutil.Simulate(t, testRequestIsJudgedByItsTable)
}

func testRequestIsJudgedByItsTable(t *testing.T) {
	f := newFixture(t)
	judge, ip := admissionJudge{f.reconciler}, tunnelAddress.Addr()
	describe := func(table *flowtable.Table) *protocol.AdmissionRequest {
		return protocol.NewAdmissionRequest(table, nil, tunnelAddress.Port())
	}
	f.putRules(1, 1, 1)
	s := f.startSwitch(1)
	empty, earlier := describe(flowtable.NewTable(1)), describe(s.Table)
	f.waitForAppliedVersion(1, s.Synchronize(f.putRules(1, 2, 2)).Version)
	current := describe(s.Table)

	require.Equal(t, acceptor.PriorityOutdated, judge.GetPriority(earlier, ip))
	require.Equal(t, acceptor.PriorityEmpty, judge.GetPriority(empty, ip))
	require.Equal(t, acceptor.PriorityCurrent, judge.GetPriority(current, ip))
	require.Equal(t, acceptor.PriorityCurrent, judge.GetPriority(earlier, netip.MustParseAddr("192.0.2.1")))

	require.True(t, judge.HasAnswerWithoutQuorum(earlier, ip))
	require.False(t, judge.HasAnswerWithoutQuorum(empty, ip))
	require.False(t, judge.HasAnswerWithoutQuorum(current, ip))
	f.isRetired.Store(true)
	require.True(t, judge.HasAnswerWithoutQuorum(current, ip))
}

func TestStandbyIsAdmittedOnlyOnceItsReplicaIsCurrent(t *testing.T) {
	testutil.Simulate(t, testStandbyIsAdmittedOnlyOnceItsReplicaIsCurrent)
}

func testStandbyIsAdmittedOnlyOnceItsReplicaIsCurrent(t *testing.T) {
	f := newFixture(t)
	s := f.openStandby(1)
	f.confirmationAge.Store(int64(time.Minute))
	for range 2 {
		s.Send(&protocol.SwitchMessage{AdmissionRequest: &protocol.AdmissionRequest{HostId: 1, HasStream: true}})
		message, err := s.Receive()
		require.NoError(t, err)
		require.True(t, message.StandbyStatus.AcceptsAdmissionRequest)
		require.False(t, message.StandbyStatus.IsAdmitted)
	}
	f.confirmationAge.Store(0)
	message, err := s.Receive()
	require.NoError(t, err)
	require.True(t, message.StandbyStatus.IsAdmitted)
	s.SendHello()
	f.waitForAppliedVersion(1, s.Synchronize(1).Version)
}
