package consensus

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	proposalDuration, logWriteDuration, snapshotDuration prometheus.Histogram
	leaderChangeCount, joinCount, lostCommitReportCount  prometheus.Counter
	snapshotByteCount                                    *prometheus.CounterVec
}

func newMetrics(n *Node) *metrics {
	const prefix = "fabric_consensus_"
	factory := promauto.With(n.config.Registerer)
	newHistogram := func(name, help string) prometheus.Histogram {
		buckets := prometheus.ExponentialBuckets(125e-6, 2, 17)
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: buckets})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	addGauge := func(name, help string, getValue func(Status) uint64) {
		options := prometheus.GaugeOpts{Name: prefix + name, Help: help}
		factory.NewGaugeFunc(options, func() float64 { return float64(getValue(n.GetStatus())) })
	}
	addFlag := func(name, help string, isSet func(Status) bool) {
		addGauge(name, help, func(status Status) uint64 {
			if isSet(status) {
				return 1
			}
			return 0
		})
	}
	addFlag("has_quorum", "1 if this replica is in contact with a leader and a majority, and has seen the expected number of voters.",
		func(s Status) bool { return s.HasQuorum && n.isComplete() })
	addFlag("is_leader", "1 if this replica is the leader.", func(s Status) bool { return s.Role == RoleLeader })
	addFlag("is_follower", "1 if this replica is a voter that follows a leader, or awaits one.", func(s Status) bool { return s.Role == RoleFollower })
	addFlag("storage_failed", "1 if this replica cannot write to its data directory.",
		func(s Status) bool { return s.Role == RoleStorageFailed || s.HasFailedSnapshot })
	addGauge("term", "The current Raft term.", func(s Status) uint64 { return s.Term })
	addGauge("commit_index", "The last log index known to be committed.", func(s Status) uint64 { return s.CommitIndex })
	addGauge("applied_index", "The last log index applied.", func(s Status) uint64 { return s.AppliedIndex })
	addGauge("voters", "Replicas that count toward a majority.", func(Status) uint64 { return uint64(len(n.GetMembership().ListVoters())) })
	addGauge("reachable_voters", "Voters from which this replica receives messages, itself included. A leader counts only those that replicate.",
		func(Status) uint64 { return n.countReachableVoters() })
	addGauge("unreachable_learners", "Replicas that do not vote yet, and from which this replica receives no messages.",
		func(Status) uint64 { return n.countUnreachable(n.GetMembership().ListNonRelays()) })
	addGauge("relays", "Members that serve switches and never vote.", func(Status) uint64 { return uint64(len(n.GetMembership().ListRelays())) })
	addFlag("is_relay", "1 if this replica is a relay.", func(Status) bool { return n.config.IsRelay })
	if !n.config.IsRelay { // Relays do not connect to each other.
		addGauge("unreachable_relays", "Relays from which this replica receives no messages.",
			func(Status) uint64 { return n.countUnreachable(n.GetMembership().ListRelays()) })
	}
	return &metrics{
		proposalDuration: newHistogram("proposal_duration_seconds", "Time from a proposal to its local result."),
		logWriteDuration: newHistogram("log_write_duration_seconds", "Time to write and sync one group commit."),
		snapshotDuration: newHistogram("snapshot_duration_seconds", "Time to save a snapshot in the background."),
		snapshotByteCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "snapshot_bytes_total", Help: "Bytes of the snapshots that this replica has written, by kind: full or increment.",
		}, []string{"kind"}),
		leaderChangeCount: newCounter("leader_changes_total", "Times that this replica learned of a leader."),
		joinCount:         newCounter("joins_total", "Times that this replica obtained a new Raft id."),
		lostCommitReportCount: newCounter("diverged_witnesses_total",
			"Reports by switches or peers of a committed entry that this cluster lost."),
	}
}

func observeDuration(histogram prometheus.Histogram, startTime time.Time) {
	histogram.Observe(time.Since(startTime).Seconds())
}
