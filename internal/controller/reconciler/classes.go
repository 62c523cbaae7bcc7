package reconciler

import (
	"maps"
	"math"
	"time"

	"norvale.example/fabric/internal/controller/updatelog"
)

// A deltaClass is the scheduling class of a change. It follows from the change's cost: the hosts that it affects, plus the recent
// load of its network. A wide or frequently changed network yields to the others, and loses least by it, because its waiting
// updates coalesce.
type deltaClass = updatelog.Priority

const (
	classQuiet deltaClass = iota
	classBusy
	classWide
	classWider
	classWidest
	// classPaced replaces the wide classes for a tenant's expensive change, whose deltas would saturate what the switches share.
	classPaced
	classCount
)

// deltaClasses has the highest cost of each class, and how long its deltas yield to those of classQuiet.
var deltaClasses = [classCount]struct {
	maxCost  float64
	deferral time.Duration
}{
	classQuiet:  {150, 0},
	classBusy:   {600, 3 * time.Millisecond},
	classWide:   {2400, 10 * time.Millisecond},
	classWider:  {9600, 80 * time.Millisecond},
	classWidest: {math.Inf(1), 200 * time.Millisecond},
	classPaced:  {deferral: 750 * time.Millisecond},
}

const (
	// A network's load decays by a factor of e in loadTimeConstant.
	loadTimeConstant = time.Second
	// An affected host adds only a fraction to the load, because a host has one delta in flight however many changes await it.
	hostsPerLoadUnit = 32
	// Sending bytesPerLoadUnit costs about as much as one more host.
	bytesPerLoadUnit = 16 << 10
)

// A changeCost is the cost of one change to all replicas.
type changeCost struct {
	networkID            uint64 // Of the network with the most affected hosts.
	hostCount, byteCount int
	isPaced              bool
}

func measureChange(change *updatelog.Change) changeCost {
	cost, maxHostCount := changeCost{isPaced: change.IsPaced}, 0
	for index := range change.Networks {
		network := &change.Networks[index]
		hostCount := network.CountAffectedHosts()
		if hostCount > maxHostCount {
			cost.networkID, maxHostCount = network.NetworkID, hostCount
		}
		cost.hostCount, cost.byteCount = cost.hostCount+hostCount, cost.byteCount+network.GetFanOutSize()
	}
	return cost
}

// A loadTable holds the load of each network, by id.
type loadTable map[uint64]load

type load struct {
	value      float64
	updateTime time.Time
}

// addChange returns the class of a change.
func (t loadTable) addChange(cost changeCost, now time.Time) (class deltaClass) {
	previous := t[cost.networkID]
	decay := math.Exp(-now.Sub(previous.updateTime).Seconds() / loadTimeConstant.Seconds())
	current := load{previous.value*decay + float64(cost.hostCount)/hostsPerLoadUnit + float64(cost.byteCount)/bytesPerLoadUnit, now}
	t[cost.networkID] = current
	for float64(cost.hostCount)+current.value > deltaClasses[class].maxCost {
		class++
	}
	if class >= classWide && cost.isPaced {
		return classPaced
	}
	return class
}

func (t loadTable) deleteDecayed(now time.Time) {
	maps.DeleteFunc(t, func(_ uint64, l load) bool { return now.Sub(l.updateTime) > 5*loadTimeConstant })
}
