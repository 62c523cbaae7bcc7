package reconciler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestHeldSwitchIsJudgedByTheStateThatAdmitsIt(t *testing.T) {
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
