package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/intent"
)

// A client that sees a result with status 429 relies on Apply to reject the successor of that batch.
func TestEveryCodeWithStatus429ExcludesTheSuccessor(t *testing.T) {
	for code, status := range statusByCode {
		require.Equal(t, status == http.StatusTooManyRequests, intent.IsRetryableCode(code), "code=%s", code)
	}
}
