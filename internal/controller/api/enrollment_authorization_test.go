package api_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

func TestJoinTokenOfAnotherHostCommitsNoMachineFault(t *testing.T) {
	testutil.Simulate(t, testJoinTokenOfAnotherHostCommitsNoMachineFault)
}

func testJoinTokenOfAnotherHostCommitsNoMachineFault(t *testing.T) {
	f := newFixture(t)
	secret := f.createToken(client.Token{Name: "other", Role: client.RoleJoin, Host: "other", ExpiresAt: time.Now().Add(time.Hour)})
	f.restoreWithoutLatePort(t)
	authority, err := pki.LoadAuthority(f.Replicas[0].Config.Directory)
	require.NoError(t, err)
	former := protocoltest.IssueCredentials(t, authority, pki.Identity{Role: pki.RoleHost, Name: "late", ID: 99})
	_, signingRequest, err := pki.NewSigningRequest()
	require.NoError(t, err)
	signingRequest, err = former.AppendIdentityProof(signingRequest)
	require.NoError(t, err)
	body := encodeJSON(t, client.EnrollmentRequest{Name: "late", TunnelAddress: "192.0.2.9", SigningRequest: string(signingRequest)})
	require.Equal(t, http.StatusForbidden, f.send(secret, http.MethodPost, "/v1/enrollments", body).status)
	var faults []intent.MachineFault
	f.replica.ReadLocal(func(state *intent.State) { faults = state.ListMachineFaults() })
	for _, fault := range faults {
		require.NotEqual(t, "late", fault.HostName)
	}
}
