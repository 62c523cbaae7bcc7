package admission

import (
	"time"

	"github.com/tidwall/btree"
)

// A bucketKind is a part of a class that has its own share of time. Small requests have their own, because a large one is followed
// by a long pause. Flooding tenants have their own, so that they take nothing from the others.
type bucketKind uint8

const (
	bucketSmall bucketKind = iota
	bucketLarge
	bucketFloodingSmall
	bucketFloodingLarge
	// bucketUrgent has priority within the share of bucketFloodingSmall.
	bucketUrgent
	// bucketReserved replaces bucketUrgent while that share is overdrawn, as after a batch. Its own share counts only the
	// requests that this replica has admitted from these two buckets.
	bucketReserved
	// bucketFrequent is for the revocations of a tenant that attempts more than one request in urgentInterval. Its own share counts
	// the requests of all three urgent buckets, so it admits only what the other two leave.
	bucketFrequent
	bucketKindCount
)

func (k bucketKind) isUrgent() bool { return k >= bucketUrgent }

const (
	// bucketSlowdown is the inverse of the share of a core that one bucket admits.
	bucketSlowdown = 5
	// The inverses of the least shares of flooding tenants.
	maxSmallSlowdown      = 40
	maxLargeSlowdown      = 100
	maxLargeWriteSlowdown = 1000
	// A flooding tenant's large write has at least the slowdown of its cost in units of stallCostUnit, because both the number of
	// changes that wait for it and their delay grow with its cost.
	stallCostUnit = 250 * time.Microsecond

	// bucketWindow bounds the predicted cost in progress in one bucket, unless it is that of a single request.
	bucketWindow = 2 * LargeCost
	// A bucket may use this much unused time later. Tenants get little, because those that start at once would all use it.
	// Small reads get more, because no change waits for them.
	tenantBurst    = 50 * time.Millisecond
	smallReadBurst = 250 * time.Millisecond
	operatorBurst  = 500 * time.Millisecond

	// urgentOverdraft exceeds the pause that one small request of a flooding tenant causes.
	urgentOverdraft = time.Second

	// The longest pauses of a bucket. maxTenantPause is enough for the changes that waited for one request to reach their switches.
	maxTenantPause = 250 * time.Millisecond
	maxPause       = 5 * time.Second
	maxStallPause  = 2 * time.Minute
)

type bucketKey struct {
	class  Class
	origin Origin // Never OriginNotices.
	kind   bucketKind
}

// A bucket is a token bucket with a start-time fair queue in front of it (Goyal, Vin and Cheng, SIGCOMM 1996).
type bucket struct {
	bucketKey
	share *meter
	// A bucket yields to its superior, if any: large requests of flooding tenants start neither beside others nor in their pause.
	superior, inferior *bucket
	// virtualTime is the start tag of the last admitted ticket.
	virtualTime time.Duration
	activeCost  time.Duration
	waiting     *btree.BTreeG[*Ticket] // By start tag.
	timer       *time.Timer
}

func newBucket(key bucketKey) *bucket {
	isBefore := func(a, b *Ticket) bool {
		return a.startTag < b.startTag || a.startTag == b.startTag && a.sequence < b.sequence
	}
	return &bucket{bucketKey: key, share: new(meter), waiting: btree.NewBTreeGOptions(isBefore, btree.Options{NoLocks: true})}
}

// getSlowdown returns the inverse of the bucket's share while floodingCount tenants flood. One such tenant keeps the usual
// share of small requests, so that it recovers as soon as its demand fits that share.
func (k bucketKey) getSlowdown(cost time.Duration, floodingCount int) time.Duration {
	count := time.Duration(max(floodingCount, 1))
	switch {
	case k.kind == bucketSmall || k.kind == bucketLarge:
		return bucketSlowdown
	case k.kind != bucketFloodingLarge:
		return min(bucketSlowdown*count, maxSmallSlowdown)
	case k.class != ClassWrite:
		return min(bucketSlowdown*count*count, maxLargeSlowdown)
	default:
		return min(max(bucketSlowdown*count*count, cost/stallCostUnit), maxLargeWriteSlowdown)
	}
}

// consumeShare deducts cost from the bucket's share.
func (b *bucket) consumeShare(cost time.Duration, floodingCount int, now instant) {
	burst, maxDelay := tenantBurst, maxPause
	switch {
	case b.origin.IsOperator():
		burst = operatorBurst
	case b.kind == bucketSmall && b.class == ClassRead:
		burst = smallReadBurst
	case b.kind == bucketLarge:
		maxDelay = maxTenantPause
	case b.kind == bucketFloodingLarge && b.class == ClassWrite:
		maxDelay = maxStallPause
	}
	b.share.addDelay(cost*b.getSlowdown(cost, floodingCount), burst, maxDelay, now)
}

// getDelay returns the time until the bucket's share admits a request of owner. It is not positive if it does so now. An operator's
// batch cannot wait, so one tenant's expensive changes in it must not get another's refused at once.
func (b *bucket) getDelay(owner *pacedAccount, now instant) time.Duration {
	switch delay := b.share.getDelay(now); {
	case b.kind == bucketUrgent:
		return delay - urgentOverdraft
	case b.superior != nil:
		return max(delay, b.superior.share.getDelay(now))
	case b.origin.IsOperator() && !owner.isHeavy(now):
		return delay - operatorBurst
	default:
		return delay
	}
}

func (b *bucket) hasWindow(cost time.Duration) bool {
	return (b.activeCost == 0 || b.activeCost+cost <= bucketWindow) && (b.superior == nil || b.superior.activeCost == 0)
}
