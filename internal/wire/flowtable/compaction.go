package flowtable

import "slices"

// CompactUpdates returns the update that gives each key of updates its state in s. If updates have led to s, it has their effect.
// Its DigestChange is zero. updates must be well-formed, and may only put and delete entries of the network of s.
func (s *EntrySet) CompactUpdates(updates ...[]byte) Update {
	var keys []Key
	for _, encoded := range updates {
		for input := (decoder{input: string(encoded)}); input.input != ""; {
			switch next := input.readInstruction(); next.opcode {
			case opcodePutEntry:
				keys = append(keys, next.entry.Key())
			case opcodeDeleteEntry:
				keys = append(keys, next.key)
			}
		}
	}
	slices.SortFunc(keys, Key.compare)
	encoder := updateEncoder{networkID: s.networkID}
	for _, key := range slices.Compact(keys) {
		if entry, exists := s.Get(key); exists {
			encoder.addPut(entry)
		} else {
			encoder.addDelete(key)
		}
	}
	return encoder.finish(Digest{})
}
