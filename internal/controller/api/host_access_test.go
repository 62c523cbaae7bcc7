package api_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

// signHostToken enrolls a registered host, and returns its token.
func (f *fixture) signHostToken(name string, signingTime time.Time) string {
	key, signingRequest, err := pki.NewSigningRequest()
	require.NoError(f.t, err)
	enrollment, err := f.Client.Enroll(f.t.Context(), client.EnrollmentRequest{Name: name, SigningRequest: string(signingRequest)})
	require.NoError(f.t, err)
	credentials, err := pki.Bundle{AuthorityPEM: []byte(enrollment.Authority), CertificatePEM: []byte(enrollment.Certificate), KeyPEM: key}.Parse()
	require.NoError(f.t, err)
	token, err := credentials.NewHostToken(signingTime)
	require.NoError(f.t, err)
	return token
}

func (f *fixture) listInvalidHostTokens() []string {
	f.commit(client.Operation{Type: client.OperationHostCreate, Name: "former", TunnelAddress: f.Loopback.GetAddress(102).String()})
	decommissioned := f.signHostToken("former", time.Now())
	f.commit(client.Operation{Type: client.OperationHostFence, Name: "former"}, client.Operation{Type: client.OperationHostDecommission, Name: "former"})

	replicaCredentials, err := pki.LoadCredentials(f.Replicas[0].Config.Directory)
	require.NoError(f.t, err)
	ofReplica, err := replicaCredentials.NewHostToken(time.Now())
	require.NoError(f.t, err)

	expired := f.signHostToken(hostName, time.Now().Add(-pki.HostTokenLifetime-time.Minute))
	redated := decommissioned[:strings.LastIndex(decommissioned, ".")] + expired[strings.LastIndex(expired, "."):]
	return []string{decommissioned, ofReplica, expired, redated, f.signHostToken(hostName, time.Now().Add(2*pki.HostTokenLifetime))}
}

func TestHostSeesOnlyItsPortsAndNoListOfHosts(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.commit(client.Operation{Type: client.OperationHostCreate, Name: "second", TunnelAddress: f.Loopback.GetAddress(101).String()},
			client.Operation{Type: client.OperationPortUnbind, Tenant: "acme", Name: "acme-port"},
			client.Operation{Type: client.OperationPortGrant, Tenant: "acme", Name: "acme-port", Hosts: []string{"second"}})
		host := f.NewClient(f.signHostToken("second", time.Now()))
		_, err := host.GetPort(t.Context(), "globex", "globex-port")
		requireProblem(t, err, "forbidden")

		bind := []client.Operation{{Type: client.OperationPortMove, Tenant: "acme", Name: "acme-port", Host: "second"}}
		result, err := host.CommitWithOptions(t.Context(), bind, client.CommitOptions{DryRun: true})
		require.NoError(t, err)
		require.Empty(t, result.AffectedHosts)
		result, err = host.CommitWithOptions(t.Context(), bind, client.CommitOptions{Wait: time.Millisecond})
		require.NoError(t, err)
		require.Equal(t, []client.PendingHost{{Reason: "pending"}}, result.Enforcement.Pending)

		version, err := f.Client.GetVersionChanges(t.Context(), result.Version, "")
		require.NoError(t, err)
		require.Equal(t, "host/second", version.Actor)
		require.Contains(t, string(version.Changes[0].After), `"granted_hosts":["second"]`)
	})
}

func TestHostIsRateLimited(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		token, acceptedCount := f.signHostToken(hostName, time.Now()), 0
		for f.send(token, http.MethodGet, "/v1/identity", "").status == http.StatusOK && acceptedCount < 10_000 {
			acceptedCount++
		}
		require.InDelta(t, 3000, acceptedCount, 500)
	})
}

// The watcher of a former machine that boots again would release the ports of its successor's guests.
func TestFormerMachineOfAHostCannotUnbindItsPorts(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := newFixture(t)
		f.commit(client.Operation{Type: client.OperationPortGrant, Tenant: "acme", Name: "acme-port", Hosts: []string{hostName}})
		unbind := client.Operation{Type: client.OperationPortUnbind, Tenant: "acme", Name: "acme-port"}
		first := f.NewClient(f.signHostToken(hostName, time.Now()))
		second := f.NewClient(f.signHostToken(hostName, time.Now()))
		_, err := first.Commit(t.Context(), unbind)
		requireProblem(t, err, "unauthenticated")

		f.commit(client.Operation{
			Type: client.OperationHostUpdate, Name: hostName, TunnelAddress: f.Loopback.GetAddress(103).String(), FormerMachineStopped: true,
		})
		_, err = second.Commit(t.Context(), unbind)
		requireProblem(t, err, "unauthenticated")
		_, err = f.NewClient(f.signHostToken(hostName, time.Now())).Commit(t.Context(), unbind)
		require.NoError(t, err)
	})
}
