package flowtable

import (
	"cmp"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
)

// A classifier finds the deciding rule of one segment by tuple space search.
//
// A rule's shape says which fields it constrains and how many leading bits of
// the remote address and destination port it fixes. Lengths are rounded down,
// which bounds the number of shapes, and a port range counts as the common
// prefix of its bounds, so a rule is stored exactly once. Rules with equal shape
// and equal values in the fixed bits form a bucket. A lookup visits, for each
// shape in use, the buckets that the packet selects. It scans each in priority
// order, checks candidates in full, and stops below the best priority so far.
// A hash collision therefore adds candidates but cannot change the result.
type classifier struct {
	// rules is keyed by direction and shape (8 bits), bucket hash (32 bits), inverted
	// priority (16 bits) and shard (8 bits). The slices are immutable, so each change copies
	// one. The shard, taken from the rule id, keeps them short if many rules have equal keys.
	rules tree[[]candidate]
	// shapes has, per direction, one bit for each shape that some rule has.
	shapes [2]uint64
}

const (
	shapeShift    = 56
	bucketMask    = math.MaxUint32 << 24
	priorityShift = 8
	shardMask     = math.MaxUint8
	idsPerShard   = 16

	addressStride  = 8 // Bits per address level.
	portStride     = 4 // Bits per port level.
	portLevelCount = 16/portStride + 1
	// remoteGroupLevel follows the address levels and stands for a remote group.
	remoteGroupLevel = 32/addressStride + 1
)

// bucketSeed keeps tenants from choosing rules that share a bucket hash.
var bucketSeed = maphash.MakeSeed()

// A shape packs (remote level, port level, has target group) into a number below 64.
type shape uint8

func (s shape) hasTargetGroup() bool { return s%2 == 1 }
func (s shape) getPortLevel() int    { return int(s) / 2 % portLevelCount }
func (s shape) getRemoteLevel() int  { return int(s) / 2 / portLevelCount }

func (s shape) getKeyPrefix(direction Direction) uint64 {
	return (uint64(direction)<<7 | uint64(s)) << shapeShift
}

func getShape(rule *Rule) shape {
	remoteLevel, portLevel := 0, 0
	if rule.RemoteGroup != "" {
		remoteLevel = remoteGroupLevel
	} else if rule.RemoteCIDR.Addr().Is4() {
		remoteLevel = rule.RemoteCIDR.Bits() / addressStride
	}
	if rule.PortMax != 0 {
		portLevel = bits.LeadingZeros16(rule.PortMin^rule.PortMax) / portStride
	}
	return shape((remoteLevel*portLevelCount+portLevel)*2 + min(len(rule.TargetGroup), 1))
}

// A bucket holds the field values, of a rule or a packet, that select rules of one shape.
type bucket struct {
	direction                Direction
	shape                    shape
	targetGroup, remoteGroup string
	remoteAddress            uint64
	port                     uint16
}

// getFirstKey returns the bucket's key for the highest priority.
func (b *bucket) getFirstKey() uint64 {
	fixedBits := uint64(b.port) >> (16 - b.shape.getPortLevel()*portStride)
	if level := b.shape.getRemoteLevel(); level != remoteGroupLevel {
		fixedBits |= b.remoteAddress >> (32 - level*addressStride) << 16
	}
	hash := mixBits(fixedBits ^ maphash.String(bucketSeed, b.targetGroup))
	hash = mixBits(hash ^ maphash.String(bucketSeed, b.remoteGroup))
	return b.shape.getKeyPrefix(b.direction) | hash&bucketMask
}

// A candidate is a rule in a bucket. It repeats the exact address and port
// bounds, so that a scan rejects most candidates without decoding them.
type candidate struct {
	entry               Entry
	remoteAddress, mask uint32
	portMin, portMax    uint16
}

func (c *candidate) mayMatch(packet *bucket) bool {
	return uint32(packet.remoteAddress)&c.mask == c.remoteAddress && c.portMin <= packet.port && packet.port <= c.portMax
}

func locateRule(entry Entry) (indexed candidate, location bucket, key uint64) {
	rule := entry.decodeRule()
	location = bucket{
		direction: rule.Direction, shape: getShape(&rule),
		targetGroup: rule.TargetGroup, remoteGroup: rule.RemoteGroup,
		remoteAddress: getAddressKey(rule.RemoteCIDR.Addr()), port: rule.PortMin,
	}
	indexed = candidate{entry: entry, portMin: rule.PortMin, portMax: cmp.Or(rule.PortMax, math.MaxUint16)}
	if rule.RemoteCIDR.Addr().Is4() {
		indexed.remoteAddress, indexed.mask = uint32(location.remoteAddress), math.MaxUint32<<(32-rule.RemoteCIDR.Bits())
	}
	shard := rule.ID / idsPerShard & shardMask
	return indexed, location, location.getFirstKey() | uint64(^rule.Priority)<<priorityShift | shard
}

func (c *classifier) insert(entry Entry) {
	indexed, location, key := locateRule(entry)
	candidates, _ := c.rules.Get(key)
	c.rules.Set(key, append(slices.Clip(candidates), indexed))
	c.shapes[location.direction] |= 1 << location.shape
}

func (c *classifier) remove(entry Entry) {
	indexed, location, key := locateRule(entry)
	if candidates, _ := c.rules.Get(key); len(candidates) > 1 {
		c.rules.Set(key, slices.DeleteFunc(slices.Clone(candidates), func(other candidate) bool { return other == indexed }))
		return
	}
	c.rules.Delete(key)
	prefix, isShapeUsed := location.shape.getKeyPrefix(location.direction), false
	c.rules.Ascend(prefix, func(nextKey uint64, _ []candidate) bool {
		isShapeUsed = nextKey>>shapeShift == prefix>>shapeShift
		return false
	})
	if !isShapeUsed {
		c.shapes[location.direction] &^= 1 << location.shape
	}
}

// A RuleMatch names the rule that decides one direction of a packet.
type RuleMatch struct {
	Action Action
	// RuleID is 0 if no rule matches and Action is the direction's default.
	RuleID   uint64
	Name     string
	Priority uint16
}

// hasPrecedence orders rules by priority, then deny before allow, then by lowest id.
func (r *Rule) hasPrecedence(best *RuleMatch) bool {
	switch {
	case best.RuleID == 0:
		return true
	case r.Priority != best.Priority:
		return r.Priority > best.Priority
	case r.Action != best.Action:
		return r.Action == Deny
	default:
		return r.ID < best.RuleID
	}
}

// classify replaces best, which holds the default action, by the deciding rule if there is one.
func (c *classifier) classify(query *ruleQuery, best *RuleMatch) {
	for shapes := c.shapes[query.direction]; shapes != 0; shapes &= shapes - 1 {
		location := bucket{
			direction: query.direction, shape: shape(bits.TrailingZeros64(shapes)),
			remoteAddress: getAddressKey(query.remoteIP), port: query.destinationPort,
		}
		if !location.shape.hasTargetGroup() {
			c.scanRemoteBuckets(location, query, best)
			continue
		}
		for location.targetGroup = range query.target.iterateGroups {
			c.scanRemoteBuckets(location, query, best)
		}
	}
}

func (c *classifier) scanRemoteBuckets(location bucket, query *ruleQuery, best *RuleMatch) {
	if location.shape.getRemoteLevel() != remoteGroupLevel {
		c.scanBucket(&location, query, best)
		return
	}
	for location.remoteGroup = range query.remote.iterateGroups {
		c.scanBucket(&location, query, best)
	}
}

func (c *classifier) scanBucket(location *bucket, query *ruleQuery, best *RuleMatch) {
	firstKey := location.getFirstKey()
	c.rules.Ascend(firstKey, func(key uint64, candidates []candidate) bool {
		if key > firstKey|uint64(^best.Priority)<<priorityShift|shardMask {
			return false
		}
		for _, indexed := range candidates {
			if !indexed.mayMatch(location) {
				continue
			}
			if rule := indexed.entry.decodeRule(); rule.hasPrecedence(best) && rule.matches(query) {
				*best = RuleMatch{Action: rule.Action, RuleID: rule.ID, Name: rule.Name, Priority: rule.Priority}
			}
		}
		return true
	})
}
