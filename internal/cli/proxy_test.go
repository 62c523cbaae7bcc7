package cli_test

import (
	"bytes"
	"encoding/json"
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

// startProxy returns a fixture whose requests go to serve, which may pass them to the replica.
func (f *fixture) startProxy(serve func(writer http.ResponseWriter, r *http.Request, replica http.Handler)) *fixture {
	credentials, err := pki.LoadCredentials(f.Replicas[0].Config.Directory)
	require.NoError(f.t, err)
	target, err := url.Parse(f.url)
	require.NoError(f.t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{TLSClientConfig: credentials.NewClientConfig(), DialContext: testutil.GetDialFunc(f.t), DisableKeepAlives: true}
	server := testutil.NewUnstartedServer(f.t, http.HandlerFunc(func(writer http.ResponseWriter, r *http.Request) { serve(writer, r, proxy) }))
	server.StartTLS()
	cluster := *f.Cluster
	cluster.CAFile = filepath.Join(f.t.TempDir(), "ca.pem")
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	require.NoError(f.t, os.WriteFile(cluster.CAFile, certificate, 0o600))
	return &fixture{Cluster: &cluster, t: f.t, url: server.URL}
}

// interceptWrites returns a fixture that calls intercept before each transaction. A problem replaces the replica's answer.
func (f *fixture) interceptWrites(intercept func(client.Transaction) *client.Problem) *fixture {
	return f.startProxy(func(writer http.ResponseWriter, r *http.Request, replica http.Handler) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		var transaction client.Transaction
		if json.Unmarshal(body, &transaction) == nil {
			if problem := intercept(transaction); problem != nil {
				writer.WriteHeader(problem.Status)
				assert.NoError(f.t, json.NewEncoder(writer).Encode(problem))
				return
			}
		}
		replica.ServeHTTP(writer, r)
	})
}

func TestInterruptedBackupIsDownloadedAgain(t *testing.T) {
	testutil.Simulate(t, testInterruptedBackupIsDownloadedAgain)
}

func testInterruptedBackupIsDownloadedAgain(t *testing.T) {
	var requestCount atomic.Int64
	newFixture(t, 1).startProxy(func(writer http.ResponseWriter, r *http.Request, replica http.Handler) {
		if requestCount.Add(1) == 1 {
			_, _ = writer.Write(make([]byte, 64<<10))
			panic(http.ErrAbortHandler)
		}
		replica.ServeHTTP(writer, r)
	}).saveBackup()
}
