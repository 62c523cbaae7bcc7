package controller_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
)

func TestRelayForwardsTheAPIToAVoter(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := controllertest.StartCluster(t, 3)
		relay := c.AddRelay("relay")
		relayClient := c.NewClient(c.Token, relay)
		createTenant := func(name string) {
			version, err := relayClient.Commit(t.Context(), client.Operation{Type: client.OperationTenantCreate, Tenant: name})
			require.NoError(t, err)
			enforcement, err := relayClient.GetEnforcement(t.Context(), version, client.EnforcementOptions{})
			require.NoError(t, err)
			require.True(t, enforcement.Enforced)
		}
		createTenant("blue")
		status, err := relayClient.GetStatus(t.Context())
		require.NoError(t, err)
		listed := status.Replicas[3]
		require.Equal(t, []any{"relay", client.ReplicaRoleRelay, true, false}, []any{listed.Name, listed.Role, listed.Relay, listed.Voter})
		local, err := relayClient.GetLocalStatus(t.Context())
		require.NoError(t, err)
		require.Equal(t, "relay", local.Replica)
		_, err = c.NewClient("fab_wrong_token_of_some_length", relay).ListTenants(t.Context())
		require.True(t, client.HasStatus(err, http.StatusUnauthorized), "%v", err)

		testutil.GetSimulatedNetwork(t).StallHost(c.Replicas[0].Settings.Address, 10*time.Second) // The leader.
		createTenant("red")

		time.Sleep(15 * time.Second)
		for _, voter := range c.Replicas {
			require.NoError(t, voter.Stop())
		}
		time.Sleep(3 * time.Second)
		status, err = relayClient.GetStatus(t.Context())
		require.NoError(t, err)
		require.False(t, status.Quorum)
		require.Equal(t, 2, status.TenantCount)
		require.Error(t, relayClient.DownloadSnapshot(t.Context(), io.Discard, client.SnapshotOptions{}))
	})
}

func TestRelayKeepsAMalformedQueryThatTheVoterMustReject(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := controllertest.StartCluster(t, 1)
		relay := c.AddRelay("relay")
		_, err := c.NewClient(c.Token, relay).ListTenants(t.Context())
		require.NoError(t, err)
		authority, err := os.ReadFile(c.CAFile)
		require.NoError(t, err)
		transport := &http.Transport{DialContext: testutil.GetDialFunc(t), TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}}
		defer transport.CloseIdleConnections()
		require.True(t, transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(authority))
		for _, query := range []string{"dry_run=true;wait=2s", "dry_run=true%"} {
			body := strings.NewReader(`{"operations": [{"type": "tenant_create", "tenant": "blue"}]}`)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, relay.URL+"/v1/transactions?"+query, body)
			require.NoError(t, err)
			request.Header = http.Header{"Authorization": {"Bearer " + c.Token}, "Content-Type": {"application/json"}}
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			content, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			require.Contains(t, string(content), "invalid query string", query)
		}
	})
}

func TestReplicaCannotChangeItsKindWithoutARemoval(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		c := controllertest.StartCluster(t, 1)
		relay := c.AddRelay("relay")
		require.NoError(t, relay.Stop())
		asVoter := relay.Settings
		asVoter.IsRelay = false
		require.ErrorContains(t, controller.Join(t.Context(), t.TempDir(), asVoter, c.Client), "remove it before it joins with relay=false")
		require.NoError(t, c.Client.RemoveReplica(t.Context(), "relay"))
		require.NoError(t, controller.Join(t.Context(), t.TempDir(), asVoter, c.Client))

		relay.Start() // Its directory is that of the removed relay, with the voter's name and address.
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, relay.Stop(), "not a member")
	})
}
