package enforcement

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/controller/intent/hashchain"
	"norvale.example/fabric/internal/testutil"
)

const testHostID = 1

// A network delivers reports synchronously, except to unreachable trackers.
type network struct {
	t           assert.TestingT
	trackers    map[string]*Tracker
	unreachable atomic.Pointer[[]string]
	cutLink     [2]string // No report passes between these trackers.
	view        View
	// mutedName is a tracker whose reports are lost. onSend is called for every other report. Both may be nil.
	mutedName     atomic.Pointer[string]
	onSend        atomic.Pointer[func(recipient string)]
	sentByteCount atomic.Int64
	relayNames    []string
}

type endpoint struct {
	*network
	name string
}

func newNetwork(t assert.TestingT, voters ...string) *network {
	n := &network{t: t, trackers: map[string]*Tracker{}, view: View{Voters: voters, MembershipIndex: 1, Version: 1}}
	n.setUnreachable()
	for _, name := range voters {
		n.startTracker(name).ObserveView(n.view)
	}
	return n
}

func (n *network) startTracker(name string) *Tracker {
	n.trackers[name] = NewTracker(endpoint{n, name}, nil)
	n.trackers[name].SetReplicaName(name)
	n.trackers[name].SetHistory(newHistory(n.t, maxAnchorAge))
	return n.trackers[name]
}

// newHistory returns a chain that ends with hashes at version.
func newHistory(t assert.TestingT, version uint64, hashes ...uint64) hashchain.Chain {
	encoded, err := binary.Append(nil, binary.BigEndian, hashes)
	assert.NoError(t, err)
	history, err := hashchain.Decode(version, encoded)
	assert.NoError(t, err)
	return history
}

func (n *network) setUnreachable(names ...string) { n.unreachable.Store(&names) }

func (e endpoint) Send(name string, payload []byte) {
	if e.cutLink == [2]string{e.name, name} || e.cutLink == [2]string{name, e.name} {
		return
	}
	if mutedName := e.mutedName.Load(); mutedName != nil && *mutedName == e.name {
		return
	}
	if tracker := e.trackers[name]; tracker != nil && name != e.name && !slices.Contains(*e.unreachable.Load(), name) {
		if onSend := e.onSend.Load(); onSend != nil {
			(*onSend)(name)
		}
		e.sentByteCount.Add(int64(len(payload)))
		assert.NoError(e.t, tracker.HandleReport(e.name, payload))
	}
}

func (e endpoint) ListRelays() []string { return e.relayNames }

func (e endpoint) Broadcast(payload []byte, excludedNames []string) {
	for _, name := range slices.Sorted(maps.Keys(e.trackers)) {
		if !slices.Contains(excludedNames, name) {
			e.Send(name, payload)
		}
	}
}

// confirmVersion returns what an API reply of one replica would contain, or 0 for null.
func (n *network) confirmVersion(name string, unreachable ...string) uint64 {
	n.setUnreachable(unreachable...)
	view := n.view
	view.Voters = slices.Clone(view.Voters)
	view.Voters[slices.Index(view.Voters, name)] = LocalReplica
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return n.trackers[name].ConfirmVersions(ctx, view, []uint64{testHostID})[testHostID]
}

func (n *network) acknowledgeNewVersion(name string) {
	n.view.Version++
	n.trackers[name].RecordAcknowledgment(testHostID, n.view.Version)
}

func TestRestartedReplicaDoesNotConfirmAnOlderVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, "a", "b", "c")
		n.acknowledgeNewVersion("c")
		n.acknowledgeNewVersion("a")
		require.Zero(t, n.confirmVersion("a", "b", "c"), "a minority reported a version")
		require.EqualValues(t, 3, n.confirmVersion("a", "c"))

		n.startTracker("b").ObserveView(n.view)
		require.Zero(t, n.confirmVersion("c", "a"), "b and c know only version 2")
		require.EqualValues(t, 3, n.confirmVersion("c"))
		n.acknowledgeNewVersion("b")
		require.EqualValues(t, 4, n.confirmVersion("c", "a"))
	})
}

func TestFloorOfAnEarlierMembershipDoesNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, "a", "b", "c", "d", "e")
		n.acknowledgeNewVersion("d")
		n.acknowledgeNewVersion("a")
		require.EqualValues(t, 3, n.confirmVersion("a", "d", "e"))

		n.view.Voters, n.view.MembershipIndex = []string{"d", "e", "f"}, 2
		n.startTracker("f")
		require.Zero(t, n.confirmVersion("f", "a", "b", "c"), "the remaining voters know only version 2")
	})
}

// The trackers do not run, so only queries spread versions, as if every other report were lost.
func TestConfirmedVersionNeverDecreases(t *testing.T) {
	testutil.CheckProperty(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			n := newNetwork(t, []string{"a", "b", "c", "d", "e"}[:rapid.IntRange(3, 5).Draw(t, "voterCount")]...)
			var reported uint64
			for step := range 300 {
				voters := rapid.Permutation(n.view.Voters).Draw(t, "voters")
				switch name, action := voters[0], rapid.IntRange(0, 15).Draw(t, "action"); action {
				case 10:
					n.startTracker(name)
				case 11:
					n.trackers[name].ObserveView(n.view)
				case 12:
					voters[0] = fmt.Sprint("replacement-", step)
					n.view.Voters, n.view.MembershipIndex = voters, n.view.MembershipIndex+1
					delete(n.trackers, name)
					n.startTracker(voters[0])
				case 1, 5, 9:
					n.acknowledgeNewVersion(name)
				default:
					unreachable := voters[len(voters)-rapid.IntRange(0, len(voters)/2+1).Draw(t, "unreachableCount"):]
					if version := n.confirmVersion(name, unreachable...); version != 0 {
						require.GreaterOrEqual(t, version, reported)
						reported = version
					}
				}
			}
		})
	})
}
