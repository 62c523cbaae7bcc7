package api_test

import (
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

func TestClientSendsTheLatestKeySequenceWithEachAttempt(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.restartWithThrottle()
	sequences := make(chan string, 100)
	proxy := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		sequences <- request.Header.Get("Fabric-Key-Sequence")
		f.handler.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	f.Replicas[0].URL, f.CAFile = proxy.URL, filepath.Join(t.TempDir(), "proxy.pem")
	require.NoError(t, os.WriteFile(f.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600))
	f.Client = f.NewClient(f.Token)
	var lastSequence int
	for range 2 {
		f.commit(newRulePut("acme", "rule", client.ActionAllow))
	}
	for len(sequences) > 0 {
		lastSequence, _ = strconv.Atoi(<-sequences)
	}
	require.Positive(t, lastSequence)
}
