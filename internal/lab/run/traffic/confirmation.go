package traffic

import (
	"cmp"
	"math/rand/v2"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/run/plan"
)

// A confirmation probe is a flow whose verdict one change inverts. It starts early enough to be in
// the flow caches, so its packets show when the change took effect independently of any report.
const (
	confirmationInterval   = 250 * time.Millisecond
	confirmationLeadTime   = 20 * time.Millisecond
	confirmationDuration   = 120 * time.Millisecond
	confirmationPacketRate = 1000
)

func listConfirmations(p *plan.Plan, population *population) []probe {
	var probes []probe
	random := newRandom(p.Workload.Traffic.Seed, confirmationSequence)
	var earliestStart time.Duration
	for index := range p.Steps {
		step := &p.Steps[index]
		start := step.At - confirmationLeadTime
		window := schedule{start, start + confirmationDuration, confirmationPacketRate}
		if start < earliestStart || window.end > p.Workload.Traffic.Duration.Duration() || len(step.Networks) == 0 {
			continue
		}
		if f, ok := findInvertedFlow(p, population, step, window, random); ok {
			probes = append(probes, probe{schedule: window, first: f, flowCount: 1, isBidirectional: true})
			earliestStart = start + confirmationInterval
		}
	}
	return probes
}

// findInvertedFlow draws flows between the ports that step affects, and returns one whose verdict
// the step inverts and that has the old and the new verdict at the two ends of window.
func findInvertedFlow(p *plan.Plan, population *population, step *plan.Step, window schedule, random *rand.Rand) (flow, bool) {
	firstVersion, lastVersion := p.GetVersion(window.start), p.GetVersion(window.end)
	sources, destinations := population.networkPorts[step.Networks[0]], population.networkPorts[step.Networks[len(step.Networks)-1]]
	rules := listRelevantRules(p, step)
	if len(rules) == 0 {
		return flow{}, false
	}
	for range maxDrawCount {
		source, destination := population.drawUniformPort(random, sources, firstVersion), population.drawUniformPort(random, destinations, firstVersion)
		if source == nil || destination == nil {
			break
		}
		match := rules[random.IntN(len(rules))].Match
		f := flow{
			flowOrigin: flowOrigin{history.FlowConfirmation, uint32(step.EventIndex)},
			source:     source, destination: destination, protocol: cmp.Or(match.Protocol, history.ProtocolUDP),
			sourcePort: drawEphemeralPort(random), destinationPort: uint16(match.PortMax),
		}
		if verdict := f.isAllowed(step.Version); source != destination &&
			f.isAllowed(step.Version-1) != verdict && f.isAllowed(firstVersion) != verdict && f.isAllowed(lastVersion) == verdict {
			return f, true
		}
	}
	return flow{}, false
}

// listRelevantRules returns the rules that step writes or deletes, or else all rules of its network.
func listRelevantRules(p *plan.Plan, step *plan.Step) []*model.Rule {
	var rules []*model.Rule
	for _, key := range step.Keys {
		for _, version := range []uint64{step.Version - 1, step.Version} {
			if rule := p.Model.FindRule(version, key.Tenant, key.Name); rule != nil && key.Kind == history.KindRule {
				rules = append(rules, rule)
			}
		}
	}
	if len(rules) == 0 {
		return step.Networks[len(step.Networks)-1].ListRules(step.Version - 1)
	}
	return rules
}
