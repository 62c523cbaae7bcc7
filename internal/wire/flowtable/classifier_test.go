package flowtable_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "norvale.example/fabric/internal/wire/flowtable"
	. "norvale.example/fabric/internal/wire/flowtable/flowtabletest"
)

// The rules grow to several chunks and shrink again, which splits and dissolves chunks.
func TestLargeRuleSetsEqualLinearScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	groups := []string{"", "web", "other"}
	table, matchedRuleIDs := newPeeredTable(), map[uint64]bool{}
	for step := range 60 {
		var puts []Entry
		var deletes []Key
		for range 100 {
			rule := Rule{
				ID: 1 + random.Uint64N(1500), Direction: Direction(random.IntN(2)), Priority: uint16(1 + random.IntN(50)),
				Action: Action(random.IntN(2)), Family: IPv4, Protocol: []uint8{0, 6, 17}[random.IntN(3)],
				TargetGroup: groups[random.IntN(3)], RemoteGroup: groups[random.IntN(3)], PortMin: uint16(1 + random.IntN(500)),
			}
			rule.PortMax = rule.PortMin + uint16(random.IntN(40))
			if step < 20 || random.IntN(20) == 0 {
				puts = append(puts, rule.Encode())
			} else {
				deletes = append(deletes, Key{KindRule, rule.ID})
			}
		}
		set, update := table.GetSegment(1).Apply(puts, deletes)
		next, err := table.Apply(Delta{table.Version(), table.Version() + 1, table.Digest().Add(update.DigestChange), update.Encoded})
		require.NoError(t, err)
		require.NoError(t, table.Audit(), "Apply modified its receiver")
		require.NoError(t, next.Audit())
		table = next
		scan := newLinearScan(model{1: set})
		for range 50 {
			flow := newFlow(1, 11, 1, 12)
			flow.SourcePort, flow.DestinationPort = uint16(random.IntN(550)), uint16(random.IntN(550))
			expected := scan.decideFlow(flow)
			require.Equal(t, expected, getOutcome(table.Decide(&flow)), "step=%d flow=%+v", step, flow)
			matchedRuleIDs[expected.verdict.Ingress.RuleID] = true
		}
	}
	require.Greater(t, len(matchedRuleIDs), 100)
}

func drawPolicyShape(random *rand.Rand) PolicyShape {
	drawShare := func() float64 { return []float64{0, 0, 0, 0.5, 0.9, 0.99, 1}[random.IntN(7)] }
	return PolicyShape{
		TargetMissShare: drawShare(), RemoteMissShare: drawShare(), PortMissShare: drawShare(), ProtocolMissShare: drawShare(),
		AbsentGroupCount: []int{0, 0, 1, 8, 64}[random.IntN(5)], IsPeered: random.IntN(4) > 0,
	}
}

func TestMissTestsEachRuleOncePerDirection(t *testing.T) {
	for shape, maxScannedRuleCount := range map[PolicyShape]int{
		{RemoteMissShare: 1}:                 2 * MaxRuleCount,
		{TargetMissShare: 1, IsPeered: true}: 2 * MaxRuleCount,
		{ProtocolMissShare: 1}:               0,
	} {
		table, flow := shape.BuildTable(rand.New(rand.NewPCG(1, 2)))
		decision := table.Decide(&flow)
		require.Equal(t, Verdict{Egress: RuleMatch{Action: Allow}}, decision.Verdict, "no rule of %+v matches", shape)
		require.LessOrEqual(t, decision.ScannedRuleCount, maxScannedRuleCount, "%+v", shape)
		require.Zero(t, testing.AllocsPerRun(10, func() { table.Decide(&flow) }))
	}
}

// BenchmarkMostExpensiveMiss searches the policies within the default quotas for the slowest miss, and times it.
func BenchmarkMostExpensiveMiss(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	var worstShape PolicyShape
	var worstDuration time.Duration
	for range 300 {
		shape := drawPolicyShape(random)
		table, flow := shape.BuildTable(random)
		duration := time.Hour
		for range 100 { // The minimum excludes preemptions.
			start := time.Now()
			table.Decide(&flow)
			duration = min(duration, time.Since(start))
		}
		if duration > worstDuration {
			worstShape, worstDuration = shape, duration
		}
	}
	table, flow := worstShape.BuildTable(random)
	b.Run(fmt.Sprintf("%+v", worstShape), func(b *testing.B) {
		for b.Loop() {
			table.Decide(&flow)
		}
		b.ReportMetric(float64(worstDuration), "minimum-ns/op")
	})
}
