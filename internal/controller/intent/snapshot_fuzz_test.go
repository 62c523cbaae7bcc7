package intent

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent/intenttest"
)

// A replica must be able to load its own snapshot of any state that it has accepted.
func FuzzDecodeSnapshot(f *testing.F) {
	generator := intenttest.NewGenerator(1)
	state := NewStateAtLevel(Level1)
	for index := range 121 {
		if index%40 == 0 {
			f.Add(encodeSnapshot(f, state.Snapshot()))
		}
		command := generateCommand(generator)
		command.IdempotencyKey = fmt.Sprint(index)
		if index == 60 {
			command.Operations = raiseOperations
			state.setHistoryLimits(300, 1000)
		}
		_, _ = state.Apply(command)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := DecodeSnapshot(bytes.NewReader(data)); err == nil {
			require.Equal(t, encodeSnapshot(t, decoded.Snapshot()), encodeSnapshot(t, reloadState(t, decoded).Snapshot()))
			_, _, _ = decoded.listHistory(SystemActor, HistoryQuery{})
		}
	})
}
