package checker

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload"
)

// checkProbeVerdicts checks the verdicts that the workload states against the desired state. The packet
// checks compare the committed versions with what the switches did.
func (c *checker) checkProbeVerdicts() {
	if len(c.Workload.Traffic.ProbeFlows) == 0 {
		return
	}
	result := c.results[CheckProbeVerdicts]
	desired, schedule := c.replaySchedule()
	for _, probe := range c.Workload.Traffic.ProbeFlows {
		// An event at exactly a probe's start or end may count as before or after it.
		listVersions := func(at workload.Milliseconds) []uint64 {
			return []uint64{schedule.getVersion(at.Duration()), schedule.getVersion(at.Duration() - 1)}
		}
		var source *model.Port
		tenant, name, _ := strings.Cut(probe.Source, "/")
		for _, version := range listVersions(probe.Start) {
			source = cmp.Or(source, desired.FindPort(version, tenant, name))
		}
		if source == nil {
			result.markIncomplete("probe %q: there is no port %s at start_ms=%v", probe.Label, probe.Source, probe.Start)
			continue
		}
		result.addChecked(1)
		checkVerdict := func(at workload.Milliseconds, verdict string) {
			hasVerdict := func(version uint64) bool {
				destination := source.Network.FindDestination(version, probe.DestinationIP)
				return model.IsAllowed(version, source, destination, model.ProtocolNumbers[probe.Protocol], probe.DestinationPort) == (verdict == workload.VerdictDeliver)
			}
			if verdict != "" && !slices.ContainsFunc(listVersions(at), hasVerdict) {
				result.addViolation("probe %q expects the verdict %q at %v, but the committed changes give the opposite", probe.Label, verdict, at.Duration())
			}
		}
		checkVerdict(probe.Start, probe.InitialVerdict)
		checkVerdict(probe.End, probe.FinalVerdict)
	}
}

// replaySchedule returns the model that the commits would have built had each happened at its at_ms,
// and that model's version at each time. Changes of different tenants may have committed in another order.
func (c *checker) replaySchedule() (*model.Model, progress) {
	type step struct {
		*commit
		at time.Duration
	}
	steps, tenantTimes := make([]step, len(c.log.commits)), map[string]time.Duration{}
	for index, commit := range c.log.commits {
		steps[index] = step{commit, -never}
		if event := c.getEvent(commit.transaction.EventIndex); event != nil {
			// A tenant's changes stay in file order, whatever their at_ms.
			tenantTimes[event.Tenant] = max(tenantTimes[event.Tenant], event.At.Duration())
			steps[index].at = tenantTimes[event.Tenant]
		}
	}
	slices.SortStableFunc(steps, func(a, b step) int {
		return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.transaction.EventIndex, b.transaction.EventIndex))
	})
	desired, schedule := model.New(c.Workload.Topology.ListHostNames()), make(progress, len(steps))
	for index, s := range steps {
		schedule[index] = observation{s.at, uint64(index + 1)}
		_, _ = desired.Apply(schedule[index].version, s.transaction.Operations, s.identities) // replayCommits reports invalid commits.
	}
	return desired, schedule
}
