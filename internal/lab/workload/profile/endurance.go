package profile

import "norvale.example/fabric/internal/lab/workload"

// addUnrecordedChanges spreads changesPerSecond over 1,200 further tenants until a share of the run. It scales both counts.
func (g *generator) addUnrecordedChanges(changesPerSecond float64, sessionCount int, endShare float64) {
	sessionCount = g.scaleCount(sessionCount, 3)
	g.Traffic.UnrecordedChanges = &workload.UnrecordedChanges{
		End: g.getTime(endShare), ChangesPerSecond: changesPerSecond,
		SessionCount: sessionCount, TenantsPerSession: g.scaleCount(1200, sessionCount) / sessionCount,
	}
}

func generateSoak(g *generator) {
	generateReference(g)
	g.addUnrecordedChanges(float64(g.scaleCount(15_000, 200)), 12, 1)
}

// generateOverload sets no bound on propagation, because promise 4 lets an overloaded fabric show a switch as pending.
func generateOverload(g *generator) {
	offeredRate := g.ChangeRate
	g.ChangeRate = float64(g.scaleCount(300, minChangeRate))
	g.addBackground()
	g.addUnrecordedChanges(offeredRate, 600, 1)
	g.Criteria.MaxPropagation = 0
}

func generateSnapshotRestart(g *generator) {
	g.addBackground()
	g.addRestartAtSnapshot(0.05)
}

func generateLongLogRestart(g *generator) {
	g.addBackground()
	g.addUnrecordedChanges(float64(g.scaleCount(15_000, 200)), 12, 0.75)
	g.addRestartAtSnapshot(0.78)
}

// addRestartAtSnapshot restarts all replicas when they have the most log to replay.
func (g *generator) addRestartAtSnapshot(earliestShare float64) {
	g.addFault(g.getTime(earliestShare), workload.EventAwaitSnapshot, workload.Event{})
	g.addFault(g.getTime(earliestShare), workload.EventRestartAll, workload.Event{Downtime: 1000})
}
