package api_test

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

// A hookHandler passes the message of each log record to handleMessage.
type hookHandler struct {
	slog.Handler
	handleMessage func(string)
}

func (h hookHandler) Handle(_ context.Context, record slog.Record) error {
	h.handleMessage(record.Message)
	return nil
}

func TestTokenRenewalAfterAReplicaWasAddedIsNoRefusal(t *testing.T) {
	testutil.Simulate(t, testTokenRenewalAfterAReplicaWasAddedIsNoRefusal)
}

func testTokenRenewalAfterAReplicaWasAddedIsNoRefusal(t *testing.T) {
	f := newFixture(t)
	token := client.Token{Name: "renewed", Role: client.RoleAdministrator}
	secret := f.createToken(token)
	token.SecretHash = client.HashTokenSecret(secret)
	f.Replicas[0].Config.Logger = slog.New(hookHandler{slog.Default().Handler(), func(message string) {
		if message == "replica added" {
			f.sendOperations(client.Operation{Type: client.OperationTokenDelete, Name: token.Name},
				client.Operation{Type: client.OperationTokenCreate, Token: &token})
		}
	}})
	f.restartWithFairQueue()
	body := strings.NewReader(encodeJSON(t, f.buildBody("add_replica", "acme")))
	actual := f.callHandler(t.Context(), secret, http.MethodPost, "/v1/replicas", body)
	require.Contains(t, actual.Body.String(), "was added")
	require.Equal(t, http.StatusUnauthorized, actual.Code)
}
