package flowtable

// GetTenantID returns the id of the tenant that owns a network, or 0 if the table lacks the network. It does not allocate.
func (t *Table) GetTenantID(networkID uint64) uint64 {
	set := t.GetSegment(networkID)
	if set == nil {
		return 0
	}
	entry, found := set.Get(Key{KindNetwork, networkID})
	if !found {
		return 0
	}
	_, fields := entry.open()
	return fields.readUvarint()
}
