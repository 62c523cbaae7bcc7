package flowtable

// ReplaceStoredEntry simulates memory corruption of an entry, leaving digests and indexes unchanged.
func (t *Table) ReplaceStoredEntry(networkID uint64, key Key, entry Entry) {
	t.GetSegment(networkID).entries.Set(string(key.store(new(storedKey))), []byte(entry))
}

// IndexCorruptions holds, by index name, a function that removes one item from that index of network 1.
var IndexCorruptions = map[string]func(*Table){
	"addresses":   func(t *Table) { deleteFirstKey(&getFirstSegment(t).endpointsByAddress) },
	"peers":       func(t *Table) { deleteFirstKey(&getFirstSegment(t).prefixes) },
	"rules":       func(t *Table) { getFirstSegment(t).classifiers[Ingress].chunks = nil },
	"bounds":      func(t *Table) { getFirstSegment(t).classifiers[Ingress].chunks[0].rules[0].bounds[portField].lower++ },
	"local ports": func(t *Table) { deleteFirstKey(&t.localEndpoints) },
}

func getFirstSegment(t *Table) *segment {
	installed, _ := t.segments.Get(1)
	return installed
}

func deleteFirstKey[V any](index *tree[V]) { index.Delete(index.Keys()[0]) }
