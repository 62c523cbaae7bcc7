package reconciler

import (
	"iter"
	"slices"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// A Change is the compiled form of one version.
type Change struct {
	Version uint64
	// IsPaced selects classPaced instead of classWide.
	IsPaced bool

	deliveries []delivery
	hostIDs    []uint64 // The hosts of each delivery in turn.
	// The change counts toward the load of the network of its largest delivery.
	networkID    uint64
	maxHostCount int
	byteCount    int // Of all deliveries to all their hosts.
}

type delivery struct {
	update    flowtable.Update
	hostCount int
}

// AddUpdate addresses update to at most maxHostCount hosts. An empty update still needs their acknowledgment.
func (c *Change) AddUpdate(update flowtable.Update, hostIDs iter.Seq[uint64], maxHostCount int) {
	start := len(c.hostIDs)
	c.hostIDs = slices.AppendSeq(slices.Grow(c.hostIDs, maxHostCount), hostIDs)
	hostCount := len(c.hostIDs) - start
	if hostCount == 0 || c.extendLastDelivery(update, start) {
		c.hostIDs = c.hostIDs[:start]
	} else {
		update.Encoded = slices.Clip(update.Encoded) // extendLastDelivery must not write to the caller's array.
		c.deliveries = append(c.deliveries, delivery{update, hostCount})
	}
	c.byteCount += hostCount * len(update.Encoded)
	if hostCount > c.maxHostCount {
		c.networkID, c.maxHostCount = update.NetworkID, hostCount
	}
}

// extendLastDelivery appends a small update to the last delivery if that is for c.hostIDs[start:] too. The peers of one network
// gain and lose the same hosts, and Publish would otherwise visit each host once for each peer, while all sessions wait.
func (c *Change) extendLastDelivery(update flowtable.Update, start int) bool {
	if len(c.deliveries) == 0 {
		return false
	}
	last := &c.deliveries[len(c.deliveries)-1]
	if len(last.update.Encoded)+len(update.Encoded) > protocol.ChunkSize ||
		!slices.Equal(c.hostIDs[start-last.hostCount:start], c.hostIDs[start:]) {
		return false
	}
	last.update.Encoded = append(last.update.Encoded, update.Encoded...)
	last.update.DigestChange = last.update.DigestChange.Add(update.DigestChange)
	return true
}
