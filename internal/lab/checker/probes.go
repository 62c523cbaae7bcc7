package checker

import (
	"cmp"
	"strings"
	"time"

	"norvale.example/fabric/internal/lab/history"
	"norvale.example/fabric/internal/lab/model"
	"norvale.example/fabric/internal/lab/report"
	"norvale.example/fabric/internal/lab/workload"
)

type outcomeCounts [outcomeCount]int

// addTo adds the nonzero counts to named, which it creates if it is nil, and returns it.
func (counts *outcomeCounts) addTo(named map[string]int) map[string]int {
	if named == nil {
		named = map[string]int{}
	}
	for outcome, count := range counts {
		if count > 0 {
			named[outcomeNames[outcome]] += count
		}
	}
	return named
}

// countPackets fills in the counts and rates of report.Packets.
func (p *packetChecker) countPackets() {
	traffic, r := &p.Workload.Traffic, p.report
	var all, first outcomeCounts
	byProbe := make([]outcomeCounts, len(traffic.ProbeFlows))
	wasInjected, wasDelivered := make([]bool, len(p.Flows)), make([]bool, len(p.Flows))
	backgroundCount := 0
	for index, injection := range p.Injections {
		flow, outcome := &p.Flows[injection.Flow], p.outcomes[index]
		all[outcome]++
		switch {
		case flow.Kind == history.FlowProbe && int(flow.Index) < len(byProbe):
			byProbe[flow.Index][outcome]++
			if flow.IsReply && outcome == outcomeDelivered && !wasDelivered[injection.Flow] {
				wasDelivered[injection.Flow] = true
				r.EstablishedFlowCount++
			}
		case flow.IsReply:
		case flow.Kind == history.FlowPhase && !wasInjected[injection.Flow]:
			wasInjected[injection.Flow] = true
			first[outcome]++
		case (flow.Kind == history.FlowBackground || flow.Kind == history.FlowCrossTenant) && injection.At <= traffic.Duration.Duration():
			backgroundCount++
		}
	}
	r.CheckedPacketCount, r.PacketCounts, r.FirstPacketCounts = len(p.Injections), all.addTo(nil), first.addTo(nil)
	r.OfferedPacketRate, r.AchievedPacketRate = traffic.PacketsPerSecond, float64(backgroundCount)/traffic.Duration.Duration().Seconds()
	r.ProbePacketCounts = map[string]map[string]int{}
	for index, probe := range traffic.ProbeFlows {
		r.ProbePacketCounts[probe.Label] = byProbe[index].addTo(r.ProbePacketCounts[probe.Label])
	}
}

// checkProbeVerdicts checks the verdicts that the workload states against the model of the committed
// changes. The packet checks compare the model with what the switches did.
func (p *packetChecker) checkProbeVerdicts() {
	result := p.results[CheckProbeVerdicts]
	sources := map[int]*model.Port{}
	for index := range p.Flows {
		if flow := &p.Flows[index]; flow.Kind == history.FlowProbe && !flow.IsReply {
			sources[int(flow.Index)] = p.sources[index]
		}
	}
	var observations []observation
	for _, commit := range p.log.commits {
		if event := p.getEvent(commit.transaction.EventIndex); event != nil {
			observations = append(observations, observation{event.At.Duration(), commit.Version})
		}
	}
	scheduled := newProgress(observations)
	// Changes commit after their at_ms, so the desired state at a time is one of several versions.
	getDesiredVersions := func(at workload.Milliseconds) versionRange {
		lowest := p.log.saved.getVersion(at.Duration())
		return versionRange{lowest, max(lowest, scheduled.getVersion(at.Duration()))}
	}

	for index, probe := range p.Workload.Traffic.ProbeFlows {
		// A short probe sends no packet if it ends before the lab learns the id of its new port.
		tenant, name, _ := strings.Cut(probe.Source, "/")
		source := cmp.Or(sources[index], p.log.FindPort(getDesiredVersions(probe.Start).highest, tenant, name))
		if source == nil {
			result.markIncomplete("probe %q: there is no port %s at start_ms=%v", probe.Label, probe.Source, probe.Start)
			continue
		}
		result.addChecked(1)
		checkVerdict := func(at workload.Milliseconds, verdict string) {
			if verdict != "" && !hasVerdict(&probe, source, getDesiredVersions(at), verdict) {
				result.addViolation("probe %q expects the verdict %q at %v, but the committed state gives the opposite", probe.Label, verdict, at.Duration())
			}
		}
		checkVerdict(probe.Start, probe.InitialVerdict)
		checkVerdict(probe.End, probe.FinalVerdict)
	}
}

func hasVerdict(probe *workload.ProbeFlow, source *model.Port, versions versionRange, verdict string) bool {
	for version := versions.lowest; version <= versions.highest; version++ {
		destination := source.Network.FindDestination(version, probe.DestinationIP)
		isAllowed := model.IsAllowed(version, source, destination, model.ProtocolNumbers[probe.Protocol], probe.DestinationPort)
		if isAllowed == (verdict == workload.VerdictDeliver) {
			return true
		}
	}
	return false
}

// measureConfirmations finds the first change of outcome of each confirmation flow after its event's
// at_ms, and compares it with the time at which the switches reported the change.
func (p *packetChecker) measureConfirmations(changes changeTimes) {
	var packetLatencies, reportedLatencies []time.Duration
	lastPackets, isMeasured := map[uint32]int{}, map[uint32]bool{}
	for index, injection := range p.Injections {
		flow := &p.Flows[injection.Flow]
		if flow.Kind != history.FlowConfirmation || flow.IsReply || isMeasured[flow.Index] {
			continue
		}
		change, isChange := changes[int(flow.Index)]
		last, hasLast := lastPackets[injection.Flow]
		lastPackets[injection.Flow] = index
		if isChange && hasLast && injection.At >= change.Start && (p.outcomes[last] == outcomeDelivered) != (p.outcomes[index] == outcomeDelivered) {
			isMeasured[flow.Index] = true
			packetLatencies, reportedLatencies = append(packetLatencies, injection.At-change.Start), append(reportedLatencies, change.End-change.Start)
			if p.Injections[last].At <= change.End+p.ClockError {
				p.report.Confirmations.ConfirmedCount++
			}
		}
	}
	p.report.Confirmations.ChangeCount = len(packetLatencies)
	p.report.Confirmations.PacketLatency = report.NewDistribution(packetLatencies)
	p.report.Confirmations.ReportedLatency = report.NewDistribution(reportedLatencies)
}
