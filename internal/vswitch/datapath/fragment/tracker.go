// Package fragment gives every IPv4 fragment the transport fields of its first
// fragment, so that port rules apply to all of them without reassembly.
// A fragment that arrives before the first is held.
//
// A fragment belongs to a datagram only if it fills a gap in it, as at reassembly, and the last gap only if the
// transport checksum is then correct. Any other begins a new datagram with the same IP id, and waits for that one's
// first fragment.
//
// Memory is shared by tenant and then by source port. The oldest datagram of the largest user is forgotten first.
package fragment

import (
	"slices"
	"sync"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/fairshare"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	timeout conntrack.Seconds = 30
	// maxDistance is Linux's ipfrag_max_dist. A held fragment that has fallen further behind has lost its first
	// fragment. It would otherwise be delivered with the next datagram that has its id, which the guest cannot detect.
	maxDistance = 64
	// Limits per source port.
	maxDatagramCount = 256
	maxPortSize      = 256<<10 + maxDatagramCount*datagramOverhead
	// maxTotalSize limits all ports together.
	maxTotalSize = 16 << 20
)

// First has what the later fragments of a datagram need from its first.
type First struct {
	packet.Transport
	// Verdict says how the first fragment related to its connection. The rules are evaluated again for each fragment.
	Verdict conntrack.Verdict
	// SequenceBase plus an offset in the IP payload is the TCP sequence number of that byte.
	SequenceBase uint32
}

// An account holds a port's datagrams, in order of expiry.
type account = fairshare.Account[[]*datagram]

// A Tracker is safe for concurrent use. Its zero value is empty.
type Tracker struct {
	mutex        sync.Mutex
	ledger       fairshare.Ledger[[]*datagram]
	sweptAt      conntrack.Seconds
	discardCount uint64
}

// A Fragment is a frame whose source identity is verified, so that it uses only its own port's share.
type Fragment struct {
	Origin   *flowcache.Origin
	TenantID uint64
	Header   *packet.Header
	Frame    []byte
}

// AddFirst records the first fragment of a datagram, and returns the fragments that were held for it.
func (t *Tracker) AddFirst(added Fragment, first First, now conntrack.Seconds) (held [][]byte) {
	t.updateDatagram(added, now, func(current *datagram) bool {
		held = current.begin(added, first)
		return true
	})
	return held
}

// AddLater returns the first fragment of any other fragment. If that has not
// arrived, it returns false and holds a copy of the frame within the limits.
func (t *Tracker) AddLater(added Fragment, now conntrack.Seconds) (first First, found bool) {
	t.updateDatagram(added, now, func(current *datagram) bool {
		first, found = current.first, current.fillGap(added)
		if !found && !current.holdFrame(added.Frame) {
			t.discardCount++
		}
		return found
	})
	return first, found
}

// GetDiscardCount returns the number of fragments that were dropped without their first fragment.
func (t *Tracker) GetDiscardCount(now conntrack.Seconds) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sweep(now)
	return t.discardCount
}

// updateDatagram calls update with the datagram of added, which it creates if necessary, and then enforces the limits.
func (t *Tracker) updateDatagram(added Fragment, now conntrack.Seconds, update func(*datagram) (hasPassed bool)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sweep(now)
	owner := t.ledger.GetAccount(added.Origin.SourcePortID)
	if owner == nil {
		owner = t.ledger.OpenAccount(added.TenantID, added.Origin.SourcePortID)
	}
	header := added.Header
	key := datagramKey{header.FragmentID, header.Protocol, header.SourceIP, header.DestinationIP, *added.Origin}
	if flowtable.IsOutsideID(key.origin.SourcePortID) {
		// Each fragment may pass another gateway. The id stands for the destination, which only a first fragment has in its private form.
		key.origin.TunnelSource, key.destinationIP = [4]byte{}, packet.Address{}
	}
	index, previousSize := len(owner.Value)-1, 0
	for index >= 0 && owner.Value[index].key != key {
		index--
	}
	if index >= 0 {
		previousSize = owner.Value[index].getSize()
	} else {
		index = len(owner.Value)
		owner.Value = append(owner.Value, &datagram{key: key, expiresAt: now + timeout})
	}
	current := owner.Value[index]
	current.distance = 0
	hasPassed := update(current)
	t.ledger.AddSize(owner, current.getSize()-previousSize)
	if hasPassed {
		index -= t.overtakeDatagrams(owner, index)
	}
	if current.isComplete() {
		t.removeDatagram(owner, index)
	}
	for len(owner.Value) > maxDatagramCount || owner.Size() > maxPortSize {
		t.removeDatagram(owner, 0)
	}
	for t.ledger.GetTotalSize() > maxTotalSize {
		t.removeDatagram(t.ledger.SelectVictim(), 0)
	}
}

// overtakeDatagrams adds a fragment of the datagram at index to the distance of the earlier ones, and discards what they hold beyond maxDistance.
func (t *Tracker) overtakeDatagrams(owner *account, index int) (removedCount int) {
	key := &owner.Value[index].key
	for index--; index >= 0; index-- {
		earlier := owner.Value[index]
		if len(earlier.held) == 0 || earlier.key.sourceIP != key.sourceIP || earlier.key.destinationIP != key.destinationIP {
			continue
		}
		if earlier.distance++; earlier.distance > maxDistance {
			t.removeDatagram(owner, index)
			removedCount++
		}
	}
	return removedCount
}

func (t *Tracker) sweep(now conntrack.Seconds) {
	if now <= t.sweptAt {
		return
	}
	t.sweptAt = now
	for owner := range t.ledger.IterateAccounts {
		for len(owner.Value) > 0 && owner.Value[0].expiresAt <= now {
			t.removeDatagram(owner, 0)
		}
	}
}

func (t *Tracker) removeDatagram(owner *account, index int) {
	removed := owner.Value[index]
	t.discardCount += uint64(len(removed.held))
	owner.Value = slices.Delete(owner.Value, index, index+1)
	t.ledger.AddSize(owner, -removed.getSize())
	if len(owner.Value) == 0 {
		t.ledger.CloseAccount(owner)
	}
}
