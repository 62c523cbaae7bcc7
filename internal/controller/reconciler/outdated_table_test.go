package reconciler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestHeldSwitchIsJudgedByTheStateThatAdmitsIt(t *testing.T) {
	testutil.Simulate(t, testHeldSwitchIsJudgedByTheStateThatAdmitsIt)
}

func testHeldSwitchIsJudgedByTheStateThatAdmitsIt(t *testing.T) {
	const hostID, installedVersion = 1, 5
	f := newFixture(t)
	f.update(func() {
		f.catchUp = func() {
			f.update(func() {
				f.version, f.isHeld, f.installation.ID, f.installation.Version = 9, true, 2, installedVersion+1
			})
		}
	})
	s := f.newSwitch(hostID)
	s.Table = flowtable.BuildTable(hostID, installedVersion)
	s.Connect(f.address)
	message := s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.Outdated != nil || message.Hold != nil })
	require.NotNil(t, message.Outdated)
}

func TestStreamThatAwaitsAQuorumEndsOnceItsTableIsKnownToBeOutdated(t *testing.T) {
	t.Parallel()
	const hostID, installedVersion = 1, 5
	for name, loadState := range map[string]func(*fixture){
		"replaced": func(f *fixture) { f.installation.ID, f.installation.Version = 2, installedVersion+1 },
		"retired":  func(f *fixture) { f.isRetired.Store(true) },
	} {
		testutil.SimulateSubtest(t, name, func(t *testing.T) {
			f := newFixture(t)
			f.lacksQuorum.Store(true)
			f.update(func() { f.catchUp = func() { f.update(func() { loadState(f) }) } })
			s := f.newSwitch(hostID)
			s.Table = flowtable.BuildTable(hostID, installedVersion)
			s.Connect(f.address)
			s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.Disconnect != nil })
		})
	}
}
