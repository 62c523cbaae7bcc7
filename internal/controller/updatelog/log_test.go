package updatelog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
)

const testNetworkID = 1

// A history changes one network's segment and appends each change to a store.
type history struct {
	store Store
	log   *Log
}

func newHistory() *history { return &history{Store{}, New(flowtable.NewEntrySet(testNetworkID))} }

func newRule(id uint64, revision int) flowtable.Entry {
	return flowtable.Rule{ID: id, Name: fmt.Sprint("revision-", revision), Priority: 1, Family: flowtable.IPv4}.Encode()
}

func (h *history) applyChange(puts []flowtable.Entry, deletes ...flowtable.Key) {
	change := NetworkChange{NetworkID: testNetworkID, Affected: true, Previous: h.log.Segment()}
	change.Current, change.Update = change.Previous.Apply(puts, deletes)
	h.log = h.store.AppendChange(&change)
}

func (h *history) putRules(firstID, count uint64, revision int) {
	var puts []flowtable.Entry
	for id := range count {
		puts = append(puts, newRule(firstID+id, revision))
	}
	h.applyChange(puts)
}

func requireResult(t require.TestingT, expected *flowtable.EntrySet, updates []byte, base ...*flowtable.EntrySet) {
	table, err := flowtable.BuildTable(1, 0, base...).Apply(flowtable.Delta{Digest: expected.Digest(), Updates: updates})
	require.NoError(t, err)
	require.Equal(t, slices.Collect(expected.All()), slices.Collect(table.GetSegment(testNetworkID).All()))
}

// Old logs are read after later appends, as a slow transfer does.
func TestUpdatesLeadFromEveryRetainedStateToTheSegment(t *testing.T) {
	foundCount, missingCount := 0, 0
	testutil.CheckProperty(t, func(t *rapid.T) {
		random, h := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)), newHistory()
		idCount := 2 + random.Uint64N(200)
		h.applyChange([]flowtable.Entry{newRule(idCount+1, 0)}) // The network is never deleted.
		var logs []*Log
		for range 150 {
			if id := 1 + random.Uint64N(idCount); random.IntN(3) == 0 {
				h.applyChange(nil, flowtable.Key{Kind: flowtable.KindRule, ID: id})
			} else {
				h.putRules(id, 1+random.Uint64N(idCount-id+1)/uint64(1+random.IntN(30)), random.IntN(3))
			}
			logs = append(logs, h.log)
			require.LessOrEqual(t, len(h.log.data)+recordSize*len(h.log.records), max(retentionFactor*h.log.segment.Size(), minRetainedSize))
		}
		for range 30 {
			index := random.IntN(len(logs))
			base, target := logs[max(0, index-random.IntN(40))], logs[index]
			requireResult(t, target.Segment(), bytes.Join(target.ListAddition(), nil))
			if updates, isFound := target.listUpdatesAfter(base.GetEnd()); isFound {
				requireResult(t, target.Segment(), updates, base.Segment())
			}
			if updates, isFound := target.ListUpdatesFrom(base.Segment().Digest()); isFound {
				requireResult(t, target.Segment(), updates, base.Segment())
				foundCount++
			} else {
				missingCount++
			}
		}
	})
	require.Greater(t, foundCount, 100)
	require.Greater(t, missingCount, 10)
}

// A zone is away for 10 minutes while the largest network changes 20 times a second, and a third of its ports move.
func TestLogCoversTheAbsenceOfAZone(t *testing.T) {
	const entryCount, changeCount = 64_000, 10*60*20 + 64_000/3
	h := newHistory()
	h.putRules(1, entryCount, 0)
	base := h.log.Segment()
	for index := range uint64(changeCount) {
		h.putRules(1+index, 1, 1)
	}
	updates, isFound := h.log.ListUpdatesFrom(base.Digest())
	require.True(t, isFound)
	requireResult(t, h.log.Segment(), updates, base)
}

func TestDigestSelectsTheLatestStateWithThatContent(t *testing.T) {
	h := newHistory()
	h.putRules(1, 100, 0)
	base := h.log.Segment()
	h.putRules(1, 1, 1)
	h.putRules(1, 1, 0)
	_, expected := h.log.Segment().Apply([]flowtable.Entry{newRule(2, 1)}, nil)
	h.putRules(2, 1, 1)
	actual, _ := h.log.ListUpdatesFrom(base.Digest())
	require.Equal(t, expected.Encoded, actual)
}

func TestJoinsOfAGrowingNetworkShareFewEncodings(t *testing.T) {
	const entryCount, joinCount = 10_000, 2000
	h := newHistory()
	h.putRules(1, entryCount, 0)
	encodings := map[*byte]bool{}
	for index := range uint64(joinCount) {
		h.putRules(1+entryCount+index, 1, 0)
		encodings[&h.log.ListAddition()[0][0]] = true
	}
	require.Len(t, encodings, 2)
}

func TestDeletedNetworkLeavesTheStore(t *testing.T) {
	h := newHistory()
	h.putRules(1, 1, 0)
	require.Len(t, h.store, 1)
	h.applyChange(nil, flowtable.Key{Kind: flowtable.KindRule, ID: 1})
	require.Empty(t, h.store)
}
