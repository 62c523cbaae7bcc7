package api_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

// startUpload sends sentSize of declaredSize bytes. It returns true once the handler awaits the rest, which it does until the test ends.
func (f *fixture) startUpload(token, target string, declaredSize int64, sentSize int) (isAdmitted bool) {
	outcomes := make(chan bool, 2)
	rest := hookReader{iotest.ErrReader(context.Canceled), func() {
		outcomes <- true
		<-f.t.Context().Done()
	}}
	body := io.MultiReader(strings.NewReader(strings.Repeat(" ", sentSize)), rest)
	request := newHandlerRequest(f.t.Context(), token, http.MethodPost, target, body)
	request.ContentLength = declaredSize
	var running sync.WaitGroup
	f.t.Cleanup(running.Wait)
	running.Go(func() {
		f.handler.ServeHTTP(httptest.NewRecorder(), request)
		outcomes <- false
	})
	return <-outcomes
}

func TestIdleUploadsReserveOnlyWhatHasArrived(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.restartWithFairQueue()
	for role, target := range map[string]string{
		client.RoleJoin: "/v1/enrollments", client.RoleReadOnly: "/v1/enforcement", client.RoleTenant: "/v1/transactions",
	} {
		for index := range 150 {
			require.True(t, f.startUpload(f.tokens[role], target, []int64{4 << 20, -1}[index%2], 16<<10), "%s, upload %d", role, index)
		}
	}
	f.sendOperations(client.Operation{Type: client.OperationHostFence, Name: hostName})
}

func TestWaitsHoldOnlyTheMemoryOfTheirRequirements(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	// The line of the absent version makes the response start.
	body := encodeJSON(t, client.VersionList{Versions: append(slices.Repeat([]uint64{f.versions["acme"]}, 999), 1<<40)})
	f.tokens[client.RoleTenant] = f.Token // For openRequest.
	for index := range 70 {
		actual, err := f.openRequest(http.MethodPost, "/v1/enforcement?wait=10m", body)
		require.NoError(t, err)
		defer actual.Body.Close()
		require.Equal(t, http.StatusOK, actual.StatusCode, "wait %d", index)
	}
}

func TestNoOperatorTokenUsesUpTheMemoryOfAnAdministrator(t *testing.T) {
	f := newFixture(t)
	portalToken := f.createToken(client.Token{Name: "portal", Role: client.RoleAdministrator})
	f.restartWithFairQueue()
	for f.startUpload(f.tokens[client.RoleJoin], "/v1/enrollments", 100, 0) {
	}
	require.True(t, f.startUpload(portalToken, "/v1/transactions", 32<<20, 20<<20))
	for f.startUpload(portalToken, "/v1/transactions", 100, 0) {
	}
	f.sendOperations(client.Operation{Type: client.OperationTokenDelete, Name: "portal"})
}

func TestTenantsCannotUseUpTheMemoryOfAnIdleTenant(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var tokens []string
	for index := range 24 {
		name := fmt.Sprint("holder-", index)
		f.commit(client.Operation{Type: client.OperationTenantCreate, Tenant: name})
		tokens = append(tokens, f.createToken(client.Token{Name: name, Role: client.RoleTenant, Tenant: name}))
	}
	f.restartWithFairQueue()
	for _, token := range tokens {
		for f.startUpload(token, "/v1/transactions", 100, 0) {
		}
	}
	body := encodeJSON(t, client.Transaction{Operations: newRulePuts("acme-network", 1)})
	require.Equal(t, http.StatusOK, f.send(f.tokens[client.RoleTenant], http.MethodPost, "/v1/transactions", body).status)

	time.Sleep(100 * time.Millisecond) // Only an upload of that age is canceled.
	for index := range 32 {
		require.True(t, f.startUpload(f.tokens[client.RoleTenant], "/v1/transactions", 100, 0), "concurrent request %d", index)
	}
}
