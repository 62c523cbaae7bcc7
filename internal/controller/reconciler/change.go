package reconciler

import (
	"iter"
	"slices"

	"norvale.example/fabric/internal/wire/flowtable"
)

// A Change is the compiled form of one version.
type Change struct {
	Version uint64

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
	c.deliveries = append(c.deliveries, delivery{update, hostCount})
	c.byteCount += hostCount * len(update.Encoded)
	if hostCount > c.maxHostCount {
		c.networkID, c.maxHostCount = update.NetworkID, hostCount
	}
}
