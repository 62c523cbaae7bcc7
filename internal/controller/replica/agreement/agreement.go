// Package agreement compares a replica's state and clock with those of its peers.
package agreement

import (
	"context"
	"fmt"
	"log/slog"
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
	"norvale.example/fabric/internal/controller/intent/hashchain"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/platform/wallclock"
)

const (
	stateSummaryFormatVersion = 1
	stateSummaryInterval      = 100 * time.Millisecond
	// stateSummaryTimeout is how long the comparison with a silent replica stays valid.
	stateSummaryTimeout = 2 * time.Second
)

// ErrStatesDiffer refuses a request while the replica is disputed.
var ErrStatesDiffer = fmt.Errorf("%w: the replicas' states differ, and no majority confirms this one's", consensus.ErrRefused)

// A stateSummary says that applying the log of ClusterID up to Index gave its sender Version and Hash.
type stateSummary struct {
	FormatVersion int            `json:"format_version"`
	ClusterID     uint64         `json:"cluster_id"`
	Index         uint64         `json:"index"`
	Version       uint64         `json:"version"`
	Hash          hashchain.Hash `json:"hash"`
	// EqualPeers are the voters whose state matched the sender's at the last comparison, the sender included.
	EqualPeers []string `json:"equal_peers"`
	// DifferingPeers are the replicas whose own summary showed the sender a difference. While entries arrive,
	// a replica that has accepted an additional one takes the others for lagging.
	DifferingPeers []string `json:"differing_peers"`
	// CopySources is the sender's Monitor.copySources.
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
	history          hashchain.Chain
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

// Node is the part of consensus.Node that a Monitor uses.
type Node interface {
	ReadAppliedState(read func(clusterID, index uint64))
	GetMembership() consensus.Membership
	WaitCurrent(ctx context.Context) error
	StopAsDiverged(reason string)
}

// Peers is the part of transport.Transport that a Monitor uses.
type Peers interface {
	Name() string
	Broadcast(kind transport.Kind, payload []byte)
	HandleMessage(kind transport.Kind, handler func(from string, payload []byte))
	OnDisconnect(callback func(name string))
}

// Config holds the dependencies of a Monitor.
type Config struct {
	// Directory is that of the consensus log. It also holds the copy markers.
	Directory string
	Peers     Peers
	// GetHashChain and GetLastCommitTime describe the last version that the replica has applied.
	GetHashChain      func() hashchain.Chain
	GetLastCommitTime func() time.Time
	Registerer        prometheus.Registerer
	Logger            *slog.Logger
}

// A Monitor compares this replica's state with its peers'. It stops the replica if a majority has
// another state. While replicas differ and no majority agrees with this one, the replica refuses requests.
type Monitor struct {
	config             Config
	node               Node
	startTime          time.Time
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

// NewMonitor reads the copy markers in config.Directory.
func NewMonitor(config Config) (*Monitor, error) {
	m := &Monitor{config: config, startTime: time.Now(), peers: map[string]*peerComparison{}, clocks: peerClocks{samples: map[string]clockSample{}}}
	m.copySources, m.copyMarkers = map[string]string{}, map[copyMarker]bool{}
	m.differingPeerCount = promauto.With(config.Registerer).NewGauge(prometheus.GaugeOpts{
		Name: "fabric_replica_differing_peers", Help: "Voters whose state differs from this replica's.",
	})
	config.Peers.HandleMessage(transport.KindStateSummary, m.receiveSummary)
	config.Peers.OnDisconnect(m.removePeer)
	return m, m.loadCopyMarkers()
}

// SetNode precedes Run. It is separate from NewMonitor, because the node's configuration has RecordSnapshotRequest.
func (m *Monitor) SetNode(node Node) { m.node = node }

// CheckAgreement returns ErrStatesDiffer while the replicas' states differ and no majority confirms this one's.
func (m *Monitor) CheckAgreement() error {
	if m.isDisputed.Load() {
		return ErrStatesDiffer
	}
	return nil
}

// RecordSnapshotRequest implements consensus.Config.OnSnapshotRequest.
func (m *Monitor) RecordSnapshotRequest(replicaName string) (isDisputed bool, _ error) {
	if !m.isDisputed.Load() {
		return false, nil
	}
	marker := copyMarker{recipient: replicaName}
	m.node.ReadAppliedState(func(clusterID, index uint64) { marker.clusterID, marker.index = clusterID, index })
	m.addCopyMarker(marker)
	return true, durable.WriteFile(marker.getPath(m.config.Directory), []byte(replicaName), 0o600)
}

func (m *Monitor) receiveSummary(replicaName string, payload []byte) {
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

func (m *Monitor) removePeer(replicaName string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.peers, replicaName)
}

// Run exchanges summaries with the peers until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for ticks := time.Tick(stateSummaryInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			m.DetectStall(time.Now())
			m.exchangeSummaries()
			m.recordMedianTime()
		}
	}
}

func (m *Monitor) exchangeSummaries() {
	var local appliedState
	m.node.ReadAppliedState(func(clusterID, index uint64) { local = appliedState{clusterID, index, m.config.GetHashChain()} })
	voters := m.node.GetMembership().ListVoters()
	tally := m.compareVoters(local, m.config.Peers.Name(), voters)
	payload, _ := json.Marshal(stateSummary{ // Integers and validated names always encode.
		FormatVersion: stateSummaryFormatVersion, ClusterID: local.clusterID, Index: local.index,
		Version: local.history.Version(), Hash: local.history.GetLastHash(), CopySources: tally.copySources,
		EqualPeers: tally.equal, DifferingPeers: tally.provenDiffering, UnixMilliseconds: wallclock.Now().UnixMilli(),
	})
	m.config.Peers.Broadcast(transport.KindStateSummary, payload)

	m.differingPeerCount.Set(float64(len(tally.differing)))
	isDisputed := len(tally.differing) > 0 && 2*tally.countIndependent(tally.confirming) <= len(voters)
	if wasDisputed := m.isDisputed.Swap(isDisputed); isDisputed && !wasDisputed {
		m.config.Logger.Error("the replicas' states differ", "peers", tally.differing, "version", local.history.Version())
	}
	if 2*tally.countIndependent(tally.opposing) > len(voters) {
		m.node.StopAsDiverged(fmt.Sprintf("its state at log index %d, version %d, differs from that of replicas %v",
			local.index, local.history.Version(), tally.opposing))
	}
	for _, marker := range tally.obsoleteMarkers {
		_ = os.Remove(marker.getPath(m.config.Directory)) // A remaining file becomes obsolete again after a restart.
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

func (m *Monitor) compareVoters(local appliedState, localName string, voters []consensus.Member) (tally voterTally) {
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
