package flowtable_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
	. "norvale.example/fabric/internal/wire/flowtable"
	. "norvale.example/fabric/internal/wire/flowtable/flowtabletest"
)

type comparisonResult struct {
	update                  Update
	isFound                 bool
	exchangedSize, requests int
}

func compareRanges(t require.TestingT, installed, target *EntrySet) (result comparisonResult) {
	comparison := NewRangeComparison(target, 7)
	for !comparison.IsComplete() {
		request := comparison.EncodeRequest()
		response, err := installed.AnswerRangeRequest(request)
		require.NoError(t, err)
		require.NoError(t, comparison.AddResponse(response))
		result.exchangedSize += len(request) + len(response)
		result.requests++
	}
	result.update, result.isFound = comparison.EncodeDifference()
	return result
}

func TestRangeComparisonFindsExactlyTheDifference(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		idCount := rapid.SampledFrom([]uint64{2, 40, 300, 3000}).Draw(t, "idCount")
		firstID := rapid.SampledFrom([]uint64{0, 1 << 20, math.MaxUint64 - idCount + 1}).Draw(t, "firstID")
		modify := func(set *EntrySet, count int) *EntrySet {
			var puts []Entry
			var deletes []Key
			for range count {
				id := firstID + random.Uint64N(idCount)
				entry := NewPort(1, id, 1+random.Uint64N(3)).Encode()
				if random.IntN(2) == 0 {
					entry = Rule{ID: id, Name: fmt.Sprint("rule-", random.IntN(3)), Priority: 1, Family: IPv4}.Encode()
				}
				if random.IntN(3) == 0 {
					deletes = append(deletes, entry.Key())
				} else {
					puts = append(puts, entry)
				}
			}
			set, _ = set.Apply(puts, deletes)
			return set
		}
		installed := modify(NewEntrySet(1), rapid.IntRange(0, 3000).Draw(t, "installedCount"))
		target := modify(installed, rapid.IntRange(0, 1000).Draw(t, "changeCount"))
		actual, expectedCount := compareRanges(t, installed, target), countDifferingKeys(installed, target)
		if !actual.isFound {
			require.Greater(t, expectedCount, target.Len()/2)
			return
		}
		require.Equal(t, expectedCount, actual.update.EntryCount)
		_, err := BuildTable(1, 1, installed).Apply(Delta{1, 2, target.Digest(), actual.update.Encoded})
		require.NoError(t, err)
	})
}

// newScatteredPorts returns a segment of portCount ports whose ids are spread like those of one network among many, and the
// same segment after movedCount random ports have changed hosts.
func newScatteredPorts(portCount, movedCount int) (installed, target *EntrySet) {
	random := rand.New(rand.NewPCG(1, 2))
	var ids []uint64
	var ports, moved []Entry
	for id := uint64(1 << 20); len(ids) < portCount; id += 1 + random.Uint64N(100) {
		ids, ports = append(ids, id), append(ports, NewPort(1, id, 1, "default").Encode())
	}
	for _, index := range random.Perm(portCount)[:movedCount] {
		moved = append(moved, NewPort(1, ids[index], 2, "default").Encode())
	}
	installed, _ = NewEntrySet(1).Apply(ports, nil)
	target, _ = installed.Apply(moved, nil)
	return installed, target
}

func TestRangeComparisonTransfersAtMostTwiceTheDifference(t *testing.T) {
	for _, movedCount := range []int{1, 100, 1000, 2000, 4000, 10_000, 50_000} {
		installed, target := newScatteredPorts(84_000, movedCount)
		actual := compareRanges(t, installed, target)
		require.Equal(t, movedCount, actual.update.EntryCount)
		require.LessOrEqual(t, actual.exchangedSize, len(actual.update.Encoded)+64<<10, "movedCount=%d", movedCount)
		require.Equal(t, 7, actual.requests)
		t.Logf("moved=%d difference=%d range_digests=%d entry_hashes=%d",
			movedCount, len(actual.update.Encoded), actual.exchangedSize, len(installed.EncodeEntryHashes()))
	}
}

func FuzzAnswerRangeRequest(f *testing.F) {
	installed, _ := newScatteredPorts(300, 0)
	f.Add([]byte{7, 0})
	f.Add([]byte{7, 16, 0, 3, 13})
	f.Add([]byte{7, 4, 75})
	f.Fuzz(func(t *testing.T, request []byte) {
		response, err := installed.AnswerRangeRequest(request)
		require.True(t, err == nil || errors.Is(err, ErrMalformed), "%v", err)
		require.Less(t, len(response), 16*installed.Len())
	})
}

func FuzzRangeComparison(f *testing.F) {
	installed, target := newScatteredPorts(200, 5)
	seed := NewRangeComparison(target, 7)
	first, _ := installed.AnswerRangeRequest(seed.EncodeRequest())
	require.NoError(f, seed.AddResponse(first))
	second, _ := installed.AnswerRangeRequest(seed.EncodeRequest())
	f.Add(first, second)
	f.Add([]byte{0}, []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		comparison := NewRangeComparison(target, 7)
		for _, response := range [][]byte{first, second} {
			if err := comparison.AddResponse(response); err != nil {
				require.ErrorIs(t, err, ErrMalformed)
				return
			}
			if comparison.IsComplete() {
				update, _ := comparison.EncodeDifference()
				_, err := BuildTable(1, 1, target).Apply(Delta{1, 2, target.Digest(), update.Encoded})
				require.NoError(t, err, "a difference must leave its own target unchanged")
				return
			}
		}
	})
}

func BenchmarkResyncComparison(b *testing.B) {
	installed, target := newScatteredPorts(84_000, 100)
	b.Run("ranges", func(b *testing.B) {
		for b.Loop() {
			compareRanges(b, installed, target)
		}
	})
	b.Run("entry hashes", func(b *testing.B) {
		for b.Loop() {
			_, err := target.EncodeDifference(installed.EncodeEntryHashes())
			require.NoError(b, err)
		}
	})
}
