package checker

import (
	"net/http"
	"slices"
	"time"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/lab/workload/parallel"
)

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
	parallel.Run(len(c.log.commits), func(index int) {
		commit := c.log.commits[index]
		commit.propagation = c.checkPropagation(commit, commit.ListAffectedHosts())
	})
	changes, byStage := make(changeTimes, len(c.log.commits)), samples{}
	var withRejoins, withHealthyDisks []time.Duration
	var measured []measuredChange
	for _, commit := range c.log.commits {
		p := &commit.propagation
		event := c.getEvent(commit.transaction.EventIndex)
		if event == nil || !event.IsChange() {
			continue
		}
		scheduled, sent := event.At.Duration(), commit.transaction.Attempts[0].Start
		changes[commit.transaction.EventIndex] = history.Interval{Start: scheduled, End: p.last}
		withRejoins = append(withRejoins, p.lastWithRejoins-scheduled)
		withHealthyDisks = append(withHealthyDisks, p.lastWithHealthyDisk-scheduled)
		measured = append(measured, measuredChange{commit, scheduled})
		byStage.addSample("schedule_to_send", sent-scheduled)
		byStage.addSample("schedule_to_submit", sent-scheduled-commit.transaction.QueueDelay)
		byStage.addSample("send_to_response", commit.End-sent)
		byStage.addSample("send_to_first_switch", p.first-sent)
		byStage.addSample("first_to_last_switch", p.last-p.first)
		c.report.MaxPropagation = max(c.report.MaxPropagation, workload.ToMilliseconds(p.last-commit.End))
	}
	runConcurrently(
		func() { c.measureSpans(measured) },
		func() {
			c.measureAnswers(byStage)
			c.report.LatencyByStage = byStage.summarize()
		},
		func() {
			c.report.LatencyWithRejoins = report.NewDistribution(withRejoins)
			c.report.HealthyDiskLatency = report.NewDistribution(withHealthyDisks)
			c.countLoad()
		},
		func() {
			c.countChanges(changes)
			c.summarizeLatencies(changes)
		},
	)
	return changes
}

// measureAnswers sets the latencies of the answers "enforced", and adds their stages to byStage.
func (c *checker) measureAnswers(byStage samples) {
	commits, isFullyReachable := make([]*commit, len(c.Enforcements)), make([]bool, len(c.Enforcements))
	parallel.Run(len(commits), func(index int) {
		answer := &c.Enforcements[index]
		if commit := c.log.findCommit(answer.Version); commit != nil && commit.Start > 0 && answer.Enforced && answer.Host == nil {
			commits[index] = commit
			isFullyReachable[index] = commit.propagation.reachableCount == commit.propagation.affectedCount && !c.awaitsUnreachableHost(commit)
		}
	})
	byLabel := samples{}
	var all []time.Duration
	for index, commit := range commits {
		if commit == nil {
			continue
		}
		end := c.Enforcements[index].End
		byStage.addSample("send_to_enforced_answer", end-commit.Start)
		if !isFullyReachable[index] {
			continue
		}
		byStage.addSample("send_to_enforced_answer_all_reachable", end-commit.Start)
		if event := c.getEvent(commit.transaction.EventIndex); event != nil {
			all = append(all, end-event.At.Duration())
			byLabel.addSample(event.Label, end-event.At.Duration())
		}
	}
	c.report.AnswerLatency, c.report.AnswerLatencyByLabel = report.NewDistribution(all), byLabel.summarize()
}

// awaitsUnreachableHost reports whether the enforcement of commit needs a version that a fault keeps from a switch. That
// includes a switch that left a span earlier and does not know it yet, although commit does not affect it.
func (c *checker) awaitsUnreachableHost(commit *commit) bool {
	return slices.ContainsFunc(c.listRequiredVersions(commit), func(required hostVersion) bool {
		h := &c.hosts[required.host]
		if len(h.outages) == 0 {
			return false
		}
		wait := history.Interval{Start: commit.Start, End: h.applied.getTime(required.version)}
		return wait.Start < wait.End && (h.getUnreachableTime(wait.Start) < wait.End || slices.ContainsFunc(h.rejoins, wait.Overlaps))
	})
}

// countChanges counts the outcomes of the workload's changes, and adds those that failed to changes.
func (c *checker) countChanges(changes changeTimes) {
	transactions := make([]*history.Transaction, len(c.Workload.Events))
	for index := range c.Transactions {
		if transaction := &c.Transactions[index]; c.getEvent(transaction.EventIndex) != nil {
			transactions[transaction.EventIndex] = transaction
		}
	}
	r, duration := c.report, c.Workload.Traffic.Duration.Duration()
	lastResponse, bindings := duration, newFencedBindings(c.Transactions)
	for index := range c.Workload.Events {
		event := &c.Workload.Events[index]
		if !event.IsChange() {
			continue
		}
		transaction := transactions[index]
		if transaction == nil {
			transaction = &history.Transaction{}
			c.results[CheckCompleteness].markIncomplete("event %d (%s) was never sent", index, event.Type)
		}
		last, refusedCount := getLastAttempt(transaction), countRefusals(transaction)
		interval, isCommitted := changes[index]
		expectsConflict := event.Expect == workload.ExpectConflict
		hasFailed := expectsConflict && last.ConflictsWith == "" || !expectsConflict && !isCommitted && !bindings.acceptRejection(transaction)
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
	c.compareBackgroundWork(changes)
	for _, latencies := range bySecond {
		c.report.LatencyBySecond = append(c.report.LatencyBySecond, report.NewDistribution(latencies))
	}
	c.report.DrainByLabel = map[string]workload.Milliseconds{}
	for label, last := range lastByLabel {
		c.report.DrainByLabel[label] = workload.ToMilliseconds(last.End - last.Start)
	}
}
