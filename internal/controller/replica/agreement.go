package replica

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/platform/wallclock"
)

const (
	stateSummaryFormatVersion = 1
	stateSummaryInterval      = 100 * time.Millisecond
	// stateSummaryTimeout is how long the comparison with a silent replica stays valid.
	stateSummaryTimeout = 2 * time.Second
)

var errStatesDiffer = fmt.Errorf("%w: the replicas' states differ, and no majority confirms this one's", consensus.ErrRefused)

// A stateSummary says that applying the log of ClusterID up to Index gave its sender Version and Hash.
type stateSummary struct {
	FormatVersion int                `json:"format_version"`
	ClusterID     uint64             `json:"cluster_id"`
	Index         uint64             `json:"index"`
	Version       uint64             `json:"version"`
	Hash          intent.VersionHash `json:"hash"`
	// EqualPeers are the voters whose state matched the sender's at the last comparison, the sender included.
	EqualPeers []string `json:"equal_peers"`
	// DifferingPeers are the replicas whose own summary showed the sender a difference. While entries arrive,
	// a replica that has accepted an additional one takes the others for lagging.
	DifferingPeers []string `json:"differing_peers"`
	// CopySources is the sender's agreementMonitor.copySources.
	CopySources map[string]string `json:"copy_sources,omitempty"`
	// UnixMilliseconds is the sender's wall time.
	UnixMilliseconds int64 `json:"unix_milliseconds"`
}

type comparison int

const (
	incomparable comparison = iota
	statesEqual
	statesDiffer
)

// An appliedState is this replica's side of a comparison.
type appliedState struct {
	clusterID, index uint64
	history          intent.HashChain
}

// compareSummary also uses the log indexes, because an entry that only one replica rejects leaves the hashes equal.
func (s appliedState) compareSummary(remote stateSummary) comparison {
	version := s.history.Version()
	switch {
	case s.clusterID == 0 || remote.ClusterID != s.clusterID:
		return incomparable
	case remote.Index <= s.index && remote.Version > version, remote.Index >= s.index && remote.Version < version:
		return statesDiffer
	case remote.Version > version || s.history.IsExpired(remote.Version):
		return incomparable
	case remote.Hash != s.history.GetHash(remote.Version):
		return statesDiffer
	default:
		return statesEqual
	}
}

type peerComparison struct {
	// awaited is the oldest summary that was incomparable, so that a replica that always lags compares too.
	latest, awaited stateSummary
	receiveTime     time.Time
	result          comparison
	resultIndex     uint64 // Of the summary that gave result.
	// differenceIndex is the log index by which the states had differed when that was first seen, or 0 if they do not differ.
	differenceIndex uint64
}

func (p *peerComparison) updateResult(local appliedState) {
	for _, summary := range []stateSummary{p.awaited, p.latest} {
		if result := local.compareSummary(summary); result != incomparable {
			p.result, p.resultIndex, p.awaited = result, summary.Index, p.latest
		}
	}
}

// An agreementMonitor compares this replica's state with its peers'. It stops the replica if a majority has
// another state. While replicas differ and no majority agrees with this one, the replica refuses requests.
type agreementMonitor struct {
	replica            *Replica
	differingPeerCount prometheus.Gauge
	isDisputed         atomic.Bool
	stalls             stallDetector
	clocks             peerClocks

	mutex sync.Mutex
	peers map[string]*peerComparison
	// copySources maps each replica that fetched a snapshot from a disputed one to that source, until all voters agree.
	// The snapshot may contain the fault, so its recipient can contradict the source but not confirm it.
	copySources map[string]string
	copyMarkers map[copyMarker]bool
}

func newAgreementMonitor(r *Replica) *agreementMonitor {
	m := &agreementMonitor{replica: r, peers: map[string]*peerComparison{}, clocks: peerClocks{samples: map[string]clockSample{}}}
	m.copySources, m.copyMarkers = map[string]string{}, map[copyMarker]bool{}
	m.differingPeerCount = promauto.With(r.config.Registerer).NewGauge(prometheus.GaugeOpts{
		Name: "fabric_replica_differing_peers", Help: "Voters whose state differs from this replica's.",
	})
	r.transport.HandleMessage(transport.KindStateSummary, m.receiveSummary)
	r.transport.OnDisconnect(m.removePeer)
	return m
}

func (m *agreementMonitor) checkAgreement() error {
	if m.isDisputed.Load() {
		return errStatesDiffer
	}
	return nil
}

func (m *agreementMonitor) recordSnapshotRequest(replicaName string) (isDisputed bool, _ error) {
	if !m.isDisputed.Load() {
		return false, nil
	}
	marker := copyMarker{recipient: replicaName}
	m.replica.node.ReadAppliedState(func(clusterID, index uint64) { marker.clusterID, marker.index = clusterID, index })
	m.addCopyMarker(marker)
	return true, durable.WriteFile(marker.getPath(m.replica.config.Consensus.Directory), []byte(replicaName), 0o600)
}

func (m *agreementMonitor) receiveSummary(replicaName string, payload []byte) {
	var summary stateSummary
	if json.Unmarshal(payload, &summary) != nil || summary.FormatVersion != stateSummaryFormatVersion {
		return
	}
	m.clocks.recordSample(replicaName, summary.UnixMilliseconds)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peer := m.peers[replicaName]
	if peer == nil || peer.latest.ClusterID != summary.ClusterID {
		peer = &peerComparison{awaited: summary}
		m.peers[replicaName] = peer
	}
	peer.latest, peer.receiveTime = summary, time.Now()
	maps.Copy(m.copySources, summary.CopySources)
}

func (m *agreementMonitor) removePeer(replicaName string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.peers, replicaName)
}

func (m *agreementMonitor) run(ctx context.Context) {
	for ticks := time.Tick(stateSummaryInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			m.replica.DetectStall()
			m.exchangeSummaries()
			m.recordMedianTime()
		}
	}
}

func (m *agreementMonitor) exchangeSummaries() {
	r := m.replica
	var local appliedState
	r.node.ReadAppliedState(func(clusterID, index uint64) { local = appliedState{clusterID, index, r.GetHashChain()} })
	voters := r.node.GetMembership().ListVoters()
	tally := m.compareVoters(local, r.transport.Name(), voters)
	payload, _ := json.Marshal(stateSummary{ // Integers and validated names always encode.
		FormatVersion: stateSummaryFormatVersion, ClusterID: local.clusterID, Index: local.index,
		Version: local.history.Version(), Hash: local.history.GetLastHash(), CopySources: tally.copySources,
		EqualPeers: tally.equal, DifferingPeers: tally.provenDiffering, UnixMilliseconds: wallclock.Now().UnixMilli(),
	})
	r.transport.Broadcast(transport.KindStateSummary, payload)

	m.differingPeerCount.Set(float64(len(tally.differing)))
	isDisputed := len(tally.differing) > 0 && 2*tally.countIndependent(tally.confirming) <= len(voters)
	if wasDisputed := m.isDisputed.Swap(isDisputed); isDisputed && !wasDisputed {
		r.config.Logger.Error("the replicas' states differ", "peers", tally.differing, "version", local.history.Version())
	}
	if 2*tally.countIndependent(tally.opposing) > len(voters) {
		r.node.StopAsDiverged(fmt.Sprintf("its state at log index %d, version %d, differs from that of replicas %v",
			local.index, local.history.Version(), tally.opposing))
	}
	for _, marker := range tally.obsoleteMarkers {
		_ = os.Remove(marker.getPath(r.config.Consensus.Directory)) // A remaining file becomes obsolete again after a restart.
	}
}

// A voterTally holds names of voters by how their state compares with this replica's.
type voterTally struct {
	equal, differing []string
	// confirming omits the equal voters that lag behind a difference, because they equal both of its sides.
	confirming []string
	// provenDiffering omits the voters that only report a difference, so that a report is never echoed.
	provenDiffering []string
	// opposing is the largest group of differing voters that agree with one of them.
	opposing    []string
	copySources map[string]string
	// obsoleteMarkers belong to disputes that this comparison has ended.
	obsoleteMarkers []copyMarker
}

// countIndependent counts the names in group whose state is no copy of another's in group.
func (t voterTally) countIndependent(group []string) int {
	return len(slices.DeleteFunc(slices.Clone(group), func(name string) bool { return slices.Contains(group, t.copySources[name]) }))
}

func (m *agreementMonitor) compareVoters(local appliedState, localName string, voters []consensus.Member) (tally voterTally) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	comparedIndex, differenceIndex := local.index, uint64(0)
	for _, voter := range voters {
		result := incomparable
		if peer := m.peers[voter.Name]; peer != nil && time.Since(peer.receiveTime) < stateSummaryTimeout {
			peer.updateResult(local)
			result, comparedIndex = peer.result, min(comparedIndex, peer.resultIndex)
			if result == statesDiffer {
				tally.provenDiffering = append(tally.provenDiffering, voter.Name)
			} else if peer.latest.ClusterID == local.clusterID && slices.Contains(peer.latest.DifferingPeers, localName) {
				result = statesDiffer
			}
			if result != statesDiffer {
				peer.differenceIndex = 0
			} else if peer.differenceIndex == 0 {
				peer.differenceIndex = min(local.index, peer.latest.Index)
			}
			differenceIndex = max(differenceIndex, peer.differenceIndex)
		}
		if result == statesEqual || voter.Name == localName {
			tally.equal = append(tally.equal, voter.Name)
		} else if result == statesDiffer {
			tally.differing = append(tally.differing, voter.Name)
		}
	}
	tally.confirming = slices.DeleteFunc(slices.Clone(tally.equal), func(name string) bool {
		return name != localName && m.peers[name].resultIndex < differenceIndex
	})
	if len(voters) > 1 && len(tally.equal) == len(voters) {
		clear(m.copySources)
		for marker := range m.copyMarkers {
			// Replicas that replay their logs agree until they reach the disputed entry.
			if marker.clusterID == local.clusterID && marker.index > comparedIndex {
				m.copySources[marker.recipient] = localName
			} else {
				delete(m.copyMarkers, marker)
				tally.obsoleteMarkers = append(tally.obsoleteMarkers, marker)
			}
		}
	}
	tally.copySources = maps.Clone(m.copySources)
	for _, name := range tally.differing {
		equalPeers := m.peers[name].latest.EqualPeers
		group := slices.DeleteFunc(slices.Clone(tally.differing), func(other string) bool { return !slices.Contains(equalPeers, other) })
		if len(group) > len(tally.opposing) {
			tally.opposing = group
		}
	}
	return tally
}
