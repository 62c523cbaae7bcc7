package flowtable

import (
	"cmp"
	"hash/maphash"
	"iter"
	"math"
	"net/netip"
)

// DefaultDNSDomain is the domain of a network that has none. The top-level domain is reserved for private use.
const DefaultDNSDomain = "fabric.internal"

// nameSeed keeps a tenant from choosing names whose hashes collide.
var nameSeed = maphash.MakeSeed()

// GetDNSDomain returns the domain of the network's DNS names.
func (n *Network) GetDNSDomain() string { return cmp.Or(n.DNSDomain, DefaultDNSDomain) }

// GetDNSName returns Port.DNSName. It does not allocate.
func (e *Endpoint) GetDNSName() string {
	if e.extensions == "" {
		return ""
	}
	fields := e.skipLevel2Extensions()
	fields.readTunnelMTUs()
	fields.skipMoves()
	fields.readOutsideAccess()
	return fields.readTaggedString(tagDNSName)
}

// GetPrimaryAddress returns the first of Port.Addresses.
func (e *Endpoint) GetPrimaryAddress() netip.Addr {
	return (&decoder{input: e.addresses}).readAddress()
}

// hashName returns the upper half of a name key. It is not 0.
func hashName(name string) uint64 { return (maphash.String(nameSeed, name) | 1) << 32 }

// getNameKey returns the hash of the DNS name, followed by the primary address; or 0 if the name does not resolve.
// So a move or a change of groups leaves the index as it is.
func (e *Endpoint) getNameKey() uint64 {
	name := e.GetDNSName()
	if name == "" || e.BindingCount == 0 {
		return 0
	}
	return hashName(name) | getAddressKey(e.GetPrimaryAddress())
}

// replaceNameKey ignores a key that is 0.
func (s *segment) replaceNameKey(portID, removedKey, addedKey uint64) {
	// An earlier instruction of the same update may have given the name and the address to another port.
	if ownerID, found := s.portsByName.Get(removedKey); found && ownerID == portID {
		s.portsByName.Delete(removedKey)
	}
	if addedKey != 0 {
		s.portsByName.Set(addedKey, portID)
	}
}

// ResolveName iterates over the primary addresses of a network's bound ports with a DNS name, from the highest address.
func (t *Table) ResolveName(networkID uint64, name string) iter.Seq[netip.Addr] {
	return func(yield func(netip.Addr) bool) {
		installed, found := t.segments.Get(networkID)
		hash := hashName(name)
		for maxKey := hash | math.MaxUint32; found; {
			portID, isIndexed := installed.portsByName.GetFloor(maxKey)
			entry, exists := installed.Get(Key{KindPort, portID})
			if !isIndexed || !exists {
				return
			}
			port := entry.decodeEndpoint(networkID)
			key := port.getNameKey()
			if key < hash || port.GetDNSName() == name && !yield(port.GetPrimaryAddress()) {
				return
			}
			maxKey = key - 1
		}
	}
}

// IterateTenantNetworks yields a network, and then its direct peers of the same tenant. Only their names are visible to its guests.
func (t *Table) IterateTenantNetworks(networkID uint64) iter.Seq[Network] {
	return func(yield func(Network) bool) {
		own, found := t.GetNetwork(networkID)
		if !found || !yield(own) {
			return
		}
		for peerID := range t.GetSegment(networkID).iterateKind(KindPeer) {
			if t.GetTenantID(peerID) == own.TenantID {
				if peer, _ := t.GetNetwork(peerID); !yield(peer) {
					return
				}
			}
		}
	}
}
