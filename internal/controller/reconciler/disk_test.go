package reconciler

import (
	"testing"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestPendingReasonNamesTheDisk(t *testing.T) {
	f := newFixture(t)
	s := f.startSwitch(1)
	waitForReason := func(expected string) {
		testutil.WaitUntil(t, "the reason is "+expected, func() bool {
			stream, _ := f.tracker.GetStream(1)
			return stream.GetReason() == expected
		})
	}
	version := s.ApplyUntil(f.putRules(1, 1, 1)).Version
	s.Send(&protocol.SwitchMessage{PendingWrite: &protocol.PendingWrite{ElapsedMilliseconds: 300}})
	waitForReason("slow_disk")
	s.Send(&protocol.SwitchMessage{PendingWrite: &protocol.PendingWrite{ElapsedMilliseconds: 3000}})
	waitForReason("stalled_disk")
	s.Send(&protocol.SwitchMessage{Acknowledgment: &protocol.Acknowledgment{Version: version, WriteMilliseconds: 4000}})
	waitForReason("slow_disk")
	s.Synchronize(f.putRules(1, 1, 1))
	waitForReason("applying")
}
