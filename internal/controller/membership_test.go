package controller_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

func TestFirstReplicaRefusesRequestsUntilTheExpectedReplicasVote(t *testing.T) {
	testutil.Simulate(t, testFirstReplicaRefusesRequestsUntilTheExpectedReplicasVote)
}

func testFirstReplicaRefusesRequestsUntilTheExpectedReplicasVote(t *testing.T) {
	directory, token := t.TempDir(), client.NewTokenSecret()
	cluster := controllertest.StartFromDirectory(t, directory, token, func(settings controller.Settings) {
		settings.ExpectedReplicaCount = 2
		require.NoError(t, controller.Initialize(directory, settings, controller.ClusterCredentials{Token: token}))
	})
	// The second token may have been created after the image to which the disk was rolled back.
	for _, secret := range []string{token, client.NewTokenSecret()} {
		first, err := client.New(client.Config{
			URLs: []string{cluster.Replicas[0].URL}, Token: secret, DialContext: testutil.GetDialFunc(t), CAFile: cluster.CAFile, DisableRetry: true,
		})
		require.NoError(t, err)
		defer first.Close()
		testutil.WaitUntil(t, "the refusals name the flag", func() bool {
			_, writeErr := first.Commit(t.Context(), client.Operation{Type: client.OperationTenantCreate, Tenant: "acme"})
			_, readErr := first.GetTenant(t.Context(), "acme")
			for _, err := range []error{writeErr, readErr} {
				require.True(t, client.HasStatus(err, http.StatusServiceUnavailable), "error: %v", err)
			}
			return strings.Contains(readErr.Error(), "--expected-replicas")
		})
	}
	cluster.AddReplica("replica-1")
	createTenant(t, cluster.NewClient(token, cluster.Replicas[0]), "acme")
}

func TestReplicaWithUnusableNameOrAddressIsRefused(t *testing.T) {
	testutil.Simulate(t, testReplicaWithUnusableNameOrAddressIsRefused)
}

func testReplicaWithUnusableNameOrAddressIsRefused(t *testing.T) {
	cluster := controllertest.StartCluster(t, 1)
	address := cluster.Loopback.GetAddress(1).String() + ":1"
	for name, apiAddress := range map[string]string{
		strings.Repeat("n", 254): address, "..": address, "a/b": address, "a\nb": address,
		"long-zone": "[::1%" + strings.Repeat("z", 300) + "]:1",
	} {
		_, err := cluster.Client.AddReplica(t.Context(),
			client.Replica{Name: name, APIAddress: apiAddress, PeerAddress: address, SwitchAddress: address})
		require.ErrorContains(t, err, "invalid value", "name %q", name)
	}
}

func TestJoinRefusesNameAndAddressOfRunningReplica(t *testing.T) {
	testutil.Simulate(t, testJoinRefusesNameAndAddressOfRunningReplica)
}

func testJoinRefusesNameAndAddressOfRunningReplica(t *testing.T) {
	cluster := controllertest.StartCluster(t, 1)
	require.ErrorContains(t, controller.Join(t.Context(), t.TempDir(), cluster.Replicas[0].Settings, cluster.Client), "is running")
}

// A requestRecorder keeps the first request that has method, as a proxy does that delivers it late.
type requestRecorder struct {
	http.RoundTripper
	method  string
	request *http.Request
}

func (r *requestRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == r.method && r.request == nil {
		r.request = request.Clone(context.WithoutCancel(request.Context()))
	}
	return r.RoundTripper.RoundTrip(request)
}

func (r *requestRecorder) resendRequest(t *testing.T) (statusCode int) {
	request := r.request.Clone(t.Context())
	var err error
	if request.GetBody != nil {
		request.Body, err = request.GetBody()
		require.NoError(t, err)
	}
	response, err := r.RoundTripper.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func newRecordingClient(t *testing.T, cluster *controllertest.Cluster, method string) (*client.Client, *requestRecorder) {
	authority, err := os.ReadFile(cluster.CAFile)
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: x509.NewCertPool()}, DialContext: testutil.GetDialFunc(t)}
	t.Cleanup(transport.CloseIdleConnections)
	require.True(t, transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(authority))
	recorder := &requestRecorder{RoundTripper: transport, method: method}
	c, err := client.New(client.Config{URLs: []string{cluster.Replicas[0].URL}, Token: cluster.Token, Transport: recorder})
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c, recorder
}

func removeReplica(t *testing.T, c *client.Client, name string) {
	testutil.WaitUntil(t, "the replica is removed", func() bool {
		return client.HasStatus(c.RemoveReplica(t.Context(), name), http.StatusNotFound)
	})
}

// requireRejection expects 412 for the recorded request, and again after the deletion of each of headers.
func (r *requestRecorder) requireRejection(t *testing.T, headers ...string) {
	for _, header := range append([]string{""}, headers...) {
		r.request.Header.Del(header)
		var statusCode int
		testutil.WaitUntil(t, "the delayed request is judged by its preconditions", func() bool {
			statusCode = r.resendRequest(t)
			return statusCode < http.StatusInternalServerError && statusCode != http.StatusConflict
		})
		require.Equal(t, http.StatusPreconditionFailed, statusCode, "without header %q", header)
	}
}

func TestDelayedRemovalSparesAReplacement(t *testing.T) {
	testutil.Simulate(t, testDelayedRemovalSparesAReplacement)
}

func testDelayedRemovalSparesAReplacement(t *testing.T) {
	cluster := controllertest.StartCluster(t, 2)
	remover, recorder := newRecordingClient(t, cluster, http.MethodDelete)
	removeReplica(t, remover, "replica-1")
	_ = cluster.Replicas[1].Stop() // It may have learned of its removal.
	cluster.AddReplica("replica-1")
	recorder.requireRejection(t, client.ExpectedMembershipVersionHeader, client.ExpectedReplicaIDHeader)
}

// registerSpareReplica adds the replica "spare", which never runs.
func registerSpareReplica(t *testing.T, c *client.Client, ip netip.Addr) {
	address := netip.AddrPortFrom(ip, 1).String()
	_, err := c.AddReplica(t.Context(), client.Replica{Name: "spare", APIAddress: address, PeerAddress: address, SwitchAddress: address})
	require.NoError(t, err)
}

func TestDelayedRemovalSparesAReplacementWithoutAnID(t *testing.T) {
	testutil.Simulate(t, testDelayedRemovalSparesAReplacementWithoutAnID)
}

func testDelayedRemovalSparesAReplacementWithoutAnID(t *testing.T) {
	cluster := controllertest.StartCluster(t, 1)
	c, recorder := newRecordingClient(t, cluster, http.MethodDelete)
	registerSpareReplica(t, c, cluster.Loopback.GetAddress(1))
	removeReplica(t, c, "spare")
	registerSpareReplica(t, c, cluster.Loopback.GetAddress(1))
	recorder.requireRejection(t)
}

func TestDelayedRemovalSparesAReplacementAtTheSameAddress(t *testing.T) {
	testutil.Simulate(t, testDelayedRemovalSparesAReplacementAtTheSameAddress)
}

func testDelayedRemovalSparesAReplacementAtTheSameAddress(t *testing.T) {
	cluster := controllertest.StartCluster(t, 1)
	getVersion := func() string {
		status, err := cluster.Client.GetStatus(t.Context())
		require.NoError(t, err)
		return status.MembershipVersion
	}
	remover, removal := newRecordingClient(t, cluster, http.MethodDelete)
	removeReplica(t, remover, "spare") // This only records a request.
	registerSpareReplica(t, cluster.Client, cluster.Loopback.GetAddress(1))
	removal.request.Header.Set(client.ExpectedMembershipVersionHeader, getVersion())
	joiner, addition := newRecordingClient(t, cluster, http.MethodPost)
	registerSpareReplica(t, joiner, cluster.Loopback.GetAddress(1))
	removal.requireRejection(t)
	expected := getVersion()
	testutil.WaitUntil(t, "a retry succeeds", func() bool { return addition.resendRequest(t) == http.StatusOK })
	require.Equal(t, expected, getVersion())
}

func TestDelayedJoinUndoesNoLaterChange(t *testing.T) {
	testutil.Simulate(t, testDelayedJoinUndoesNoLaterChange)
}

func testDelayedJoinUndoesNoLaterChange(t *testing.T) {
	for _, isRemoved := range []bool{true, false} {
		cluster := controllertest.StartCluster(t, 1)
		c, recorder := newRecordingClient(t, cluster, http.MethodPost)
		registerSpareReplica(t, c, cluster.Loopback.GetAddress(1))
		testutil.WaitUntil(t, "a retry succeeds", func() bool { return recorder.resendRequest(t) == http.StatusOK })
		if isRemoved {
			removeReplica(t, c, "spare")
		} else {
			registerSpareReplica(t, c, cluster.Loopback.GetAddress(2))
		}
		recorder.requireRejection(t, client.ExpectedMembershipVersionHeader)
	}
}

func TestJoinOfANewNameOutlastsAConcurrentChange(t *testing.T) {
	testutil.Simulate(t, testJoinOfANewNameOutlastsAConcurrentChange)
}

func testJoinOfANewNameOutlastsAConcurrentChange(t *testing.T) {
	cluster := controllertest.StartCluster(t, 1)
	c, recorder := newRecordingClient(t, cluster, http.MethodPost)
	registerSpareReplica(t, c, cluster.Loopback.GetAddress(1))
	body := fmt.Sprintf(`{"name":"new","api_address":"%[1]s:1","peer_address":"%[1]s:1","switch_address":"%[1]s:1"}`, cluster.Loopback.GetAddress(2))
	recorder.request.ContentLength = int64(len(body))
	recorder.request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(strings.NewReader(body)), nil }
	outdatedVersion := recorder.request.Header.Get(client.ExpectedMembershipVersionHeader)
	recorder.request.Header.Set(client.ExpectedMembershipVersionHeader, "0-1") // That of another cluster.
	recorder.requireRejection(t)
	recorder.request.Header.Set(client.ExpectedMembershipVersionHeader, outdatedVersion)
	testutil.WaitUntil(t, "the name is added", func() bool { return recorder.resendRequest(t) == http.StatusOK })
}

func TestReplicaWithDeletedDataDirectoryReportsFailedStorage(t *testing.T) {
	testutil.Simulate(t, testReplicaWithDeletedDataDirectoryReportsFailedStorage)
}

func testReplicaWithDeletedDataDirectoryReportsFailedStorage(t *testing.T) {
	cluster := controllertest.StartCluster(t, 3)
	require.NoError(t, os.Rename(cluster.Replicas[2].Config.Directory, filepath.Join(t.TempDir(), "deleted")))
	first := cluster.NewClient(cluster.Token, cluster.Replicas[0])
	createTenant(t, first, "acme")
	testutil.WaitUntil(t, "the status names the missing file", func() bool {
		status, err := first.GetStatus(t.Context())
		return err == nil && strings.Contains(status.Replicas[2].Detail, controller.SettingsFileName)
	})
}

func TestReplicaInRenamedWorkingDirectoryConfirmsNoWrite(t *testing.T) {
	cluster := controllertest.StartCluster(t, 1)
	replica := cluster.Replicas[0]
	require.NoError(t, replica.Stop())
	single, err := client.New(client.Config{
		URLs: []string{replica.URL}, Token: cluster.Token, DialContext: testutil.GetDialFunc(t), CAFile: cluster.CAFile, DisableRetry: true,
	})
	require.NoError(t, err)
	defer single.Close()
	directory := replica.Config.Directory
	t.Chdir(directory)
	replica.Config.Directory = "."
	replica.Start()
	cluster.WaitUntilVoter(replica)
	require.NoError(t, os.Rename(directory, filepath.Join(t.TempDir(), "renamed")))
	_, err = single.Commit(t.Context(), client.Operation{Type: client.OperationTenantCreate, Tenant: "acme"})
	require.Error(t, err)
}

func TestJoinRefusesNameOfReplicaThatIsTooBusyForAHandshake(t *testing.T) {
	testutil.Simulate(t, testJoinRefusesNameOfReplicaThatIsTooBusyForAHandshake)
}

func testJoinRefusesNameOfReplicaThatIsTooBusyForAHandshake(t *testing.T) {
	cluster := controllertest.StartCluster(t, 3)
	busy := cluster.Replicas[2]
	require.NoError(t, busy.Stop())
	getPeerAddress := func(replica *controllertest.Replica) string {
		return netip.AddrPortFrom(replica.Settings.Address, controller.DefaultPeerPort).String()
	}
	credentials, err := pki.LoadCredentials(busy.Config.Directory)
	require.NoError(t, err)
	// This transport sends the replica's messages, but accepts no connection at its address.
	listener := testutil.Listen(t, netip.AddrPortFrom(busy.Settings.Address, 0).String())
	peers := transport.New(transport.Config{
		Network: testutil.GetNetwork(t), Listener: listener, Address: getPeerAddress(busy), Credentials: credentials, Logger: busy.Config.Logger,
	})
	peers.SetPeers(map[string]string{"replica-0": getPeerAddress(cluster.Replicas[0])})
	testutil.Listen(t, getPeerAddress(busy))
	transporttest.Run(t, peers)
	go func() {
		for ticks := time.Tick(50 * time.Millisecond); t.Context().Err() == nil; <-ticks {
			peers.Broadcast(transport.KindStateSummary, nil)
		}
	}()
	first := cluster.NewClient(cluster.Token, cluster.Replicas[0])
	testutil.WaitUntil(t, "the name is refused", func() bool {
		address := getPeerAddress(busy)
		_, err := first.AddReplica(t.Context(), client.Replica{Name: "replica-2", APIAddress: address, PeerAddress: address, SwitchAddress: address})
		return client.HasStatus(err, http.StatusConflict)
	})
}

// A stallingListener delays the handshake of each connection, as a pause of its process does.
type stallingListener struct{ net.Listener }

func (l stallingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return stallingConnection{socket, time.Now().Add(3 * time.Second)}, err
}

type stallingConnection struct {
	net.Conn
	resumeTime time.Time
}

func (c stallingConnection) Read(buffer []byte) (int, error) {
	time.Sleep(time.Until(c.resumeTime))
	return c.Conn.Read(buffer)
}

func TestStatusAnswersWhileAReplicaHangsAfterAStalledHandshake(t *testing.T) {
	testutil.Simulate(t, testStatusAnswersWhileAReplicaHangsAfterAStalledHandshake)
}

func testStatusAnswersWhileAReplicaHangsAfterAStalledHandshake(t *testing.T) {
	cluster := controllertest.StartCluster(t, 3)
	hung := cluster.Replicas[2]
	require.NoError(t, hung.Stop())
	credentials, err := pki.LoadCredentials(hung.Config.Directory)
	require.NoError(t, err)
	address := netip.AddrPortFrom(hung.Settings.Address, controller.DefaultPeerPort).String()
	listener := testutil.Listen(t, address)
	peers := transport.New(transport.Config{
		Network: testutil.GetNetwork(t), Listener: stallingListener{listener}, Address: address, Credentials: credentials, Logger: hung.Config.Logger,
	})
	peers.HandleCall(transport.KindStatus, func(ctx context.Context, _ string, _ []byte) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	transporttest.Run(t, peers)
	testutil.WaitUntil(t, "the first replica has completed a handshake", func() bool { return peers.ListKnownPeers()["replica-0"] != "" })
	first, err := client.New(client.Config{
		URLs: []string{cluster.Replicas[0].URL}, Token: cluster.Token, DialContext: testutil.GetDialFunc(t), CAFile: cluster.CAFile,
	})
	require.NoError(t, err)
	defer first.Close()
	testutil.WaitUntil(t, "a client with the default timeouts gets the status", func() bool {
		_, err := first.GetStatus(t.Context())
		return err == nil
	})
}
