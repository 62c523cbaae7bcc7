package flowtable

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func countNodes(current child) int {
	count := 1
	if branch, isBranch := current.(*node[child]); isBranch {
		for _, next := range branch.values[:branch.count] {
			count += countNodes(next)
		}
	}
	return count
}

// A modelledTree applies each change to a tree and to a map.
type modelledTree struct {
	actual   tree[int]
	expected map[uint64]int
}

func (m *modelledTree) clone() *modelledTree {
	cloned := &modelledTree{m.actual, maps.Clone(m.expected)}
	cloned.actual.cloneForWrite()
	return cloned
}

// changeKey deletes key if value is 0.
func (m *modelledTree) changeKey(t *testing.T, key uint64, value int) {
	expected := m.expected[key]
	var actual int
	var existed bool
	if value == 0 {
		actual, existed = m.actual.Delete(key)
		delete(m.expected, key)
	} else {
		actual, existed = m.actual.Set(key, value)
		m.expected[key] = value
	}
	if actual != expected || existed != (expected != 0) {
		t.Fatalf("key %d had value=%d existed=%t, expected %d", key, actual, existed, expected)
	}
}

func (m *modelledTree) requireEqualContents(t *testing.T) {
	keys := slices.Sorted(maps.Keys(m.expected))
	require.True(t, slices.Equal(keys, m.actual.Keys()))
	require.Equal(t, len(keys), m.actual.Len())
	lowerValue := 0
	for key, scanned := range m.actual.Scan {
		value, _ := m.actual.Get(key)
		floor, _ := m.actual.GetFloor(key)
		lowerFloor, _ := m.actual.GetFloor(key - 1)
		if expected := m.expected[key]; scanned != expected || value != expected || floor != expected || key > 0 && lowerFloor != lowerValue {
			t.Fatalf("key %d has scanned=%d value=%d floor=%d lower_floor=%d, expected %d and %d",
				key, scanned, value, floor, lowerFloor, expected, lowerValue)
		}
		lowerValue = value
	}
}

func TestTreeEqualsAMapAndKeepsEarlierVersions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keyCount := range []uint64{3, 30, 300, 3000} {
		versions := []*modelledTree{{expected: map[uint64]int{}}}
		for range 100 {
			current := versions[max(len(versions)-1-random.IntN(2), 0)].clone()
			versions = append(versions, current)
			// A run is ascending, descending or scattered, and sets or deletes all, most or half of its keys.
			key, step := random.Uint64N(keyCount), []uint64{1, keyCount - 1, 1237}[random.IntN(3)]
			setFraction := []float64{0, 0.1, 0.5, 0.9, 1}[random.IntN(5)]
			for range random.Uint64N(keyCount * 5 / 4) {
				key = (key + step) % keyCount
				value := 0
				if random.Float64() < setFraction {
					value = 1 + random.IntN(1000)
				}
				current.changeKey(t, key*(math.MaxUint64/(keyCount-1)), value)
			}
		}
		for _, version := range versions {
			version.requireEqualContents(t)
		}
	}
}

func TestTreeMemoryFollowsItsKeys(t *testing.T) {
	const keyCount = 2000
	var actual tree[int]
	keys := make([]uint64, keyCount)
	for index := range keys {
		keys[index] = uint64(index)
		actual.Set(keys[index], 1)
	}
	require.Less(t, countNodes(actual.root), keyCount/8, "ascending keys fill their nodes")
	random := rand.New(rand.NewPCG(1, 2))
	for key := uint64(keyCount); key < 50*keyCount; key++ {
		index := random.IntN(keyCount)
		actual.Delete(keys[index])
		actual.Set(key, 1)
		keys[index] = key
	}
	require.Less(t, countNodes(actual.root), keyCount/4)
	for _, key := range keys[keyCount/20:] {
		actual.Delete(key)
	}
	require.Less(t, countNodes(actual.root), keyCount/20/3)
}
