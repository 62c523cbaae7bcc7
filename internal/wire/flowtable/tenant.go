package flowtable

import "slices"

// GetTenantID returns the id of the tenant that owns a network, or 0 if the table lacks the network. It does not allocate.
func (t *Table) GetTenantID(networkID uint64) uint64 {
	fields, found := t.openNetwork(networkID)
	if !found {
		return 0
	}
	return fields.readUvarint()
}

// openNetwork returns a decoder for the fields of a network's header entry.
func (t *Table) openNetwork(networkID uint64) (fields decoder, found bool) {
	if set := t.GetSegment(networkID); set != nil {
		var entry Entry
		if entry, found = set.Get(Key{KindNetwork, networkID}); found {
			_, fields = entry.open()
		}
	}
	return fields, found
}

// HasForeignPeer reports whether a network is peered with one of another tenant.
func (t *Table) HasForeignPeer(networkID uint64) bool {
	tenantID := t.GetTenantID(networkID)
	return slices.ContainsFunc(t.ListPeers(networkID), func(peer Peer) bool { return t.GetTenantID(peer.NetworkID) != tenantID })
}
