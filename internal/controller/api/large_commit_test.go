package api_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/testutil"
)

func TestLargeTransactionCommitsAfterASlowPreparation(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.restartWithFairQueue()
	body := encodeJSON(t, client.Transaction{Operations: newRulePuts("acme-network", 300)})
	responses := make(chan response, 1)
	// The preparation reserves ids, which needs the state's write lock. The delay exceeds the timeout of a small transaction.
	f.replica.ReadLocal(func(*intent.State) {
		go func() { responses <- f.send(f.Token, http.MethodPost, "/v1/transactions", body) }()
		time.Sleep(12 * time.Second)
	})
	actual := testutil.Receive(t, responses)
	require.Equal(t, http.StatusOK, actual.status, actual.body)
}
