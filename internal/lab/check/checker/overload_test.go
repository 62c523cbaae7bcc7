package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/check/history"
)

func TestOverloadDropsExplainButDoNotExemptionLosses(t *testing.T) {
	actual := checkFixture(t, func(f *fixture) {
		f.OverloadDrops = []history.OverloadDrops{{Host: serverHost, DropCount: 2}, {Host: idleHost, DropCount: 5}}
		for range 3 {
			f.addPacket(10, redClient)
		}
	})
	require.Equal(t, map[string]int{"lost_to_overload": 2, "lost": 1}, actual.PacketCounts)
	require.EqualValues(t, 3, actual.ViolationCount)
}
