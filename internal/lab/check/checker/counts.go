package checker

import (
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/report"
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
	byProbe, byOutsideFlow := make([]outcomeCounts, len(traffic.ProbeFlows)), make([]outcomeCounts, len(traffic.OutsideFlows))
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
		case flow.Kind == history.FlowOutside && int(flow.Index) < len(byOutsideFlow):
			byOutsideFlow[flow.Index][outcome]++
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
	for index, flow := range traffic.OutsideFlows {
		r.ProbePacketCounts[flow.Label] = byOutsideFlow[index].addTo(r.ProbePacketCounts[flow.Label])
	}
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
