// Package fragment gives every IPv4 fragment the transport fields of its first
// fragment, so that port rules apply to all of them without reassembly.
// A fragment that arrives before the first is held. No verdict is stored.
//
// All state is bounded per source port, so one port cannot displace another's datagrams.
package fragment

import (
	"maps"
	"slices"
	"sync"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

const (
	timeout conntrack.Seconds = 30
	// Limits per source port.
	maxDatagramCount = 256
	maxHeldSize      = 256 << 10
	// maxTotalHeldSize limits all ports together.
	maxTotalHeldSize = 16 << 20
)

type datagramKey struct {
	origin                  flowcache.Origin
	sourceIP, destinationIP [4]byte
	id                      uint16
	protocol                uint8
}

type datagram struct {
	key       datagramKey
	expiresAt conntrack.Seconds
	hasFirst  bool
	transport packet.Transport
	held      [][]byte
}

type portState struct {
	// datagrams is ordered by expiry.
	datagrams []datagram
	heldSize  int
}

// A Tracker is safe for concurrent use. Its zero value is empty.
type Tracker struct {
	mutex        sync.Mutex
	ports        map[uint64]*portState
	heldSize     int
	sweptAt      conntrack.Seconds
	discardCount uint64
}

// AddFirst records the first fragment of a datagram, and returns the fragments that were held for it.
func (t *Tracker) AddFirst(origin flowcache.Origin, header *packet.Header, now conntrack.Seconds) [][]byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	port, current := t.getDatagram(origin, header, now)
	current.hasFirst, current.transport = true, header.Transport
	return t.releaseHeld(port, current)
}

// AddLater sets header.Transport of any other fragment. If the first fragment
// has not arrived, it returns false and holds a copy of frame within the limits.
func (t *Tracker) AddLater(origin flowcache.Origin, header *packet.Header, frame []byte, now conntrack.Seconds) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	port, current := t.getDatagram(origin, header, now)
	switch {
	case current.hasFirst:
		header.Transport = current.transport
	case port.heldSize+len(frame) > maxHeldSize || t.heldSize+len(frame) > maxTotalHeldSize:
		t.discardCount++
	default:
		current.held = append(current.held, slices.Clone(frame))
		port.heldSize += len(frame)
		t.heldSize += len(frame)
	}
	return current.hasFirst
}

// GetDiscardCount returns the number of fragments that were dropped without their first fragment.
func (t *Tracker) GetDiscardCount(now conntrack.Seconds) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sweep(now)
	return t.discardCount
}

func (t *Tracker) getDatagram(origin flowcache.Origin, header *packet.Header, now conntrack.Seconds) (*portState, *datagram) {
	t.sweep(now)
	if t.ports == nil {
		t.ports = make(map[uint64]*portState)
	}
	port := t.ports[origin.SourcePortID]
	if port == nil {
		port = new(portState)
		t.ports[origin.SourcePortID] = port
	}
	key := datagramKey{origin, header.SourceIP, header.DestinationIP, header.FragmentID, header.Protocol}
	for index := len(port.datagrams) - 1; index >= 0; index-- {
		if port.datagrams[index].key == key {
			return port, &port.datagrams[index]
		}
	}
	if len(port.datagrams) == maxDatagramCount {
		t.discardOldest(port, maxDatagramCount/4)
	}
	port.datagrams = append(port.datagrams, datagram{key: key, expiresAt: now + timeout})
	return port, &port.datagrams[len(port.datagrams)-1]
}

func (t *Tracker) sweep(now conntrack.Seconds) {
	if now <= t.sweptAt {
		return
	}
	t.sweptAt = now
	maps.DeleteFunc(t.ports, func(_ uint64, port *portState) bool {
		expiredCount := 0
		for expiredCount < len(port.datagrams) && port.datagrams[expiredCount].expiresAt <= now {
			expiredCount++
		}
		t.discardOldest(port, expiredCount)
		return len(port.datagrams) == 0
	})
}

func (t *Tracker) discardOldest(port *portState, count int) {
	for index := range count {
		t.discardCount += uint64(len(t.releaseHeld(port, &port.datagrams[index])))
	}
	port.datagrams = slices.Delete(port.datagrams, 0, count)
}

func (t *Tracker) releaseHeld(port *portState, current *datagram) [][]byte {
	held := current.held
	current.held = nil
	for _, frame := range held {
		port.heldSize -= len(frame)
		t.heldSize -= len(frame)
	}
	return held
}
