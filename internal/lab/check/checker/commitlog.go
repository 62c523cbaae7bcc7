package checker

import (
	"cmp"
	"slices"
	"sort"

	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/model"
	"norvale.example/fabric/internal/lab/workload/parallel"
)

// A commit is a transaction that received a version. Its Interval runs from the start of the first attempt
// that was not refused to the end of the first attempt that returned the version.
type commit struct {
	history.Interval
	model.Effect
	transaction *history.Transaction
	attempt     *history.Attempt // The first that returned the version.
	propagation propagation      // Set by measureChanges.
	identities  []history.PortIdentity
}

// A hostVersion is a version that a host has to apply.
type hostVersion struct {
	host    int
	version uint64
}

// A commitLog is the committed transactions in version order, and the model that they build.
type commitLog struct {
	*model.Model
	commits []*commit
	// saved gives the highest version that was certainly committed at a time, and proposed the highest
	// that may have been.
	saved, proposed progress
	// networkVersions lists the versions that affect each network, in order.
	networkVersions map[*model.Network][]uint64
	// departures lists the hosts that left each network's span, in version order.
	departures map[*model.Network][]hostVersion
}

// newCommit returns nil if no attempt of transaction returned a version.
func newCommit(transaction *history.Transaction) *commit {
	start := never
	for index := range transaction.Attempts {
		attempt := &transaction.Attempts[index]
		if attempt.Outcome == history.OutcomeUnknown || attempt.Outcome == history.OutcomeCommitted {
			start = min(start, attempt.Start)
		}
		if attempt.Outcome == history.OutcomeCommitted {
			return &commit{Interval: history.Interval{Start: start, End: attempt.End}, Effect: model.Effect{Version: attempt.Version}, transaction: transaction, attempt: attempt}
		}
	}
	return nil
}

// getLastAttempt returns the last attempt of transaction, or a refused one if there is none.
func getLastAttempt(transaction *history.Transaction) history.Attempt {
	if len(transaction.Attempts) == 0 {
		return history.Attempt{Outcome: history.OutcomeRefused}
	}
	return transaction.Attempts[len(transaction.Attempts)-1]
}

// replayCommits builds c.log, and checks that each commit is valid in the state before it. After a
// lost or reordered change, a later one typically is not.
func (c *checker) replayCommits() {
	c.log = &commitLog{
		Model:           model.New(c.Workload.Topology.ListHostNames()),
		networkVersions: map[*model.Network][]uint64{},
		departures:      map[*model.Network][]hostVersion{},
	}
	for index := range c.Transactions {
		if commit := newCommit(&c.Transactions[index]); commit != nil {
			c.log.commits = append(c.log.commits, commit)
		}
	}
	slices.SortFunc(c.log.commits, func(a, b *commit) int { return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.End, b.End)) })
	for _, identity := range c.PortIdentities {
		if commit := c.log.findCommit(identity.Version); commit != nil {
			commit.identities = append(commit.identities, identity)
		}
	}

	result := c.results[CheckValidCommits]
	result.addChecked(len(c.log.commits))
	var saved, proposed []observation
	latestStart := -never
	for _, commit := range c.log.commits {
		var err error
		if commit.Effect, err = c.log.Apply(commit.Version, commit.transaction.Operations, commit.identities); err != nil {
			result.addViolation("version %d is invalid after the versions before it: %v", commit.Version, err)
		}
		for _, network := range commit.Networks {
			c.log.networkVersions[network] = append(c.log.networkVersions[network], commit.Version)
		}
		latestStart = max(latestStart, commit.Start)
		saved = append(saved, observation{commit.End, commit.Version})
		proposed = append(proposed, observation{latestStart, commit.Version})
	}
	for _, commits := range c.UnrecordedCommits {
		proposed = append(proposed, observation{commits.Start, commits.HighestVersion})
	}
	c.log.saved, c.log.proposed = newProgress(saved), newProgress(proposed)
	c.log.indexDepartures()
}

func (l *commitLog) indexDepartures() {
	type departure struct {
		network *model.Network
		host    int
	}
	byCommit := make([][]departure, len(l.commits))
	parallel.Run(len(l.commits), func(index int) {
		for _, network := range l.commits[index].Networks {
			for _, host := range network.ListDepartures(l.commits[index].Version) {
				byCommit[index] = append(byCommit[index], departure{network, host})
			}
		}
	})
	for index, departures := range byCommit {
		for _, d := range departures {
			l.departures[d.network] = append(l.departures[d.network], hostVersion{d.host, l.commits[index].Version})
		}
	}
}

// findAffectingVersion returns the highest version up to limit that affects host, or 0.
func (l *commitLog) findAffectingVersion(host int, limit uint64) uint64 {
	count := sort.Search(len(l.commits), func(index int) bool { return l.commits[index].Version > limit })
	for _, commit := range slices.Backward(l.commits[:count]) {
		if commit.AffectsHost(host) {
			return commit.Version
		}
	}
	return 0
}

// findCommit returns the commit that has version, or nil.
func (l *commitLog) findCommit(version uint64) *commit {
	index, exists := slices.BinarySearchFunc(l.commits, version, func(c *commit, version uint64) int { return cmp.Compare(c.Version, version) })
	if !exists {
		return nil
	}
	return l.commits[index]
}

// A versionRange holds the versions from lowest to highest, both included.
type versionRange struct {
	lowest, highest uint64
}

// containsVersion reports whether some version in versions satisfies predicate, which may depend only
// on the state of the two networks.
func (l *commitLog) containsVersion(versions versionRange, networks [2]*model.Network, predicate func(version uint64) bool) bool {
	if predicate(versions.lowest) {
		return true
	}
	for _, network := range slices.Compact(networks[:]) {
		changes := l.networkVersions[network]
		changes = changes[:countUpTo(changes, versions.highest)]
		if slices.ContainsFunc(changes[countUpTo(changes, versions.lowest):], predicate) {
			return true
		}
	}
	return false
}
