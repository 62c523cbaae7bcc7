package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/protocol"
)

func TestProcessResponsesHaveConsecutiveSequenceNumbers(t *testing.T) {
	a, request := New(Config{}), &protocol.DiagnosticRequest{Kind: protocol.DiagnosticKind_DIAGNOSTIC_KIND_PROCESS}
	for expected := uint64(1); expected <= 3; expected++ {
		require.Equal(t, expected, a.answerDiagnosticRequest(nil, nil, request).SequenceNumber)
	}
}
