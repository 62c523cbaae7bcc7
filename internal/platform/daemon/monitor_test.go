package daemon

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func readTimerSlack(t *testing.T, threadID string) string {
	slack, err := os.ReadFile(getTimerSlackPath(threadID))
	require.NoError(t, err)
	return strings.TrimSpace(string(slack))
}

func TestOnlyTheMonitorThreadKeepsTheTimerSlack(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // The test calls restoreTimerSlack itself.
	err := SetMonitorTimerSlack(ctx, time.Millisecond)
	if errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	}
	require.NoError(t, err)
	threadIDs, err := listThreadIDs()
	require.NoError(t, err)
	restoreTimerSlack(threadIDs[1], []byte("50001"))
	for index, threadID := range threadIDs {
		expected := "50001"
		if index == 1 {
			expected = "1000000"
		}
		require.Equal(t, expected, readTimerSlack(t, threadID))
	}
}
