// Package placement decides which switches a replica redirects, and to which other replica. It does no I/O.
//
// Each replica plans for its own streams. Relays balance among themselves, and so do voters while no relay runs. Otherwise a voter
// gives all of its switches to the relays that have room. A replica that is slower than its peers limits its own share.
// See journal/placement.md.
//
// Invariants:
//   - A replica's failure and recovery move only the switches that left it, and ask each of them once.
//   - The rate of redirects follows the rate at which they complete.
//   - Nothing moves while a replica lags. The more often a lag follows redirects, the longer the next ones wait.
//     The lag of a replica that catches up after an outage does not count for that wait.
package placement

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// Interval is the period at which the caller must call PlanRedirects.
	Interval = 250 * time.Millisecond
	// failureDetectionDelay bounds the time between a switch's failover and the stream counts' showing the failure, in either order.
	failureDetectionDelay = 3 * time.Second
	// For recoveryPeriod after its failure, a replica gets only displaced switches.
	recoveryPeriod = time.Minute
	// minImbalance keeps a small fabric from moving switches at all.
	minImbalance     = 8
	toleranceDivisor = 8
	// Returns end at a deficit of one in returnDivisor streams. Replacing a few declined ones would move switches seconds later.
	returnDivisor = 128
	// Each interval moves at most one in redirectDivisor of the difference between two replicas, apart from displaced switches.
	redirectDivisor = 16
	// One in headroomDivisor of a replica's capacity is left to the redirects of the other replicas.
	headroomDivisor = 16
)

// A Replica is what the local replica knows about a member that serves switches.
type Replica struct {
	// Address is that for switches.
	Address                       string
	IsRelay, IsRunning, IsLagging bool
	// IsStopping is set while the replica hands its switches over.
	IsStopping bool
	// StreamCapacity is 0 if it is unknown. It includes the replica's result of GetStreamLimit.
	StreamCount, StreamCapacity int
	// DeliveryDelay is the mean time that its deltas of the last interval spent in queues, or 0 if that is unknown.
	DeliveryDelay time.Duration
}

// getFreeCapacity returns how many more streams may be redirected to the replica. The result can be negative.
func (r Replica) getFreeCapacity() int {
	switch {
	case !r.IsRunning || r.IsStopping:
		return 0
	case r.StreamCapacity == 0:
		return math.MaxInt
	}
	return r.StreamCapacity - r.StreamCapacity/headroomDivisor - r.StreamCount
}

func (r Replica) hasRoom() bool { return r.getFreeCapacity() > 0 }

// A View holds the members at one instant.
type View struct {
	Local Replica
	Peers []Replica
}

// A Stream is a switch's stream to the local replica.
type Stream interface {
	comparable
	// GetOrigin returns when the stream began, and the address of the replica whose stream the switch had lost, if any.
	GetOrigin() (previousAddress string, helloTime time.Time)
	IsClosed() bool
}

// A peerHistory is what a Planner remembers of another replica.
type peerHistory struct {
	// isDepleted is set from the replica's failure, or from a large deficit of streams, until its displaced switches have returned.
	isDepleted bool
	// balancedTime is when it last was not depleted, or zero.
	balancedTime time.Time
	failureTime  time.Time
	wasRunning   bool
	outageDetector
}

// hasLastingDeficit reports whether the replica has been depleted for failureDetectionDelay. A shorter deficit can result from a
// failover that raised the local count before the reports showed the failure, or the other survivors' counts.
func (h *peerHistory) hasLastingDeficit(now time.Time) bool {
	return h.isDepleted && now.Sub(h.balancedTime) >= failureDetectionDelay
}

// A Planner holds one replica's history of redirects. The zero value is ready for use. It is not safe for concurrent use.
type Planner[S Stream] struct {
	peers       map[string]*peerHistory // By address.
	failureTime time.Time               // When a running peer last stopped.
	// localOutage takes the local replica for running while it hears any peer.
	localOutage outageDetector
	pacer[S]
	speedLimiter
}

// PlanRedirects returns the streams to redirect now, by the address of their target. It calls listStreams only if some may move.
func (p *Planner[S]) PlanRedirects(now time.Time, view View, listStreams func() []S) map[string][]S {
	p.observePeers(now, view)
	isLagging, isOverloaded := p.classifyLag(now, view)
	quota := p.updateQuota(now, isOverloaded)
	listRunning := func(isRelay bool) []Replica {
		return slices.DeleteFunc(slices.Clone(view.Peers), func(peer Replica) bool { return !peer.IsRunning || peer.IsRelay != isRelay })
	}
	peers := listRunning(view.Local.IsRelay)
	p.updateStreamLimit(now, view.Local, peers)
	// Right after a failure, the counts lack the switches that have yet to fail over.
	if isLagging || quota == 0 || view.Local.StreamCount == 0 || now.Sub(p.failureTime) < failureDetectionDelay {
		return nil
	}
	p.planned = nil
	quota, returnQuota := min(quota, maxRedirectCount), quota
	maxCount := maxReturnCount
	if slices.ContainsFunc(append(slices.Clone(peers), view.Local), func(replica Replica) bool { return replica.DeliveryDelay > maxReturnDelay }) {
		maxCount = maxRedirectCount
	}
	if relays := listRunning(true); len(relays) > 0 && !view.Local.IsRelay {
		p.planEvacuation(now, relays, quota, listStreams)
	} else if p.isShedding {
		p.planEvacuation(now, peers, min(quota, view.Local.StreamCount-p.streamLimit-p.pendingCount), listStreams)
	} else {
		p.planBalance(now, view.Local, peers, min(returnQuota, shareQuota(maxCount, len(peers))), listStreams)
	}
	return p.planned
}

// shareQuota returns one replica's part of count, so that a target gets at most twice that from all of its peers.
func shareQuota(count, peerCount int) int { return min(count, max(1, 2*count/max(peerCount, 1))) }

// getTolerance returns the difference from localCount that moves no switch, so that host churn moves no other.
func getTolerance(localCount int) int { return max(minImbalance, localCount/toleranceDivisor) }

func (p *Planner[S]) observePeers(now time.Time, view View) {
	previous := p.peers
	p.peers = map[string]*peerHistory{}
	for _, peer := range view.Peers {
		history := cmp.Or(previous[peer.Address], &peerHistory{isDepleted: true})
		if !peer.IsRunning && history.wasRunning {
			p.failureTime = now
		}
		// A replica that has never had its share, such as a new one, has no displaced switches to wait for.
		// isDepleted does not identify it, because a stopping replica closes its streams before its reports end.
		if !peer.IsRunning && !history.balancedTime.IsZero() {
			history.failureTime = now
		}
		deficit := view.Local.StreamCount - peer.StreamCount
		awaitsReturns := history.isDepleted && deficit > max(minImbalance, view.Local.StreamCount/returnDivisor)
		history.isDepleted = !peer.IsRunning || deficit > getTolerance(view.Local.StreamCount) || awaitsReturns
		if !history.isDepleted {
			history.balancedTime = now
		}
		history.wasRunning, p.peers[peer.Address] = peer.IsRunning, history
	}
}

// classifyLag reports whether any replica lags, and whether any does so without a recent outage that explains it.
func (p *Planner[S]) classifyLag(now time.Time, view View) (isLagging, isOverloaded bool) {
	for _, peer := range view.Peers {
		history := p.peers[peer.Address]
		isRecovering := history.detectRecovery(now, peer.IsRunning && !peer.IsStopping)
		p.recordOutage(history.getChangeTime())
		if peer.IsRunning && peer.IsLagging {
			isLagging, isOverloaded = true, isOverloaded || !isRecovering
		}
	}
	isRecovering := p.localOutage.detectRecovery(now, slices.ContainsFunc(view.Peers, func(peer Replica) bool { return peer.IsRunning }))
	p.recordOutage(p.localOutage.getChangeTime())
	return isLagging || view.Local.IsLagging, isOverloaded || view.Local.IsLagging && !isRecovering
}

// findDisplacement returns the address of the depleted replica that the switch of stream has left, or "".
func (p *Planner[S]) findDisplacement(stream S) string {
	address, helloTime := stream.GetOrigin()
	if history := p.peers[address]; history != nil && history.isDepleted && helloTime.After(history.balancedTime.Add(-failureDetectionDelay)) {
		return address
	}
	return ""
}

func compareStreamCounts(a, b Replica) int { return cmp.Compare(a.StreamCount, b.StreamCount) }

// planEvacuation gives each of at most quota streams to the one of targets that has the fewest.
func (p *Planner[S]) planEvacuation(now time.Time, targets []Replica, quota int, listStreams func() []S) {
	if quota <= 0 || !slices.ContainsFunc(targets, Replica.hasRoom) {
		return
	}
	for _, stream := range listStreams() {
		if targets = slices.DeleteFunc(targets, func(target Replica) bool { return !target.hasRoom() }); quota == 0 || len(targets) == 0 {
			return
		}
		if p.mayRedirect(stream) || p.mayRepeatFirstRedirect(stream) {
			slices.SortFunc(targets, compareStreamCounts)
			p.addRedirect(now, stream, targets[0].Address)
			targets[0].StreamCount, quota = targets[0].StreamCount+1, quota-1
		}
	}
}

// planBalance first returns displaced switches to those of peers that are depleted. Without any, it moves other switches.
func (p *Planner[S]) planBalance(now time.Time, local Replica, peers []Replica, quota int, listStreams func() []S) {
	totalCount := local.StreamCount
	for _, peer := range peers {
		totalCount += peer.StreamCount
	}
	meanCount, sourceCount := totalCount/(len(peers)+1), len(peers)
	peers = slices.DeleteFunc(peers, func(peer Replica) bool { return !p.peers[peer.Address].hasLastingDeficit(now) || !peer.hasRoom() })
	if len(peers) == 0 {
		return
	}
	var displaced, residents []S
	residentCount := 0
	for _, stream := range listStreams() {
		switch address := p.findDisplacement(stream); {
		case address == "" || p.wasRedirected(stream): // A switch that has declined counts like any other.
			if residentCount++; p.mayRedirect(stream) {
				residents = append(residents, stream)
			}
		case slices.ContainsFunc(peers, func(peer Replica) bool { return peer.Address == address }):
			displaced = append(displaced, stream)
		}
	}
	slices.SortFunc(peers, compareStreamCounts)
	p.planReturns(now, local.StreamCount, slices.Clone(peers), displaced[:min(len(displaced), quota)])
	for _, peer := range peers {
		history, deficit := p.peers[peer.Address], local.StreamCount-peer.StreamCount
		if len(displaced) == 0 && deficit <= getTolerance(local.StreamCount) {
			history.isDepleted = false
		}
		deficit -= 2 * p.pendingCount
		if len(p.planned) == 0 && deficit > getTolerance(local.StreamCount) && now.Sub(history.failureTime) >= recoveryPeriod {
			// All other replicas fill the peer at once, and their redirects take more than one interval.
			count := min(len(residents), quota, shareQuota(maxRedirectCount, sourceCount), 1+deficit/redirectDivisor,
				residentCount-meanCount-p.pendingCount, 1+peer.getFreeCapacity()/(2*sourceCount))
			for _, stream := range residents[:max(0, count)] {
				p.addRedirect(now, stream, peer.Address)
			}
		}
	}
}

// planReturns gives each displaced stream to the one of peers that has the fewest, which need not be the one that it has left.
// A Hello names only the latest failed replica, so an earlier one would otherwise stay depleted. It modifies peers.
func (p *Planner[S]) planReturns(now time.Time, localCount int, peers []Replica, displaced []S) {
	localCount -= 2 * p.pendingCount
	for _, stream := range displaced {
		peers = slices.DeleteFunc(peers, func(peer Replica) bool { return !peer.hasRoom() })
		if slices.SortStableFunc(peers, compareStreamCounts); len(peers) == 0 || localCount-peers[0].StreamCount < 2 {
			return
		}
		p.addRedirect(now, stream, peers[0].Address)
		peers[0].StreamCount, localCount = peers[0].StreamCount+1, localCount-1
	}
}
