package schedule

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	proceduresPerEpisode  = 3
	maxInitialFaultCount  = 2
	omissionProbability   = 0.12
	swapProbability       = 0.06
	interleaveProbability = 0.2
	// longIdleDuration outlasts the replicas' periodic work.
	longIdleDuration = 7 * time.Second
)

// A procedure is the steps of one operator's task or one incident, in their usual order.
type procedure []func()

// A choice is a value with a relative probability.
type choice[Value any] struct {
	weight int
	value  Value
}

func drawChoice[Value any](random *rand.Rand, choices []choice[Value]) Value {
	var values []Value
	for _, c := range choices {
		values = append(values, slices.Repeat([]Value{c.value}, c.weight)...)
	}
	return pickItem(random, values)
}

// drawProcedure returns a procedure in which some steps are omitted or out of order.
func (r *run) drawProcedure() procedure {
	steps := drawChoice(r.random, []choice[func() procedure]{
		{3, r.planChanges}, {2, r.planPolicyRollout}, {2, r.planTenantRemoval}, {1, r.planMigration}, {1, r.planTokenRotation},
		{r.getLevel4Weight(2), r.planAddressHandover},
		{3, r.planHostRetirement}, {2, r.planMachineReplacement}, {1, r.planReinstallation}, {1, r.planHostAddition}, {1, r.planClone},
		{2, r.planMembershipChange}, {2, r.planRestore},
		{2, r.planTransientFault}, {2, r.planReplicaDamage}, {3, r.planSwitchDamage}, {4, r.planOutage},
		{4 * min(len(r.relays), 1), r.planRelayFault},
	})()
	steps = slices.DeleteFunc(steps, func(func()) bool { return r.drawChance(omissionProbability) })
	for index := 1; index < len(steps); index++ {
		if r.drawChance(swapProbability) {
			steps[index-1], steps[index] = steps[index], steps[index-1]
		}
	}
	return steps
}

func (r *run) runEpisodes() {
	for episodeIndex := range episodeCount {
		r.runEpisode(rand.New(rand.NewPCG(^r.config.Seed, uint64(episodeIndex))))
		r.runCheckpoint()
		if r.recovery.hasLostCommit {
			return // The policy model no longer describes the cluster.
		}
	}
}

// runEpisode injects some lasting faults, and then interleaves the steps of several procedures.
func (r *run) runEpisode(random *rand.Rand) {
	r.runStep(r.saveDiskImages)
	if random.IntN(2) == 0 {
		defer r.startWriter(random.Uint64())()
	}
	for range random.IntN(maxInitialFaultCount + 1) {
		r.runStep(r.injectFault)
	}
	var active []procedure
	for startedCount := 0; r.ctx.Err() == nil && (startedCount < proceduresPerEpisode || len(active) > 0); {
		if startedCount < proceduresPerEpisode && (len(active) == 0 || random.Float64() < interleaveProbability) {
			r.random = rand.New(rand.NewPCG(random.Uint64(), 0))
			active = append(active, r.drawProcedure())
			startedCount++
		} else {
			index := random.IntN(len(active))
			r.runStep(active[index][0])
			active[index] = active[index][1:]
		}
		active = slices.DeleteFunc(active, func(steps procedure) bool { return len(steps) == 0 })
	}
}

// idleRandomly lets time pass, as an operator does between two commands.
func (r *run) idleRandomly() {
	duration := drawChoice(r.random, []choice[time.Duration]{{2, 0}, {1, time.Second}, {1, longIdleDuration}})
	r.logAction("idle", "%s", duration)
	r.sleepFor(duration)
}
