package intent

import (
	"encoding/binary"
	"math"
	"net/netip"

	"norvale.example/fabric/internal/controller/intent/collection"
	"norvale.example/fabric/internal/wire/packed"
)

// An addressSet holds IPv4 or MAC addresses as maximal ranges, so that finding a free address takes
// logarithmic time. It never holds 0.
type addressSet struct {
	ranges packed.NumberMap // First address to last address, inclusive.
	// duplicateCounts counts the uses of an address beyond the first. It is nil outside a transaction.
	duplicateCounts map[uint64]int32
}

// findRange returns the last range that starts at or before address, or zeros, and whether it contains address.
func (a *addressSet) findRange(address uint64) (first, last uint64, found bool) {
	first, last, found = a.ranges.GetFloor(address)
	return first, last, found && address <= last
}

// findFree returns the lowest address that is at least minimum and not in the set.
func (a *addressSet) findFree(minimum uint64) uint64 {
	if _, last, found := a.findRange(minimum); found {
		return last + 1
	}
	return minimum
}

func (a *addressSet) add(address uint64) {
	first, last := address, address
	precedingFirst, precedingLast, isUsed := a.findRange(address)
	if isUsed {
		collection.SetMapValue(&a.duplicateCounts, address, a.duplicateCounts[address]+1)
		return
	}
	if precedingLast != 0 && precedingLast == address-1 {
		first = precedingFirst
	}
	if followingLast, found := a.ranges.Get(address + 1); found {
		a.ranges.Delete(address + 1)
		last = followingLast
	}
	a.ranges.Set(first, last)
}

// remove requires that address is in the set.
func (a *addressSet) remove(address uint64) {
	if a.duplicateCounts[address] > 0 {
		collection.AddToCount(a.duplicateCounts, address, -1)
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
func (n *networkIndex) getPortAddressRange() (first, last uint64) {
	broadcast := n.getBaseAddress() | math.MaxUint32>>n.CIDRs[0].Bits()
	return n.getBaseAddress() + 2, broadcast - 1
}

func (n *networkIndex) isPortAddress(address netip.Addr) bool {
	first, last := n.getPortAddressRange()
	return address.Is4() && first <= convertToNumber(address) && convertToNumber(address) <= last
}

func convertToNumber(address netip.Addr) uint64 {
	octets := address.As4()
	return uint64(binary.BigEndian.Uint32(octets[:]))
}

func convertToAddress(number uint64) netip.Addr {
	var octets [4]byte
	binary.BigEndian.PutUint32(octets[:], uint32(number))
	return netip.AddrFrom4(octets)
}

func convertMACToNumber(mac [6]byte) uint64 {
	return uint64(binary.BigEndian.Uint16(mac[:]))<<32 | uint64(binary.BigEndian.Uint32(mac[2:]))
}

func convertToMAC(number uint64) [6]byte {
	var octets [8]byte
	binary.BigEndian.PutUint64(octets[:], number)
	return [6]byte(octets[2:])
}
