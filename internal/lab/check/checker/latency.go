package checker

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/workload"
)

// spanLimits are the upper ends of the report's span classes.
var spanLimits = []int{10, 30, 100, 300, 1000}

// A propagation is the progress of one commit to its affected switches.
type propagation struct {
	// first and last are the times at which reachable switches applied it; without any, the commit's end.
	first, last time.Duration
	// lastWithRejoins includes switches that were catching up after an outage.
	lastWithRejoins time.Duration
	// lastWithHealthyDisk omits the switches whose disk was slow.
	lastWithHealthyDisk time.Duration
	// reachableCount is the number of affected switches that first and last cover.
	reachableCount int
}

// checkPropagation checks that each affected reachable switch applies commit, and returns when they did.
// A switch that is late is a violation only if the workload sets a bound, because promise 4 allows it to
// be shown as pending instead, which checkEnforcementStatus verifies.
func (c *checker) checkPropagation(commit *commit) propagation {
	result := c.results[CheckPropagation]
	p := propagation{first: never, last: -never, lastWithRejoins: -never, lastWithHealthyDisk: -never}
	deadline, strictBound := c.getDeadline(commit.End, revocationBound), c.Workload.Criteria.MaxPropagation
	if strictBound > 0 && commit.transaction.EventIndex != history.NoEvent {
		deadline = c.getDeadline(commit.End, strictBound.Duration())
	} else {
		deadline = max(deadline, c.Manifest.End-1)
	}
	for _, host := range commit.affectedHosts {
		h := &c.hosts[host]
		applied, unreachable := min(h.applied.getTime(commit.Version), c.Manifest.End), h.getUnreachableTime(commit.Start)
		hostDeadline := deadline
		isRejoining := false
		for _, rejoin := range h.rejoins {
			if rejoin.Start <= commit.Start && commit.Start <= rejoin.End {
				isRejoining, hostDeadline = true, max(deadline, c.getDeadline(rejoin.Start, catchUpBound))
			}
		}
		// A switch with a slow disk may be late, and checkEnforcementStatus verifies that it is shown as pending.
		hasSlowDisk := h.hasSlowDisk(history.Interval{Start: commit.Start, End: applied})
		if min(applied, unreachable) > hostDeadline && !hasSlowDisk {
			result.addViolation("version %d was saved at %v, and reachable %s had not applied it by %v", commit.Version, commit.End, c.getHostName(host), hostDeadline)
		}
		if unreachable < applied {
			continue
		}
		result.addChecked(1)
		p.lastWithRejoins = max(p.lastWithRejoins, applied)
		if !isRejoining {
			p.first, p.last = min(p.first, applied), max(p.last, applied)
			p.reachableCount++
		}
		if !isRejoining && !hasSlowDisk {
			p.lastWithHealthyDisk = max(p.lastWithHealthyDisk, applied)
		}
	}
	if p.first == never {
		p.first, p.last = commit.End, commit.End
	}
	if p.lastWithHealthyDisk == -never {
		p.lastWithHealthyDisk = commit.End
	}
	p.lastWithRejoins = max(p.lastWithRejoins, p.last)
	return p
}

// changeTimes maps the index of each event that should be enforced to the interval from its at_ms until
// it was. A change that failed is never enforced, and counts until the end of the run or for 2 s.
type changeTimes map[int]history.Interval

// samples collects durations by name.
type samples map[string][]time.Duration

func (s samples) addSample(name string, duration time.Duration) {
	s[name] = append(s[name], duration)
}

func (s samples) summarize() map[string]report.Distribution {
	distributions := map[string]report.Distribution{}
	for name, durations := range s {
		distributions[name] = report.NewDistribution(durations)
	}
	return distributions
}

// measureChanges fills in report.Changes.
func (c *checker) measureChanges() changeTimes {
	changes, bySpan, byStage := changeTimes{}, samples{}, samples{}
	var withRejoins, withHealthyDisks []time.Duration
	isFullyReachable := map[*commit]bool{}
	for _, commit := range c.log.commits {
		p := c.checkPropagation(commit)
		isFullyReachable[commit] = p.reachableCount == len(commit.affectedHosts)
		event := c.getEvent(commit.transaction.EventIndex)
		if event == nil || !event.IsChange() {
			continue
		}
		scheduled, sent := event.At.Duration(), commit.transaction.Attempts[0].Start
		changes[commit.transaction.EventIndex] = history.Interval{Start: scheduled, End: p.last}
		withRejoins = append(withRejoins, p.lastWithRejoins-scheduled)
		withHealthyDisks = append(withHealthyDisks, p.lastWithHealthyDisk-scheduled)
		bySpan.addSample(getSpanClass(len(commit.affectedHosts)), p.last-scheduled)
		byStage.addSample("schedule_to_send", sent-scheduled)
		byStage.addSample("schedule_to_submit", sent-scheduled-commit.transaction.QueueDelay)
		byStage.addSample("send_to_response", commit.End-sent)
		byStage.addSample("send_to_first_switch", p.first-sent)
		byStage.addSample("first_to_last_switch", p.last-p.first)
		c.report.MaxPropagation = max(c.report.MaxPropagation, workload.ToMilliseconds(p.last-commit.End))
	}
	answersByLabel := samples{}
	var answers []time.Duration
	for _, answer := range c.Enforcements {
		if commit := c.log.findCommit(answer.Version); commit != nil && commit.Start > 0 && answer.Enforced && answer.Host == nil {
			byStage.addSample("send_to_enforced_answer", answer.End-commit.Start)
			if isFullyReachable[commit] && !c.awaitsUnreachableHost(commit) {
				byStage.addSample("send_to_enforced_answer_all_reachable", answer.End-commit.Start)
				if event := c.getEvent(commit.transaction.EventIndex); event != nil {
					answers = append(answers, answer.End-event.At.Duration())
					answersByLabel.addSample(event.Label, answer.End-event.At.Duration())
				}
			}
		}
	}
	c.report.LatencyBySpan, c.report.LatencyByStage = bySpan.summarize(), byStage.summarize()
	c.report.AnswerLatency, c.report.AnswerLatencyByLabel = report.NewDistribution(answers), answersByLabel.summarize()
	c.report.LatencyWithRejoins = report.NewDistribution(withRejoins)
	c.report.HealthyDiskLatency = report.NewDistribution(withHealthyDisks)
	c.countChanges(changes)
	c.countLoad()
	c.summarizeLatencies(changes)
	return changes
}

// awaitsUnreachableHost reports whether the enforcement of commit needs a version that a fault keeps from a switch. That
// includes a switch that left a span earlier and does not know it yet, although commit does not affect it.
func (c *checker) awaitsUnreachableHost(commit *commit) bool {
	return slices.ContainsFunc(c.listRequiredVersions(commit), func(required hostVersion) bool {
		h := &c.hosts[required.host]
		wait := history.Interval{Start: commit.Start, End: h.applied.getTime(required.version)}
		return wait.Start < wait.End && (h.getUnreachableTime(wait.Start) < wait.End || slices.ContainsFunc(h.rejoins, wait.Overlaps))
	})
}

func getSpanClass(span int) string {
	lowest := 0
	for _, highest := range spanLimits {
		if span <= highest {
			return fmt.Sprintf("%04d-%04d", lowest, highest)
		}
		lowest = highest + 1
	}
	return fmt.Sprintf("%04d+", lowest)
}

// countChanges counts the outcomes of the workload's changes, and adds those that failed to changes.
func (c *checker) countChanges(changes changeTimes) {
	transactions := map[int]history.Transaction{}
	for _, transaction := range c.Transactions {
		transactions[transaction.EventIndex] = transaction
	}
	r, duration := c.report, c.Workload.Traffic.Duration.Duration()
	lastResponse, bindings := duration, newFencedBindings(c.Transactions)
	for index := range c.Workload.Events {
		event := &c.Workload.Events[index]
		if !event.IsChange() {
			continue
		}
		transaction, wasSent := transactions[index]
		if !wasSent {
			c.results[CheckCompleteness].markIncomplete("event %d (%s) was never sent", index, event.Type)
		}
		last, refusedCount := getLastAttempt(&transaction), countRefusals(&transaction)
		interval, isCommitted := changes[index]
		expectsConflict := event.Expect == workload.ExpectConflict
		hasFailed := expectsConflict && last.ConflictsWith == "" || !expectsConflict && !isCommitted && !bindings.acceptRejection(&transaction)
		if !isCommitted && !expectsConflict {
			interval = history.Interval{Start: event.At.Duration(), End: last.End}
		}
		r.ChangeCount++
		r.RefusedAttemptCount += refusedCount
		if hasFailed {
			r.FailedChangeCount++
			changes[index] = history.Interval{Start: event.At.Duration(), End: max(c.Manifest.End, event.At.Duration()+revocationBound)}
		}
		if hasFailed || refusedCount > 0 || interval.End-interval.Start > revocationBound {
			r.MissedChangeCount++
		}
		duration, lastResponse = max(duration, event.At.Duration()), max(lastResponse, last.End)
	}
	r.OfferedChangeRate = float64(r.ChangeCount) / duration.Seconds()
	r.AchievedChangeRate = float64(r.ChangeCount-r.FailedChangeCount) / lastResponse.Seconds()
}

// countLoad counts the unrecorded changes, and the refusals for overload.
func (c *checker) countLoad() {
	for _, commits := range c.UnrecordedCommits {
		c.report.UnrecordedChangeCount += commits.Count
		c.report.ThrottledCount += commits.ThrottledCount
	}
	for index := range c.Transactions {
		for _, attempt := range c.Transactions[index].Attempts {
			if attempt.Status == http.StatusTooManyRequests && c.Transactions[index].EventIndex != history.NoEvent {
				c.report.ThrottledCount++
			}
		}
	}
}

// countRefusals returns the number of attempts before the first definite answer, except those that the client hedged.
func countRefusals(transaction *history.Transaction) (count int) {
	for _, attempt := range transaction.Attempts {
		if attempt.Outcome.IsFinal() {
			break
		}
		if isHedged := attempt.IsCanceled && attempt.End-attempt.Start < revocationBound; !isHedged {
			count++
		}
	}
	return count
}

func (c *checker) summarizeLatencies(changes changeTimes) {
	var all []time.Duration
	var bySecond [][]time.Duration
	byLabel, lastByLabel := samples{}, map[string]history.Interval{}
	for index, interval := range changes {
		label, latency, second := c.Workload.Events[index].Label, interval.End-interval.Start, int(interval.Start/time.Second)
		all = append(all, latency)
		byLabel.addSample(label, latency)
		lastByLabel[label] = history.Interval{Start: max(lastByLabel[label].Start, interval.Start), End: max(lastByLabel[label].End, interval.End)}
		for len(bySecond) <= second {
			bySecond = append(bySecond, nil)
		}
		bySecond[second] = append(bySecond[second], latency)
	}
	c.report.Latency, c.report.LatencyByLabel = report.NewDistribution(all), byLabel.summarize()
	for _, latencies := range bySecond {
		c.report.LatencyBySecond = append(c.report.LatencyBySecond, report.NewDistribution(latencies))
	}
	c.report.DrainByLabel = map[string]workload.Milliseconds{}
	for label, last := range lastByLabel {
		c.report.DrainByLabel[label] = workload.ToMilliseconds(last.End - last.Start)
	}
}
