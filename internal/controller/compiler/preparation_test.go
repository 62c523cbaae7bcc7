package compiler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/intenttest"
)

// prepareCommand does what a replica does before it proposes a large transaction. The reservation goes to all of compilers.
func prepareCommand(command *intent.Command, compilers ...*Compiler) {
	if reservation := compilers[0].state.GetMissingReservation(command); reservation != nil {
		for _, c := range compilers {
			_, _ = c.state.Apply(&intent.Command{Reservation: reservation})
		}
	}
	if fork := compilers[0].Fork(command); fork != nil {
		fork.Prepare(command)
	}
}

func TestPreparedSegmentsEqualSerialOnes(t *testing.T) {
	preparedCount := 0
	applyCommand := func(c *Compiler, command *intent.Command) (effects []any) {
		result, err := c.state.Apply(command)
		if err != nil {
			return nil
		}
		if result.Change.Compiled != nil {
			preparedCount++
		}
		for _, change := range c.Compile(result.Change) {
			effects = append(effects, change.Update, change.Current.Digest(), change.JoinedHostIDs, change.LeftHostIDs)
		}
		return effects
	}
	generator, actual, expected := intenttest.NewGenerator(1), New(intent.NewState()), New(intent.NewState())
	for range 5000 {
		commands := generateItems(2, func(int) intent.Command {
			return intent.Command{Actor: intent.SystemActor, Operations: generator.GenerateTransaction()}
		})
		prepared := commands[1]
		prepareCommand(&prepared, actual, expected)
		require.Equal(t, applyCommand(expected, &commands[0]), applyCommand(actual, &commands[0]))
		require.Equal(t, applyCommand(expected, &commands[1]), applyCommand(actual, &prepared))
	}
	require.Greater(t, preparedCount, 300)
}

func TestPreparationLeavesTheApplierLittleWork(t *testing.T) {
	state := newCostState(t, quotaScale/10, "ports")
	for step, repeatCount := range map[string]int{"rule_put": 500, "rule_delete": 500, "port_create": 500, "network_delete_rules": 1} {
		serial := state.measureRequest(costRequest{steps: []string{step}, repeatCount: repeatCount, mode: modeApply})
		prepared := state.measureRequest(costRequest{steps: []string{step}, repeatCount: repeatCount, mode: modePrepared})
		require.NoError(t, prepared.err, step)
		require.Less(t, 10*prepared.work, serial.work, step)
	}
}

// BenchmarkApplierTime times the largest transactions within the default quotas. Use -benchtime 5x.
func BenchmarkApplierTime(b *testing.B) {
	for _, scale := range []int{quotaScale / 10, quotaScale} {
		state := newCostState(b, scale, "ports")
		for _, request := range []costRequest{
			{steps: []string{"rule_delete", "rule_put"}, repeatCount: 50 * scale},
			{steps: []string{"port_delete", "port_create"}, repeatCount: 150 * scale},
			{steps: []string{"port_move"}, repeatCount: 20 * scale},
			{steps: []string{"port_regroup"}, repeatCount: 20 * scale},
			{steps: []string{"network_delete_rules"}, repeatCount: 1},
			{steps: []string{"peering_create"}, repeatCount: state.getSpokeCount()},
			{steps: []string{"peering_create", "peering_delete"}, repeatCount: 300 * scale, reusesNames: true},
		} {
			for _, request.mode = range []string{modeApply, modePrepared} {
				state.runBenchmark(b, request)
			}
		}
	}
}
