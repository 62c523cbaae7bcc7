package reconciler

import (
	"maps"
	"math"
	"time"
)

const (
	// A change is due deferralPerHost later for each host that its network has recently affected.
	deferralPerHost = time.Millisecond
	maxDeferral     = 500 * time.Millisecond
	// loadTimeConstant is the time in which a network's load decays by a factor of e.
	loadTimeConstant = time.Second
)

// A loadTable holds the recent fan-out of each network, by id. A wide or frequently changed network
// yields to the others, and loses least by it, because its waiting updates coalesce.
type loadTable map[uint64]load

type load struct {
	hostCount  float64
	updateTime time.Time
}

// addChange returns the due time of a change that affects hostCount hosts.
func (t loadTable) addChange(networkID uint64, hostCount int, now time.Time) time.Time {
	previous := t[networkID]
	decay := math.Exp(-now.Sub(previous.updateTime).Seconds() / loadTimeConstant.Seconds())
	current := load{previous.hostCount*decay + float64(hostCount), now}
	t[networkID] = current
	return now.Add(min(time.Duration(current.hostCount)*deferralPerHost, maxDeferral))
}

func (t loadTable) deleteDecayed(now time.Time) {
	maps.DeleteFunc(t, func(_ uint64, l load) bool { return now.Sub(l.updateTime) > 5*loadTimeConstant })
}
