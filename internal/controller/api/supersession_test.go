package api_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/testutil"
)

func TestSupersessionEndsAnOpenWait(t *testing.T) {
	testutil.Simulate(t, testSupersessionEndsAnOpenWait)
}

func testSupersessionEndsAnOpenWait(t *testing.T) {
	f := newFixture(t)
	f.restartWithFairQueue()
	testutil.WaitUntil(t, "the replica is ready", func() bool { return f.replica.CheckReady(t.Context()) == nil })
	previousVersion := f.replica.Version()
	body := encodeJSON(t, client.Transaction{Operations: []client.Operation{newRulePut("acme", "discarded", client.ActionAllow)}})
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/transactions?wait=10m", strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+f.Token)
	responses := make(chan string, 1)
	go func() {
		recorder := httptest.NewRecorder()
		f.handler.ServeHTTP(recorder, request)
		responses <- recorder.Body.String()
	}()
	testutil.WaitUntil(t, "the transaction is committed", func() bool { return f.replica.Version() > previousVersion })
	require.NoError(t, f.replica.Consensus().ObserveCommitProof(consensus.Position{Epoch: 1000}))
	require.Contains(t, testutil.Receive(t, responses), `"enforced":false,"pending":[{`)
}
