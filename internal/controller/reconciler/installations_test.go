package reconciler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

// startUnrecordedSwitch synchronizes installation 1 of host 1 after a repeated enrollment.
func (f *fixture) startUnrecordedSwitch() *protocoltest.Switch {
	f.update(func() { f.enrolledVersion, f.featureLevel = f.version, intent.Level3 })
	s := f.newSwitch(1)
	s.Connect(f.address, func(hello *protocol.Hello) { hello.InstallationId = 1 })
	s.Synchronize(1)
	return s
}

func TestUnrecordedInstallationGetsDeltasButItsAcknowledgmentsDoNotCount(t *testing.T) {
	f := newFixture(t)
	s := f.startUnrecordedSwitch()
	s.Synchronize(f.putRules(1, 1, 1)) // This delta follows the first acknowledgment.
	require.Zero(t, f.tracker.GetAppliedVersion(1))
	recorded := intent.Installation{ID: 1, Version: s.Table.Version() + 1}
	f.update(func() {
		f.version, f.installation = recorded.Version, recorded
		f.reconciler.CheckInstallation(1, recorded)
		f.reconciler.Publish([]Change{{Version: f.version}}, formatWitness(f.version))
	})
	s.Synchronize(recorded.Version)
	f.waitForAppliedVersion(1, recorded.Version)
}

func TestRecordOfAnotherInstallationEndsAnUnrecordedStream(t *testing.T) {
	f := newFixture(t)
	s := f.startUnrecordedSwitch()
	f.reconciler.CheckInstallation(1, intent.Installation{ID: 2, Version: s.Table.Version() + 1})
	require.Contains(t, s.ReceiveDisconnect().Reason, "another installation was recorded")
}
