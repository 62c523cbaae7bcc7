package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

func TestEarlierReleaseCannotEnrollAHostThatMayHaveHadASpare(t *testing.T) {
	testutil.Simulate(t, testEarlierReleaseCannotEnrollAHostThatMayHaveHadASpare)
}

func testEarlierReleaseCannotEnrollAHostThatMayHaveHadASpare(t *testing.T) {
	f := newFixture(t)
	for _, expected := range []string{"certificate", "certificate", "upgrade fabric-switch"} {
		_, signingRequest, err := pki.NewSigningRequest()
		require.NoError(t, err)
		body := fmt.Sprintf(`{"name":"old","tunnel_address":"192.0.2.11","signing_request":%q}`, signingRequest)
		require.Contains(t, f.send(f.Token, http.MethodPost, "/v1/enrollments", body).body, expected)
	}
}
