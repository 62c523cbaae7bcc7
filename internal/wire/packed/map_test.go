package packed

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A modeledMap applies each write to a Map and to a reference.
type modeledMap struct {
	actual   Map
	expected map[string]string
}

func (m *modeledMap) copyMap() *modeledMap {
	return &modeledMap{m.actual.Copy(), maps.Clone(m.expected)}
}

func (m *modeledMap) setValue(key, value string) {
	if previous := m.actual.Swap(key, []byte(value)); previous != m.expected[key] {
		panic(fmt.Sprintf("key %q had the value %q, expected %q", key, previous, m.expected[key]))
	}
	m.expected[key] = value
}

func (m *modeledMap) deleteKey(t *testing.T, key string) {
	if expected, existed := m.expected[key]; len(key)%2 == 0 {
		require.Equal(t, existed, m.actual.Delete(key))
	} else {
		require.Equal(t, expected, m.actual.Take(key))
	}
	delete(m.expected, key)
}

// requireEqual compares all items, and the searches for probe.
func (m *modeledMap) requireEqual(t *testing.T, probe string) {
	keys := slices.Sorted(maps.Keys(m.expected))
	require.Equal(t, len(keys), m.actual.Len())
	index, exists := slices.BinarySearch(keys, probe)
	for first, remaining := range map[string][]string{"": keys, probe: keys[index:]} {
		m.actual.Ascend(first, func(key, value []byte) bool {
			if len(remaining) == 0 || remaining[0] != string(key) || m.expected[string(key)] != string(value) {
				t.Fatalf("unexpected item %q=%q after %q", key, value, first)
			}
			remaining = remaining[1:]
			return true
		})
		require.Empty(t, remaining)
	}
	value, actualExists := m.actual.Get(probe)
	require.Equal(t, []any{m.expected[probe], exists}, []any{string(value), actualExists})
	if exists {
		index++
	}
	floorKey, value, hasFloor := m.actual.GetFloor(probe)
	require.Equal(t, index > 0, hasFloor)
	if hasFloor {
		require.Equal(t, []string{keys[index-1], m.expected[keys[index-1]]}, []string{string(floorKey), string(value)})
	}
}

func TestMapAndItsCopiesEqualTheirReferences(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		prefix := []string{"", "a-common-prefix-", strings.Repeat("k", 200)}[seed%3]
		generateKey := func() string { return prefix + fmt.Sprint(random.IntN(30<<seed%6000+1)) }
		copies := []*modeledMap{{expected: map[string]string{}}}
		for step := range 12_000 {
			current := copies[max(0, len(copies)-1-random.IntN(2))]
			switch isShrinking := step/3000%2 == 1; {
			case step%1000 == 999:
				copies = append(copies, current.copyMap())
			case isShrinking && random.IntN(10) > 0:
				key, _, _ := current.actual.GetFloor(generateKey())
				current.deleteKey(t, string(key))
			case random.IntN(10) == 0:
				current.setValue(fmt.Sprintf("%s~%06d", prefix, step), "ascending")
			default:
				current.setValue(generateKey(), strings.Repeat(fmt.Sprint(step%10), []int{0, 7, 60, 130, 3000}[random.IntN(1+int(seed%5))]))
			}
			if step%100 == 0 {
				current.requireEqual(t, generateKey())
			}
		}
		for _, current := range copies {
			current.requireEqual(t, generateKey())
			for key := range current.expected {
				current.deleteKey(t, key)
			}
			require.Zero(t, current.actual)
		}
	}
}

func TestBuiltMapEqualsItsReferenceAfterWrites(t *testing.T) {
	var builder Builder
	for _, itemCount := range []int{0, 1, maxItemCount, maxItemCount + 1, maxItemCount*maxChildCount + 1, 5000} {
		built := modeledMap{expected: map[string]string{}}
		for index := range itemCount {
			key := fmt.Sprintf("%05d", 2*index)
			builder.Append(key, []byte(key))
			built.expected[key] = key
		}
		built.actual = builder.Finish()
		for index := range 2*itemCount + 1 {
			if key := fmt.Sprintf("%05d", index); index%3 == 0 {
				built.setValue(key, "set")
			} else if index%500 == 1 {
				built.requireEqual(t, key)
			} else if index > itemCount {
				built.deleteKey(t, key)
			}
		}
		built.requireEqual(t, "00100")
	}
}

func TestShorteningChangesOnlyTheWrittenCopy(t *testing.T) {
	original := &modeledMap{expected: map[string]string{}}
	for index := range 5000 {
		original.setValue(fmt.Sprint(index), "old")
	}
	written := original.copyMap()
	for index := range 50 {
		written.setValue(fmt.Sprint(index*113), strings.Repeat("n", 120)+strings.Repeat("?", index))
		written.expected[fmt.Sprint(index*113)] = strings.Repeat("n", 120)
	}
	visitedCount := 0
	written.actual.ShortenWrittenValues(func(value []byte) int {
		visitedCount++
		return len(bytes.TrimRight(value, "?"))
	})
	require.LessOrEqual(t, visitedCount, 50*(maxItemCount+1))
	original.requireEqual(t, "113")
	written.requireEqual(t, "113")
}

func getCapacity(n *node) int {
	if n.isLeaf() {
		return cap(n.getItems())
	}
	capacity := cap(n.getBranch().keys)
	for _, child := range n.getBranch().listChildren() {
		capacity += getCapacity(&child)
	}
	return capacity
}

func TestMemoryIsInProportionToTheItems(t *testing.T) {
	const itemCount, itemSize = 20_000, 2 + 8 + 1
	var numbers NumberMap
	for key := range uint64(itemCount) {
		numbers.Set(key, 1)
	}
	require.Less(t, getCapacity(&numbers.items.root), itemCount*itemSize*3/2)
	for key := range uint64(itemCount) {
		if key%maxItemCount != 0 {
			numbers.Delete(key)
		}
	}
	require.Less(t, getCapacity(&numbers.items.root), numbers.Len()*itemSize*5)
}

func TestNumbersAllocateNothingInAnUnsharedPage(t *testing.T) {
	var numbers NumberMap
	for key := range uint64(1000) {
		numbers.Set(key<<8, key)
	}
	require.Zero(t, testing.AllocsPerRun(10, func() {
		numbers.Delete(5 << 8)
		numbers.Set(5<<8, 5)
		if key, value, _ := numbers.GetFloor(6<<8 - 1); key != 5<<8 || value != 5 {
			t.Errorf("floor is %d=%d", key, value)
		}
	}))
}

// FuzzMap reads each three bytes as an operation, a key and the length of a value.
func FuzzMap(f *testing.F) {
	f.Add([]byte("\x00a\xff\x00b\xff\x02a\x00\x01a\x00\x00c\xff"))
	f.Fuzz(func(t *testing.T, operations []byte) {
		copies := []*modeledMap{{expected: map[string]string{}}}
		for ; len(operations) >= 3; operations = operations[3:] {
			current, key := copies[int(operations[0]>>2)%len(copies)], string(operations[1:2])
			switch operations[0] % 4 {
			case 1:
				current.deleteKey(t, key)
			case 2:
				copies = append(copies, current.copyMap())
			default:
				current.setValue(key, strings.Repeat(key, 8*int(operations[2])))
			}
		}
		for _, current := range copies {
			current.requireEqual(t, "m")
		}
	})
}
