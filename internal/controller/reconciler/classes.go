package reconciler

import (
	"maps"
	"math"
	"time"

	"norvale.example/fabric/internal/controller/updatelog"
)

// A deltaClass is the scheduling class of a change. It follows from the recent load of the change's network. A wide or
// frequently changed network yields to the others, and loses least by it, because its waiting updates coalesce.
type deltaClass = updatelog.Priority

const (
	classQuiet deltaClass = iota
	classBusy
	classWide
	// classPaced replaces classWide for a tenant's expensive change, whose deltas would saturate what the switches share.
	classPaced
	classCount
)

const (
	// A network's load is the number of hosts that it has affected, decayed by a factor of e in loadTimeConstant.
	loadTimeConstant = time.Second
	busyLoad         = 150
	wideLoad         = 1000
	// Sending bytesPerLoadUnit costs about as much as one more host.
	bytesPerLoadUnit = 16 << 10
)

// classDeferrals is how long the deltas of each class yield to those of classQuiet.
var classDeferrals = [classCount]time.Duration{
	classBusy: 10 * time.Millisecond, classWide: 10 * time.Millisecond, classPaced: 750 * time.Millisecond,
}

// A loadTable holds the load of each network, by id.
type loadTable map[uint64]load

type load struct {
	value      float64
	updateTime time.Time
}

// classifyChange counts change toward the load of the network in which it affects the most hosts.
func (t loadTable) classifyChange(change *updatelog.Change, now time.Time) deltaClass {
	var networkID uint64
	var maxHostCount, hostCount, byteCount int
	for index := range change.Networks {
		network := &change.Networks[index]
		count := network.CountAffectedHosts()
		if count > maxHostCount {
			networkID, maxHostCount = network.NetworkID, count
		}
		hostCount, byteCount = hostCount+count, byteCount+network.GetFanOutSize()
	}
	class := t.addChange(networkID, hostCount, byteCount, now)
	if class == classWide && change.IsPaced {
		return classPaced
	}
	return class
}

// addChange returns the class of a change that sends byteCount bytes in total to hostCount hosts.
func (t loadTable) addChange(networkID uint64, hostCount, byteCount int, now time.Time) deltaClass {
	previous := t[networkID]
	decay := math.Exp(-now.Sub(previous.updateTime).Seconds() / loadTimeConstant.Seconds())
	current := load{previous.value*decay + float64(hostCount+byteCount/bytesPerLoadUnit), now}
	t[networkID] = current
	switch {
	case current.value > wideLoad:
		return classWide
	case current.value > busyLoad:
		return classBusy
	default:
		return classQuiet
	}
}

func (t loadTable) deleteDecayed(now time.Time) {
	maps.DeleteFunc(t, func(_ uint64, l load) bool { return now.Sub(l.updateTime) > 5*loadTimeConstant })
}
