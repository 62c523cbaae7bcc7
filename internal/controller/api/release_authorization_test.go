package api_test

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

// A doneHookContext calls beforeDone in each call of Done.
type doneHookContext struct {
	context.Context
	beforeDone func()
}

func (c doneHookContext) Done() <-chan struct{} {
	c.beforeDone()
	return c.Context.Done()
}

// restoreWithoutLatePort leaves a held restore whose release would disconnect a port.
func (f *fixture) restoreWithoutLatePort(t *testing.T) {
	host, err := f.Client.GetHost(t.Context(), hostName)
	require.NoError(t, err)
	var backup bytes.Buffer
	require.NoError(t, f.Client.DownloadSnapshot(t.Context(), &backup, client.SnapshotOptions{}))
	path, directory := filepath.Join(t.TempDir(), "backup.zip"), t.TempDir()
	require.NoError(t, os.WriteFile(path, backup.Bytes(), 0o600))

	// The switch has a port that the backup lacks.
	authority, err := pki.LoadAuthority(f.Replicas[0].Config.Directory)
	require.NoError(t, err)
	identity := pki.Identity{Role: pki.RoleHost, Name: hostName, ID: host.ID}
	s := protocoltest.NewSwitch(t, authority, identity, netip.MustParseAddrPort(host.TunnelAddress))
	connectSwitch := func() {
		settings := f.Replicas[0].Settings
		s.Connect(netip.AddrPortFrom(settings.Address, settings.SwitchPort).String())
	}
	version, err := f.Client.Commit(t.Context(),
		client.Operation{Type: client.OperationNetworkCreate, Tenant: "acme", Network: &client.Network{Name: "late", CIDR: "10.99.0.0/24"}},
		client.Operation{Type: client.OperationPortCreate, Tenant: "acme", Port: &client.Port{Name: "late", Network: "late", Host: hostName}})
	require.NoError(t, err)
	connectSwitch()
	s.Synchronize(version)
	s.Close()
	f.Cluster = controllertest.StartFromDirectory(t, directory, f.Token, func(settings controller.Settings) {
		_, err := controller.Restore(t.Context(), directory, settings, path, 0, nil)
		require.NoError(t, err)
	})
	f.restartWithFairQueue()
	connectSwitch()
	var receiver sync.WaitGroup
	t.Cleanup(receiver.Wait)
	t.Cleanup(s.Close)
	receiver.Go(func() {
		for err := error(nil); err == nil; {
			_, err = s.Receive() // It answers queries.
		}
	})
}

func TestTokenRevokedDuringTheChecksOfAReleaseGetsNoPorts(t *testing.T) {
	testutil.Simulate(t, testTokenRevokedDuringTheChecksOfAReleaseGetsNoPorts)
}

func testTokenRevokedDuringTheChecksOfAReleaseGetsNoPorts(t *testing.T) {
	f := newFixture(t)
	secret := f.createToken(client.Token{Name: "revoked", Role: client.RoleAdministrator})
	f.restoreWithoutLatePort(t)
	revokeToken := sync.OnceFunc(func() { f.sendOperations(client.Operation{Type: client.OperationTokenDelete, Name: "revoked"}) })
	ctx := doneHookContext{t.Context(), func() {
		if strings.Contains(string(debug.Stack()), "GetRestoreImpact") {
			revokeToken()
		}
	}}
	actual := f.callHandler(ctx, secret, http.MethodPost, "/v1/transactions", strings.NewReader(`{"operations":[{"type":"restore_release"}]}`))
	require.Equal(t, http.StatusUnauthorized, actual.Code, actual.Body)
}

func TestRefusalOfAReleaseIsStoredWithItsKey(t *testing.T) {
	testutil.Simulate(t, testRefusalOfAReleaseIsStoredWithItsKey)
}

func testRefusalOfAReleaseIsStoredWithItsKey(t *testing.T) {
	f := newFixture(t)
	f.restoreWithoutLatePort(t)
	sendRelease := func(key string) *httptest.ResponseRecorder {
		body, recorder := strings.NewReader(`{"operations":[{"type":"restore_release"}]}`), httptest.NewRecorder()
		request := newHandlerRequest(t.Context(), f.Token, http.MethodPost, "/v1/transactions", body)
		request.Header.Set("Idempotency-Key", key)
		f.handler.ServeHTTP(recorder, request)
		return recorder
	}
	refusal := sendRelease("first")
	require.Equal(t, http.StatusConflict, refusal.Code)
	require.Contains(t, refusal.Body.String(), "would disconnect ports")
	f.sendOperations(client.Operation{Type: client.OperationRestoreRelease, DisconnectPorts: true})
	require.Equal(t, refusal.Body.String(), sendRelease("first").Body.String(), "a duplicate gets the first result")
}
