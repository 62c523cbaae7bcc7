package intent

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/history"
	"norvale.example/fabric/internal/controller/intent/idempotency"
	"norvale.example/fabric/internal/controller/intent/intenttest"
)

func encodeIncrement(t testing.TB, increment *Increment) []byte {
	require.NotNil(t, increment)
	var buffer bytes.Buffer
	require.NoError(t, increment.Encode(&buffer))
	return buffer.Bytes()
}

// startIncrements returns the snapshot that the next increment of state continues.
func startIncrements(t testing.TB, state *State) []byte {
	state.CaptureIncrement()
	return encodeSnapshot(t, state.Snapshot())
}

// dumpSections returns every stored element, but the entries of the histories instead of their chunks, whose bounds have no effect.
func dumpSections(s *State) (dump []any) {
	for _, section := range snapshotSections {
		if section.number != getSectionNumber("operation_history") && section.number != getSectionNumber("value_history") {
			for message := range section.capture(s) {
				dump = append(dump, string(appendElement(nil, section.number, message)))
			}
		}
	}
	for _, stored := range []*history.History{&s.history, &s.valueHistory, &s.scopeHistory} {
		windowSize, archiveSize := stored.GetSizes()
		dump = append(dump, windowSize, archiveSize, slices.Collect(stored.AscendWindow(0)))
		for element := range stored.CaptureElements() {
			if element.GetChunk() == nil {
				dump = append(dump, appendElement(nil, 1, element))
			}
		}
	}
	return dump
}

// applyRandomEntry covers every kind of log entry.
func applyRandomEntry(t *testing.T, random *rand.Rand, generator *intenttest.Generator, state *State) {
	command, now := generateCommand(generator), testTime.Add(time.Duration(state.Version())*10*time.Second)
	switch sessionIDs := state.sessions.ListIDs(); random.IntN(12) {
	case 0:
		command = &Command{Prune: &Prune{FloorVersion: random.Uint64N(state.Version() + 1)}}
	case 1:
		command = &Command{Actor: SystemActor, SessionNonce: fmt.Sprint(random.Uint64())}
	case 2:
		if len(sessionIDs) > 0 {
			session := state.sessions.FindSession(sessionIDs[random.IntN(len(sessionIDs))])
			transactions := []BatchTransaction{{Operations: command.Operations}, {Operations: generator.GenerateTransaction()}}
			command = &Command{Actor: SystemActor, Batch: &Batch{SessionID: session.ID, Sequence: session.Sequence + 1, Transactions: transactions}}
		}
	case 3, 4, 5:
		command = new(generateLongCommand(t, random, state))
		if reservation := state.GetMissingReservation(command); reservation != nil {
			_, _ = state.Apply(&Command{Reservation: reservation})
		}
		if fork := state.ForkForTransaction(command); fork != nil {
			fork.Prepare(command)
		}
		_, _ = state.Apply(generateCommand(generator))
	}
	command.Time = now
	state.ApplyEntry(command, state.Apply)
}

func TestSnapshotAndIncrementsReproduceState(t *testing.T) {
	for seed := range uint64(8) {
		random, generator, state := rand.New(rand.NewPCG(seed, 0)), intenttest.NewGenerator(seed), NewState()
		limitHistory := func(s *State) {
			if seed%2 == 1 {
				s.history.SetLimits(600, 3000)
				s.valueHistory.SetLimits(600, 0)
			}
		}
		limitHistory(state)
		snapshot := startIncrements(t, state)
		var increments [][]byte
		for step := 1; step <= 24; step++ {
			for range random.IntN(40) {
				applyRandomEntry(t, random, generator, state)
			}
			captured, expectedState, expectedSections := state.CaptureIncrement(), dumpState(reloadState(t, state)), dumpSections(state)
			if step%8 == 0 {
				snapshot, increments = encodeSnapshot(t, state.Snapshot()), nil
				continue
			}
			applyRandomEntry(t, random, generator, state) // Must not show in the increment.
			increments = append(increments, encodeIncrement(t, captured))
			loaded, err := DecodeSnapshot(bytes.NewReader(snapshot), increments...)
			require.NoError(t, err, "seed %d, step %d", seed, step)
			require.Equal(t, expectedSections, dumpSections(loaded), "seed %d, step %d", seed, step)
			require.Equal(t, expectedState, dumpState(loaded), "seed %d, step %d", seed, step)
			if step%3 == 0 { // A restarted replica continues the chain.
				state = loaded
				limitHistory(state)
				require.Nil(t, state.CaptureIncrement())
			}
		}
	}
}

func TestIncrementsHoldExpiredKeys(t *testing.T) {
	f := newFixture(t)
	for key := range uint64(idempotency.MinKeyCount + 100) {
		f.keyedResults.AddResult(idempotency.ProviderKeyOwner, idempotency.Result{Record: idempotency.Record{KeyHash: key, Version: 1}})
	}
	snapshot := startIncrements(t, f.State)
	require.True(t, f.keyedResults.ReserveCapacity(idempotency.ProviderKeyOwner, idempotency.Expiry{UnixMilliseconds: testTime.UnixMilli()}))
	require.Nil(t, f.keyedResults.FindResult(0))
	loaded, err := DecodeSnapshot(bytes.NewReader(snapshot), encodeIncrement(t, f.CaptureIncrement()))
	require.NoError(t, err)
	require.True(t, bytes.Equal(encodeSnapshot(t, f.Snapshot()), encodeSnapshot(t, loaded.Snapshot())))
}

func TestSizeOfIncrementDoesNotGrowWithTheState(t *testing.T) {
	measureChange := func(portCount int) int {
		f := newFixture(t)
		createPorts := func(prefix string, count int) {
			operations := make([]apitypes.Operation, count)
			for index := range operations {
				port := &apitypes.Port{Name: fmt.Sprint(prefix, index), Network: "large", Host: "h1"}
				operations[index] = apitypes.Operation{Type: apitypes.OperationPortCreate, Tenant: "acme", Port: port}
			}
			_, err := f.Apply(&Command{Actor: SystemActor, Time: testTime, Operations: operations})
			require.NoError(t, err)
		}
		_, err := f.Apply(f.newCommand("", `type: network_create, tenant: acme, network: {name: large, cidr: 10.64.0.0/16}`))
		require.NoError(t, err)
		createPorts("old-", portCount)
		startIncrements(t, f.State)
		createPorts("new-", 1)
		return len(encodeIncrement(t, f.CaptureIncrement()))
	}
	require.InDelta(t, measureChange(1), measureChange(5000), 40, "only the varints grow")
}

func TestIncrementThatDoesNotContinueItsSnapshotIsRefused(t *testing.T) {
	f := newFixture(t)
	snapshot := startIncrements(t, f.State)
	var increments [][]byte
	for _, operation := range []string{batchRulePut, batchRuleDelete} {
		_, err := f.Apply(f.newCommand("", operation))
		require.NoError(t, err)
		increments = append(increments, encodeIncrement(t, f.CaptureIncrement()))
	}
	for name, chain := range map[string][][]byte{
		"gap": {increments[1]}, "repetition": {increments[0], increments[0]}, "order": {increments[1], increments[0]},
		"truncation": {increments[0][:len(increments[0])-1]},
	} {
		_, err := DecodeSnapshot(bytes.NewReader(snapshot), chain...)
		require.Error(t, err, name)
	}
}

func TestLevel3HasNoIncrements(t *testing.T) {
	state := NewStateAtLevel(Level3)
	require.Nil(t, state.CaptureIncrement())
	require.Nil(t, state.CaptureIncrement())
}

func FuzzDecodeIncrement(f *testing.F) {
	generator, state := intenttest.NewGenerator(1), NewState()
	state.setHistoryLimits(300, 1000)
	applyCommands := func() {
		for range 60 {
			_, _ = state.Apply(generateCommand(generator))
		}
	}
	applyCommands()
	snapshot := startIncrements(f, state)
	applyCommands()
	f.Add(encodeIncrement(f, state.CaptureIncrement()))
	f.Fuzz(func(t *testing.T, increment []byte) {
		if decoded, err := DecodeSnapshot(bytes.NewReader(snapshot), increment); err == nil {
			reloadState(t, decoded)
		}
	})
}
