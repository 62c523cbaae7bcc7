package intent

import (
	"encoding/binary"
	"net/netip"

	"github.com/tidwall/btree"
)

// An addressSet holds IPv4 addresses as maximal ranges, so that finding a free address takes
// logarithmic time. It never holds 0.0.0.0 or 255.255.255.255.
type addressSet struct {
	ranges btree.Map[uint32, uint32] // First address to last address, inclusive.
	// duplicateCounts counts the uses of an address beyond the first. It is nil outside a transaction.
	duplicateCounts map[uint32]int32
}

// findRange returns the range that contains address.
func (a *addressSet) findRange(address uint32) (first, last uint32, found bool) {
	a.ranges.Descend(address, func(rangeFirst, rangeLast uint32) bool {
		first, last, found = rangeFirst, rangeLast, address <= rangeLast
		return false
	})
	return first, last, found
}

// findFree returns the lowest address that is at least minimum and not in the set.
func (a *addressSet) findFree(minimum uint32) uint32 {
	if _, last, found := a.findRange(minimum); found {
		return last + 1
	}
	return minimum
}

func (a *addressSet) add(address uint32) {
	if a.findFree(address) != address {
		setMapValue(&a.duplicateCounts, address, a.duplicateCounts[address]+1)
		return
	}
	first, last := address, address
	if precedingFirst, _, found := a.findRange(address - 1); found {
		first = precedingFirst
	}
	if followingLast, found := a.ranges.Delete(address + 1); found {
		last = followingLast
	}
	a.ranges.Set(first, last)
}

// remove requires that address is in the set.
func (a *addressSet) remove(address uint32) {
	if a.duplicateCounts[address] > 0 {
		addToCount(a.duplicateCounts, address, -1)
		if len(a.duplicateCounts) == 0 {
			a.duplicateCounts = nil
		}
		return
	}
	first, last, _ := a.findRange(address)
	if address < last {
		a.ranges.Set(address+1, last)
	}
	if first < address {
		a.ranges.Set(first, address-1)
	} else {
		a.ranges.Delete(first)
	}
}

// getPortAddressRange returns the addresses that ports may use: all except the network address, the
// gateway and the broadcast address.
func (n *networkIndex) getPortAddressRange() (first, last uint32) {
	broadcast := n.getBaseAddress() | ^uint32(0)>>n.CIDRs[0].Bits()
	return n.getBaseAddress() + 2, broadcast - 1
}

func (n *networkIndex) isPortAddress(address netip.Addr) bool {
	first, last := n.getPortAddressRange()
	return address.Is4() && first <= convertToNumber(address) && convertToNumber(address) <= last
}

func convertToNumber(address netip.Addr) uint32 {
	octets := address.As4()
	return binary.BigEndian.Uint32(octets[:])
}

func convertToAddress(number uint32) netip.Addr {
	var octets [4]byte
	binary.BigEndian.PutUint32(octets[:], number)
	return netip.AddrFrom4(octets)
}
