package record

import (
	"hash/maphash"
	"slices"
)

const internerSlotCount = 1024

var internerSeed = maphash.MakeSeed()

// An Interner lets records share equal group names and lists of them, which would be a quarter of the heap's objects. It is a
// direct-mapped cache, so its size is fixed, and a collision only costs the sharing. It is not safe for concurrent use.
type Interner struct {
	names [internerSlotCount]string
	lists [internerSlotCount][]string
}

// InternName returns a string that equals name.
func (i *Interner) InternName(name string) string {
	if name == "" {
		return ""
	}
	slot := &i.names[maphash.String(internerSeed, name)%internerSlotCount]
	if *slot != name {
		*slot = name
	}
	return *slot
}

// InternList returns a list that equals names, and that must not be modified. It does not retain the array of names.
func (i *Interner) InternList(names []string) []string {
	if len(names) == 0 {
		return nil
	}
	var hash uint64
	for _, name := range names {
		hash = 31*hash + maphash.String(internerSeed, name)
	}
	slot := &i.lists[hash%internerSlotCount]
	if !slices.Equal(*slot, names) {
		*slot = make([]string, len(names))
		for index, name := range names {
			(*slot)[index] = i.InternName(name)
		}
	}
	return *slot
}
