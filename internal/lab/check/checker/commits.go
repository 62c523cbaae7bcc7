package checker

import (
	"cmp"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload"
	"norvale.example/fabric/internal/lab/workload/parallel"
)

func (c *checker) checkCommits() {
	c.checkVersionOrder()
	c.checkTenantOrder()
	c.checkSingleApplication()
	c.checkMinorityRefusal()
}

// checkVersionOrder checks that versions are unique and in real-time order.
func (c *checker) checkVersionOrder() {
	result := c.results[CheckVersionOrder]
	result.addChecked(len(c.log.commits))
	for index, commit := range c.log.commits {
		if index > 0 && c.log.commits[index-1].Version == commit.Version {
			result.addViolation("version %d was returned for two transactions, at %v and %v", commit.Version, c.log.commits[index-1].End, commit.End)
		} else if saved := c.log.saved.getVersion(commit.Start - 1); saved > commit.Version {
			result.addViolation("a transaction sent at %v got version %d, after version %d had been returned", commit.Start, commit.Version, saved)
		}
	}
}

// checkTenantOrder checks that the versions of each tenant's changes rise in file order, and that no batch is accepted
// after a later one of its session.
func (c *checker) checkTenantOrder() {
	result, lastEventIndexes := c.results[CheckTenantOrder], map[string]int{}
	for _, commit := range c.log.commits {
		index := commit.transaction.EventIndex
		event := c.getEvent(index)
		if event == nil || !event.IsChange() {
			continue
		}
		result.addChecked(1)
		if lastIndex := lastEventIndexes[event.Tenant]; index < lastIndex {
			result.addViolation("event %d of tenant %q got version %d, above that of its later event %d",
				index, event.Tenant, commit.Version, lastIndex)
		}
		lastEventIndexes[event.Tenant] = index
	}
	for _, batch := range c.StaleBatches {
		result.addChecked(1)
		if batch.Outcome == history.OutcomeCommitted {
			result.addViolation("replica %d accepted a batch of session %q at %v, after the later batch %d",
				batch.Replica, batch.Session, batch.End, batch.LaterSequence)
		}
	}
}

// checkSingleApplication checks that every retry returns the first result, and that every version
// belongs to a transaction. A retry that is applied twice leaves a version that no client received.
func (c *checker) checkSingleApplication() {
	result := c.results[CheckSingleApplication]
	result.addChecked(len(c.Transactions))
	var unknownCount uint64
	for index := range c.Transactions {
		transaction := &c.Transactions[index]
		if commit := newCommit(transaction); commit != nil {
			for _, attempt := range transaction.Attempts {
				if attempt.Outcome == history.OutcomeRejected || attempt.Outcome == history.OutcomeCommitted && attempt.Version != commit.Version {
					result.addViolation("a retry of version %d was %s at %v (version %d, error %q)", commit.Version, attempt.Outcome, attempt.End, attempt.Version, attempt.Error)
				}
			}
		} else if last := getLastAttempt(transaction); last.Outcome != history.OutcomeRejected && slices.ContainsFunc(transaction.Attempts, isUnknown) {
			unknownCount++
			c.hasUnknownOutcomes = true
			result.markIncomplete("the outcome of event %d is still unknown at %v: %s", transaction.EventIndex, last.End, last.Error)
		}
	}
	c.checkVersionGaps(unknownCount)
}

// checkVersionGaps checks that the commits without a known version suffice for the gaps between the known versions.
func (c *checker) checkVersionGaps(unknownCount uint64) {
	result := c.results[CheckSingleApplication]
	var versions []uint64
	for _, commit := range c.log.commits {
		versions = append(versions, commit.Version)
	}
	for _, commits := range c.UnrecordedCommits {
		if commits.Count > 0 {
			versions = append(versions, commits.HighestVersion)
			unknownCount += uint64(commits.Count - 1)
		}
	}
	slices.Sort(versions)
	for index := 1; index < len(versions); index++ {
		previous, next := versions[index-1], versions[index]
		if gap := max(next-previous, 1) - 1; gap > unknownCount {
			result.addViolation("no transaction received the versions between %d and %d", previous, next)
		} else {
			unknownCount -= gap
		}
	}
}

func isUnknown(attempt history.Attempt) bool {
	return attempt.Outcome == history.OutcomeUnknown
}

// checkMinorityRefusal checks that nothing is committed without a quorum, or through an isolated replica.
func (c *checker) checkMinorityRefusal() {
	result := c.results[CheckMinorityRefusal]
	for _, transaction := range c.Transactions {
		for _, attempt := range transaction.Attempts {
			if c.replicas.isInMinority(attempt.Replica, history.Interval{Start: attempt.Start, End: attempt.Start}) {
				result.addChecked(1)
			}
		}
	}
	for _, commit := range c.log.commits {
		replica := commit.attempt.Replica
		if commit.Start != commit.attempt.Start {
			replica = unknownReplica // An earlier attempt may have committed it.
		}
		if c.replicas.isInMinority(replica, commit.Interval) {
			result.addViolation("replica %d committed version %d between %v and %v without a quorum", commit.attempt.Replica, commit.Version, commit.Start, commit.End)
		}
	}
}

// checkConflicts checks that no version holds two conflicting rules, and that each rejection for a
// conflict names a rule that does conflict.
func (c *checker) checkConflicts() {
	result := c.results[CheckConflicts]
	parallel.Run(len(c.log.commits), func(index int) {
		commit := c.log.commits[index]
		for _, key := range commit.Keys {
			if key.Kind != history.KindRule {
				continue
			}
			if rule := c.log.FindRule(commit.Version, key.Tenant, key.Name); rule != nil {
				result.addChecked(1)
				if conflicts := c.listConflicts(commit.Version, key.Tenant, rule); len(conflicts) > 0 {
					result.addViolation("version %d holds rule %s/%s, which conflicts with %v", commit.Version, key.Tenant, key.Name, conflicts)
				}
			}
		}
	})
	commitsByTenant := map[string][]*commit{}
	for _, commit := range c.log.commits {
		if event := c.getEvent(commit.transaction.EventIndex); event != nil && event.IsChange() {
			commitsByTenant[event.Tenant] = append(commitsByTenant[event.Tenant], commit)
		}
	}
	for index := range c.Transactions {
		transaction := &c.Transactions[index]
		last, event := getLastAttempt(transaction), c.getEvent(transaction.EventIndex)
		if last.ConflictsWith != "" {
			result.addChecked(1)
			versions := c.getRejectionVersions(transaction, commitsByTenant)
			if !c.hasConflict(transaction.Operations, versions, last.ConflictsWith) {
				result.addViolation("event %d was rejected at %v naming rule %q, which does not conflict with it", transaction.EventIndex, last.End, last.ConflictsWith)
			} else if event != nil && event.ConflictsWith != "" && !c.hasConflict(transaction.Operations, versions, event.ConflictsWith) {
				// If several rules conflict, the controller may name any of them.
				result.addViolation("event %d expects a conflict with rule %q, but conflicts with %q instead", transaction.EventIndex, event.ConflictsWith, last.ConflictsWith)
			}
		} else if last.Outcome.IsFinal() && event != nil && event.Expect == workload.ExpectConflict {
			result.addViolation("event %d expects a conflict, but was %s without conflicts_with (status %d)", transaction.EventIndex, last.Outcome, last.Status)
		}
	}
}

func (c *checker) listConflicts(version uint64, tenant string, rule *model.Rule) []string {
	if network := c.log.FindNetwork(version, tenant, rule.Network); network != nil {
		return network.ListConflicts(version, rule)
	}
	return nil
}

// hasConflict reports whether a rule of operations conflicts with the rule ruleName, in some version that
// was current during interval. The model holds only committed rules, so a conflict among the operations
// themselves is accepted.
func (c *checker) hasConflict(operations []client.Operation, versions versionRange, ruleName string) bool {
	for _, operation := range operations {
		if operation.Rule == nil {
			continue
		}
		rule, err := model.ParseRule(*operation.Rule)
		if err != nil {
			continue
		}
		if len(operations) > 1 && rule.Name == ruleName {
			return true
		}
		for version := versions.lowest; version <= versions.highest; version++ {
			if slices.Contains(c.listConflicts(version, operation.Tenant, rule), ruleName) {
				return true
			}
		}
	}
	return false
}

// getRejectionVersions returns the versions whose state may have rejected transaction.
func (c *checker) getRejectionVersions(transaction *history.Transaction, commitsByTenant map[string][]*commit) versionRange {
	interval := getLastAttempt(transaction).Interval
	if unknownIndex := slices.IndexFunc(transaction.Attempts, isUnknown); unknownIndex >= 0 {
		interval.Start = transaction.Attempts[unknownIndex].Start // A retry returns the stored rejection of that attempt.
	}
	versions := versionRange{c.log.saved.getVersion(interval.Start), c.log.proposed.getVersion(interval.End)}
	event := c.getEvent(transaction.EventIndex)
	if event == nil {
		return versions
	}
	// The transactions of a batch share one interval, so only the tenant's order separates them.
	commits := commitsByTenant[event.Tenant]
	nextIndex, _ := slices.BinarySearchFunc(commits, transaction.EventIndex, func(candidate *commit, eventIndex int) int {
		return cmp.Compare(candidate.transaction.EventIndex, eventIndex)
	})
	if nextIndex > 0 {
		versions.lowest = max(versions.lowest, commits[nextIndex-1].Version)
	}
	if nextIndex < len(commits) {
		versions.highest = min(versions.highest, commits[nextIndex].Version-1)
	}
	return versions
}
