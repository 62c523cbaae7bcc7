package api_test

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

// newProxiedClient returns a client whose requests intercept gets in place of f.handler.
func (f *fixture) newProxiedClient(token string, disablesRetry bool, intercept http.HandlerFunc) *client.Client {
	proxy := testutil.NewUnstartedServer(f.t, intercept)
	proxy.StartTLS()
	proxy.Client().Transport.(*http.Transport).DialContext = testutil.GetDialFunc(f.t)
	proxied, err := client.New(client.Config{URLs: []string{proxy.URL}, Token: token, Transport: proxy.Client().Transport, DisableRetry: disablesRetry})
	require.NoError(f.t, err)
	return proxied
}

func TestClientSendsTheLatestKeySequenceWithEachAttempt(t *testing.T) {
	testutil.Simulate(t, testClientSendsTheLatestKeySequenceWithEachAttempt)
}

func testClientSendsTheLatestKeySequenceWithEachAttempt(t *testing.T) {
	f := newFixture(t)
	f.restartWithFairQueue()
	for _, disablesRetry := range []bool{false, true} {
		sequences := make(chan string, 100)
		f.Client = f.newProxiedClient(f.Token, disablesRetry, func(writer http.ResponseWriter, request *http.Request) {
			sequences <- request.Header.Get("Fabric-Key-Sequence")
			f.handler.ServeHTTP(writer, request)
		})
		var lastSequence int
		for range 2 {
			f.commit(newRulePut("acme", "rule", client.ActionAllow))
		}
		for len(sequences) > 0 {
			lastSequence, _ = strconv.Atoi(<-sequences)
		}
		require.Positive(t, lastSequence)
	}
}
