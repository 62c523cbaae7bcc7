package flowtable

// ReplaceStoredEntry simulates memory corruption of an entry, leaving digests and indexes unchanged.
func (t *Table) ReplaceStoredEntry(networkID uint64, key Key, entry Entry) {
	t.GetSegment(networkID).entries[key.Kind].Set(key.ID, entry)
}

// IndexCorruptions holds, by index name, a function that removes one item from that index of network 1.
var IndexCorruptions = map[string]func(*Table){
	"addresses":   func(t *Table) { getFirstSegment(t).portsByAddress.PopMin() },
	"peers":       func(t *Table) { getFirstSegment(t).peersByAddress.PopMin() },
	"rules":       func(t *Table) { getFirstSegment(t).classifiers[Ingress].chunks = nil },
	"bounds":      func(t *Table) { getFirstSegment(t).classifiers[Ingress].chunks[0].fields[portField].starts[1]++ },
	"local ports": func(t *Table) { t.localPorts.PopMin() },
}

func getFirstSegment(t *Table) *segment {
	installed, _ := t.segments.Get(1)
	return installed
}
