package compiler

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/intent/intenttest"
	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/flowtable"
)

// A modelSwitch is a host whose deltas a test cuts at arbitrary times.
type modelSwitch struct {
	table        *flowtable.Table
	isSubscribed bool
	// The most urgent priority of the versions that affect the host, and of its notifications, since its last delta.
	expectedPriority, notifiedPriority updatelog.Priority
}

const noPriority = 3

// A distribution passes a compiler's changes through update logs and cursors, as the reconciler does.
type distribution struct {
	t        *rapid.T
	compiler *Compiler
	store    updatelog.Store
	cursors  *updatelog.Registry[*modelSwitch]
	switches map[uint64]*modelSwitch
}

func (d *distribution) publishChange(change *intent.Change, priority updatelog.Priority) {
	for _, segment := range d.compiler.Compile(change) {
		d.cursors.AddChange(&segment.NetworkChange, d.store.AppendChange(&segment.NetworkChange), priority)
		hostIDs := slices.Concat(segment.JoinedHostIDs, segment.LeftHostIDs)
		if segment.Affected {
			hostIDs = slices.AppendSeq(hostIDs, d.compiler.state.SpanHosts(segment.NetworkID))
		}
		for _, hostID := range hostIDs {
			if s := d.switches[hostID]; s != nil {
				s.expectedPriority = min(s.expectedPriority, priority)
			}
		}
	}
}

// resyncSwitch replaces the segments whose digests the logs lack.
func (d *distribution) resyncSwitch(hostID uint64) {
	s := d.switches[hostID]
	var logs []*updatelog.Log
	var updates [][]byte
	var digest flowtable.Digest
	target := d.compiler.ListSegments(hostID)
	for installed := range s.table.Segments() {
		if !slices.ContainsFunc(target, func(segment *flowtable.EntrySet) bool { return segment.NetworkID() == installed.NetworkID() }) {
			updates = append(updates, installed.EncodeRemoval().Encoded)
		}
	}
	for _, segment := range target {
		log, installed := d.store.GetLog(segment), s.table.GetSegment(segment.NetworkID())
		logs, digest = append(logs, log), digest.Add(segment.Digest())
		if installed != nil {
			if logged, isFound := log.ListUpdatesFrom(installed.Digest()); isFound {
				updates = append(updates, logged)
				continue
			}
			updates = append(updates, installed.EncodeRemoval().Encoded)
		}
		updates = append(updates, log.ListAddition()...)
	}
	d.cursors.Subscribe(hostID, s, logs)
	s.isSubscribed = true
	d.applyDelta(hostID, digest, updates)
}

// applyDelta requires that the result equals a compilation from scratch of the current version.
func (d *distribution) applyDelta(hostID uint64, digest flowtable.Digest, updates [][]byte) {
	s, state := d.switches[hostID], d.compiler.state
	delta := flowtable.Delta{BaseVersion: s.table.Version(), Version: state.Version(), Digest: digest, Updates: bytes.Join(updates, nil)}
	table, err := s.table.Apply(delta)
	require.NoError(d.t, err)
	require.NoError(d.t, table.Audit())
	require.Equal(d.t, listExpectedEntries(state, New(state), hostID), listEntries(slices.Collect(table.Segments())))
	s.table, s.expectedPriority, s.notifiedPriority = table, noPriority, noPriority
}

func TestEveryDeltaLeadsToTheTableOfACommittedVersion(t *testing.T) {
	deltaSize, replacementCount := 0, 0
	testutil.CheckProperty(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		generator, random, state := intenttest.NewGenerator(seed), rand.New(rand.NewPCG(seed, 0)), intent.NewState()
		d := distribution{t: t, compiler: New(state), store: updatelog.Store{}, switches: map[uint64]*modelSwitch{}}
		d.cursors = updatelog.NewRegistry(func(s *modelSwitch, priority updatelog.Priority) {
			s.notifiedPriority = min(s.notifiedPriority, priority)
		})
		for range 600 {
			if result, err := state.Apply(&intent.Command{Actor: intent.SystemActor, Operations: generator.GenerateTransaction()}); err == nil {
				d.publishChange(result.Change, updatelog.Priority(random.IntN(noPriority)))
			}
			for host := range state.Hosts() {
				if d.switches[host.ID] == nil {
					d.switches[host.ID] = &modelSwitch{table: flowtable.NewTable(host.ID)}
				}
				switch s, meanLag := d.switches[host.ID], 4<<(host.ID%6); {
				case random.IntN(meanLag) != 0:
				case !s.isSubscribed:
					d.resyncSwitch(host.ID)
				case random.IntN(8) == 0:
					d.cursors.Unsubscribe(host.ID)
					s.isSubscribed = false
				default:
					var delta updatelog.Delta
					d.cursors.CutDelta(host.ID, &delta)
					require.LessOrEqual(t, s.notifiedPriority, s.expectedPriority)
					d.applyDelta(host.ID, delta.Digest, delta.ListUpdates())
					deltaSize, replacementCount = deltaSize+delta.Size, replacementCount+delta.ReplacementCount
				}
			}
		}
	})
	require.Greater(t, deltaSize, 100_000)
	require.Positive(t, replacementCount)
}
