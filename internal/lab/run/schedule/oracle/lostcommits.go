package oracle

import (
	"maps"
	"slices"
	"strings"

	"norvale.example/fabric/client/apitypes"
)

// proofDetail is in the status of a replica that supports no candidate without a certain committed entry.
const proofDetail = "which a witness saw committed"

// IsElectionBlockedByProof reports whether a majority of the members could vote, and lacks a leader only because some of them
// await an entry that a switch or a peer has proved committed.
func IsElectionBlockedByProof(statuses []apitypes.ReplicaStatus) bool {
	var voterCount, activeCount, waitingCount int
	for _, status := range statuses {
		switch status.Role {
		case "leader":
			return false
		case "learner":
			continue
		case "follower", "candidate":
			activeCount++
			if strings.Contains(status.Detail, proofDetail) {
				waitingCount++
			}
		}
		voterCount++
	}
	return activeCount > voterCount/2 && activeCount-waitingCount <= voterCount/2
}

// divergenceDetail is in the status of a replica that has given up its disk, because that holds a lost commit.
const divergenceDetail = "a majority of the replicas has committed other entries"

// IsMajorityLostToDivergence reports whether a minority of the voters is joining because of a lost commit, and the others are no
// majority only because some of them are joining after damage. isDamaged is indexed like statuses.
func IsMajorityLostToDivergence(statuses []apitypes.ReplicaStatus, isDamaged []bool) bool {
	var voterCount, divergedCount, damagedCount int
	for index, status := range statuses {
		switch {
		case status.Role == "leader":
			return false
		case status.Role == "learner":
			continue
		case status.Role != "joining":
		case strings.Contains(status.Detail, divergenceDetail):
			divergedCount++
		case isDamaged[index]:
			damagedCount++
		}
		voterCount++
	}
	remainingCount := voterCount - divergedCount
	return divergedCount > 0 && remainingCount > voterCount/2 && remainingCount-damagedCount <= voterCount/2
}

// IsMajorityLostToFork reports whether every voter either holds one of several histories, none of which a majority has, or is
// joining after damage. A write would then discard the commits of one history. isDiverged, which is indexed like statuses,
// means that the replica has reported another history.
func IsMajorityLostToFork(statuses []apitypes.ReplicaStatus, isDamaged, isDiverged []bool) bool {
	voterCount, holderCounts := 0, map[string]int{} // By state hash.
	for index, status := range statuses {
		switch {
		case status.Role == "learner":
			continue
		case status.Role == "joining" && isDamaged[index]:
		case status.Role != "leader" && isDiverged[index] && status.StateHash != "":
			holderCounts[status.StateHash]++
		default:
			return false
		}
		voterCount++
	}
	return len(holderCounts) > 1 && slices.Max(slices.Collect(maps.Values(holderCounts))) <= voterCount/2
}

// A Machine runs the switch of a host. A clone differs from its original at least in Name.
type Machine struct {
	Name, HostName, IP string
}

// A Leak is the delivery of Flow after a revocation of Scope was called enforced.
type Leak struct {
	Flow             *Flow
	Scope            Scope
	Sender, Receiver Machine
}

// IsHiddenBy reports whether a history without lostPlacements, which precede the revocation, can omit m from the hosts that the
// revocation awaits. m is a machine of l. isHostAwaited means that the history awaits its host, so that only a lost change of
// address can hide it.
func (l Leak) IsHiddenBy(lostPlacements []apitypes.Operation, m Machine, isHostAwaited bool) bool {
	if isHostAwaited && !slices.ContainsFunc(lostPlacements, func(o apitypes.Operation) bool { return o.TunnelAddress == m.IP }) {
		return false
	}
	isBindingLost := func(port *Resource, holder Machine) bool {
		return slices.ContainsFunc(lostPlacements, func(o apitypes.Operation) bool {
			if o.Port != nil {
				o.Name, o.Host = o.Port.Name, o.Port.Host
			}
			return o.Name == port.Deletion.Name && o.Host == holder.HostName || o.TunnelAddress == holder.IP
		})
	}
	isPeeringLost := l.Flow.Peering != nil && slices.ContainsFunc(lostPlacements, func(o apitypes.Operation) bool {
		return o.A == l.Flow.Peering.Deletion.A && o.B == l.Flow.Peering.Deletion.B
	})
	isPortHidden := func(port *Resource) bool {
		isOwnNetworkChanged := slices.ContainsFunc(l.Scope.Resources, func(x *Resource) bool {
			return x.BelongsTo(port.Parents[0]) || port.BelongsTo(x)
		})
		return isBindingLost(port, m) || isPeeringLost && !isOwnNetworkChanged
	}
	if l.Scope.FencedHostName != "" && isBindingLost(l.Flow.Source, l.Sender) {
		return true // A fence affects only the networks that its host is known to hold.
	}
	return (m != l.Sender || isPortHidden(l.Flow.Source)) && (m != l.Receiver || isPortHidden(l.Flow.Destination))
}
