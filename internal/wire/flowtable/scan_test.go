package flowtable_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
	. "norvale.example/fabric/internal/wire/flowtable"
)

func TestDecideByScanEqualsDecide(t *testing.T) {
	ruleMatchCount := 0
	testutil.CheckProperty(t, func(t *rapid.T) {
		reference, table := model{}, NewTable(localHostID)
		for range 12 {
			table = reference.applyRandomDelta(t, table)
			var sets []*EntrySet
			for networkID := range uint64(modelNetworkCount + 1) {
				if set := table.GetSegment(networkID); set != nil {
					sets = append(sets, set)
				}
			}
			for range 8 {
				flow := drawFlow(t)
				flow.TunnelSource, flow.DestinationPortID = netip.Addr{}, 0
				expected, actual := table.TraceFlow(&flow), DecideByScan(localHostID, &flow, sets...)
				require.Equal(t, expected.Drop, actual.Drop, "flow %+v", flow)
				require.Equal(t, getOutcome(expected), getOutcome(actual), "flow %+v", flow)
				ruleMatchCount += int(min(expected.Ingress.RuleID, 1))
			}
		}
	})
	require.Greater(t, ruleMatchCount, 50, "the generator must exercise the rules")
}
