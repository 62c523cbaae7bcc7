// Package accounting counts a switch's packets by port and by rule, and keeps the usage that the controller collects.
//
// A worker counts in its own Meter without synchronization, and commits that to the shared Ledger once per batch.
//
// Invariants:
//   - The bytes of a usage record never decrease while it can still grow. A record whose latest value may be lost is never
//     continued: its port gets a new one.
//   - The Ledger forgets a record only after the controller has acknowledged its final value.
package accounting

import "norvale.example/fabric/internal/wire/flowtable"

// A RuleKey names the rule that decides one direction. It is zero if this switch does not count that direction.
type RuleKey struct {
	// ID is 0 for the default action of ingress.
	NetworkID, ID uint64
	// RevealsPeer is as in protocol.RuleHits.
	RevealsPeer bool
}

// An AccountKey has everything that the packets of a flow count toward.
type AccountKey struct {
	// A port id is 0 unless the port is local.
	SourcePortID, DestinationPortID uint64
	// TenantID owns the source port, or the destination port if the source is the outside.
	TenantID uint64
	// Rules and IsLogged are indexed by flowtable.Direction.
	Rules    [2]RuleKey
	IsLogged [2]bool
	// IsOutside is set if the flow passes a gateway.
	IsOutside bool
	// Drop is the verdict of the rules for the flow's own direction.
	Drop flowtable.DropReason
}

// An Outcome is what the switch has done with a packet that has a path.
type Outcome uint8

// The outcomes.
const (
	Forwarded Outcome = iota
	Denied
	// Copied is Forwarded for a packet that its gateway has also sent to the port's other host, which counts it.
	Copied
	outcomeCount
)

// IsRuleHit reports whether the rules of k have decided a packet with outcome. A reply passes without them.
func (k *AccountKey) IsRuleHit(outcome Outcome) bool {
	if k.Drop == flowtable.DropNone {
		return outcome == Forwarded
	}
	return outcome == Denied
}

// A Count is a number of packets and their bytes.
type Count struct{ Packets, Bytes uint64 }

func (c *Count) add(other Count) {
	c.Packets += other.Packets
	c.Bytes += other.Bytes
}

// An account has the uncommitted counts of the flows that have one key.
type account struct {
	counts            [outcomeCount]Count
	isDirty, isLogged bool
	referenceCount    uint32
	key               AccountKey
	targets           accountTargets
}

type portDrops struct {
	portID      uint64
	packetCount uint64
	reason      DropReason
}

// A Meter holds the counts of one worker. It is not safe for concurrent use.
type Meter struct {
	// accounts[0] belongs to no flow.
	accounts []account
	indexes  map[AccountKey]uint32
	// lastIndex is the last result of Acquire, or 0.
	lastIndex uint32
	// dirtyIndexes lists the accounts that the next commit must visit: those with counts, and those that lost their last reference.
	dirtyIndexes, freeIndexes []uint32
	drops                     []portDrops
}

// NewMeter returns a Meter without accounts.
func NewMeter() *Meter {
	return &Meter{accounts: make([]account, 1), indexes: make(map[AccountKey]uint32)}
}

// Acquire returns the nonzero index of the account of key. It is valid until the commit that follows its Release.
func (m *Meter) Acquire(key *AccountKey) uint32 {
	if m.lastIndex == 0 || m.accounts[m.lastIndex].key != *key {
		if m.lastIndex = m.indexes[*key]; m.lastIndex == 0 {
			m.lastIndex = m.addAccount(key)
		}
	}
	m.accounts[m.lastIndex].referenceCount++
	return m.lastIndex
}

func (m *Meter) addAccount(key *AccountKey) (index uint32) {
	if last := len(m.freeIndexes) - 1; last >= 0 {
		index, m.freeIndexes = m.freeIndexes[last], m.freeIndexes[:last]
	} else {
		index, m.accounts = uint32(len(m.accounts)), append(m.accounts, account{})
	}
	m.accounts[index], m.indexes[*key] = account{key: *key, isLogged: key.IsLogged != [2]bool{}}, index
	return index
}

// Release ends one Acquire. It ignores index 0.
func (m *Meter) Release(index uint32) {
	if released := &m.accounts[index]; index != 0 {
		if released.referenceCount--; released.referenceCount == 0 {
			m.markDirty(released, index)
		}
	}
}

func (m *Meter) markDirty(changed *account, index uint32) {
	if !changed.isDirty {
		changed.isDirty, m.dirtyIndexes = true, append(m.dirtyIndexes, index)
	}
}

// Add counts packets for the account at index, and reports whether one of its rules is logged.
func (m *Meter) Add(index uint32, outcome Outcome, count Count) (isLogged bool) {
	changed := &m.accounts[index]
	changed.counts[outcome].add(count)
	m.markDirty(changed, index)
	return changed.isLogged
}

// GetKey returns the key of the account at index. It is valid until the next Acquire.
func (m *Meter) GetKey(index uint32) *AccountKey { return &m.accounts[index].key }

// Len returns the number of accounts in use.
func (m *Meter) Len() int { return len(m.indexes) }

// AddDrops counts dropped packets for portID. The commit ignores a port that is not local.
func (m *Meter) AddDrops(portID uint64, reason DropReason, packetCount int) {
	if last := len(m.drops) - 1; last >= 0 && m.drops[last].portID == portID && m.drops[last].reason == reason {
		m.drops[last].packetCount += uint64(packetCount)
	} else {
		m.drops = append(m.drops, portDrops{portID, uint64(packetCount), reason})
	}
}

// reset discards the counts, and frees the accounts without a reference.
func (m *Meter) reset() {
	for _, index := range m.dirtyIndexes {
		current := &m.accounts[index]
		current.counts, current.isDirty = [outcomeCount]Count{}, false
		if current.referenceCount == 0 {
			delete(m.indexes, current.key)
			current.targets, m.freeIndexes, m.lastIndex = accountTargets{}, append(m.freeIndexes, index), 0
		}
	}
	m.dirtyIndexes, m.drops = m.dirtyIndexes[:0], m.drops[:0]
}
