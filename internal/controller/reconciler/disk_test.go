package reconciler

import (
	"testing"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestPendingReasonNamesTheDisk(t *testing.T) {
	testutil.Simulate(t, testPendingReasonNamesTheDisk)
}

func testPendingReasonNamesTheDisk(t *testing.T) {
	f := newFixture(t)
	s := f.startSwitch(1)
	// A report of a pending write expires, so the switch repeats it.
	waitForReason := func(expected string, write *protocol.PendingWrite) {
		testutil.WaitUntil(t, "the reason is "+expected, func() bool {
			if write != nil {
				s.Send(&protocol.SwitchMessage{PendingWrite: write})
			}
			stream, _ := f.tracker.GetStream(1)
			return stream.GetReason() == expected
		})
	}
	version := s.ApplyUntil(f.putRules(1, 1, 1)).Version
	waitForReason("slow_disk", &protocol.PendingWrite{ElapsedMilliseconds: 300})
	waitForReason("stalled_disk", &protocol.PendingWrite{ElapsedMilliseconds: 3000})
	s.Send(&protocol.SwitchMessage{Acknowledgment: &protocol.Acknowledgment{Version: version, WriteMilliseconds: 4000}})
	waitForReason("slow_disk", nil)
	s.Synchronize(f.putRules(1, 1, 1))
	waitForReason("applying", nil)
}
