package libvirt

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/libvirt/domainxml"
	"norvale.example/fabric/internal/vswitch/services/guestdata"
	"norvale.example/fabric/internal/wire/pki"
)

// A fixture has a real controller, and the port acme/web, which is granted to both of its hosts.
type fixture struct {
	*testing.T
	cluster             *controllertest.Cluster
	port                domainxml.Port
	source, destination *testHost
}

// A testHost has no switch. Its device follows the controller's state, and its transport reports every version as enforced.
type testHost struct {
	*Host
	f         *fixture
	name      string
	transport *http.Transport
	// isOffline fails every request. dropsWrites fails the transactions, and keeps the last in delayedWrite.
	isOffline, dropsWrites atomic.Bool
	delayedWrite           atomic.Pointer[http.Request]
	requestCount           atomic.Int64
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{T: t, cluster: controllertest.StartCluster(t, 1)}
	f.source, f.destination = f.enrollHost("source", "192.0.2.1"), f.enrollHost("destination", "192.0.2.2")
	f.commit(client.Operation{Type: client.OperationTenantCreate, Tenant: "acme", Networks: []client.Network{{Name: "main", CIDR: "10.0.0.0/24"}}})
	port := f.createPort()
	f.port = domainxml.Port{Tenant: "acme", Name: port.Name, ID: port.ID, MAC: port.MAC}
	return f
}

func (f *fixture) createPort() client.Port {
	f.commit(client.Operation{Type: client.OperationPortCreate, Tenant: "acme", Port: &client.Port{Name: "web", Network: "main"}})
	f.grant("source", "destination")
	return f.readPort()
}

func (f *fixture) commit(operation client.Operation) {
	_, err := f.cluster.Client.Commit(f.Context(), operation)
	require.NoError(f, err)
}

func (f *fixture) editPort(operationType, host string) {
	f.commit(client.Operation{Type: operationType, Tenant: "acme", Name: "web", Host: host})
}

func (f *fixture) grant(hosts ...string) {
	f.commit(client.Operation{Type: client.OperationPortGrant, Tenant: "acme", Name: "web", Hosts: append([]string{}, hosts...)})
}

// readPort returns the zero value for a deleted port.
func (f *fixture) readPort() client.Port {
	port, _ := f.cluster.Client.GetPort(f.Context(), "acme", "web")
	return port
}

// readBindings returns such as "source", "source offered" or "source destination".
func (f *fixture) readBindings() string {
	port := f.readPort()
	if port.MigrationOffered {
		return port.Host + " offered"
	}
	return strings.TrimSpace(port.Host + " " + port.MigrationHost)
}

func (f *fixture) waitForBindings(expected string) {
	f.Helper()
	testutil.WaitUntil(f, fmt.Sprintf("the bindings are %q", expected), func() bool { return f.readBindings() == expected })
}

func (f *fixture) enrollHost(name, tunnelAddress string) *testHost {
	key, request, err := pki.NewSigningRequest()
	require.NoError(f, err)
	enrollment, err := f.cluster.Client.Enroll(f.Context(), client.EnrollmentRequest{Name: name, TunnelAddress: tunnelAddress, SigningRequest: string(request)})
	require.NoError(f, err)
	credentials, err := pki.Bundle{AuthorityPEM: []byte(enrollment.Authority), CertificatePEM: []byte(enrollment.Certificate), KeyPEM: key}.Parse()
	require.NoError(f, err)
	token, err := credentials.NewHostToken(time.Now())
	require.NoError(f, err)

	root := f.TempDir()
	h := &testHost{f: f, name: name, transport: &http.Transport{TLSClientConfig: credentials.NewClientConfig()}}
	f.Cleanup(h.transport.CloseIdleConnections)
	h.Host = &Host{
		RootDirectory: root, GuestData: guestdata.Directory(filepath.Join(root, "guests")), Logger: slog.New(slog.NewTextHandler(f.Output(), nil)),
		Connect: func() (*client.Client, string, error) {
			api, err := client.New(client.Config{URLs: []string{f.cluster.Replicas[0].URL}, Token: token, Transport: h, DisableRetry: true})
			return api, name, err
		},
		HasDevice: func(portID uint64) bool {
			port := f.readPort()
			return port.ID == portID && slices.Contains([]string{port.Host, port.MigrationHost}, name)
		},
	}
	return h
}

func (h *testHost) RoundTrip(request *http.Request) (*http.Response, error) {
	h.requestCount.Add(1)
	switch {
	case h.isOffline.Load():
		return nil, errors.New("the controller is down")
	case strings.HasSuffix(request.URL.Path, "/enforcement"):
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"enforced": true}`))}, nil
	case request.Method == http.MethodPost && h.dropsWrites.Load():
		body, _ := io.ReadAll(request.Body)
		delayed, _ := http.NewRequest(request.Method, request.URL.String(), strings.NewReader(string(body)))
		delayed.Header = request.Header.Clone()
		h.delayedWrite.Store(delayed)
		// The client must see that it has sent a request.
		probe, _ := http.NewRequestWithContext(request.Context(), http.MethodGet, h.f.cluster.Replicas[0].URL+"/livez", nil)
		if response, err := h.transport.RoundTrip(probe); err == nil {
			response.Body.Close()
		}
		return &http.Response{StatusCode: http.StatusGatewayTimeout, Body: http.NoBody}, nil
	default:
		return h.transport.RoundTrip(request)
	}
}

func (h *testHost) deliverDelayedWrite() (status int) {
	response, err := h.transport.RoundTrip(h.delayedWrite.Load())
	require.NoError(h.f, err)
	defer response.Body.Close()
	return response.StatusCode
}

func (h *testHost) callHookAs(ctx context.Context, domainName, operation string) error {
	text, err := domainxml.Guest{Ports: []domainxml.Port{h.f.port}, UserData: []byte("#cloud-config")}.MergeInto(
		fmt.Appendf(nil, "<domain><name>%s</name><uuid>uuid-%[1]s</uuid></domain>", domainName))
	require.NoError(h.f, err)
	return h.RunHook(ctx, operation, strings.NewReader(text))
}

func (h *testHost) writeFile(directory, name, content string) {
	require.NoError(h.f, os.MkdirAll(h.getPath(directory), 0o700))
	require.NoError(h.f, durable.WriteFile(h.getPath(directory, name), []byte(content), 0o600))
}

func (h *testHost) setJob(job string) {
	h.writeFile(statusDirectory, "vm.xml", "<domstatus><job type='none' async='"+job+"'/><domain/></domstatus>")
}

// start calls release after a failure, like libvirt.
func (h *testHost) start() error {
	err := h.callHookAs(h.f.Context(), "vm", "prepare")
	if err != nil {
		h.stop()
	} else {
		h.setJob("none")
	}
	return err
}

func (h *testHost) receiveMigration() error {
	require.NoError(h.f, h.callHookAs(h.f.Context(), "vm", "migrate"))
	return h.start()
}

func (h *testHost) stop() {
	require.NoError(h.f, removeIfPresent(h.getPath(statusDirectory, "vm.xml")))
	require.NoError(h.f, h.callHookAs(h.f.Context(), "vm", "release"))
}

// crash deletes what a reboot deletes.
func (h *testHost) crash() { require.NoError(h.f, os.RemoveAll(h.getPath("run"))) }

func (h *testHost) startWatcher() {
	done := make(chan struct{})
	go func() {
		defer close(done)
		h.Watch(h.f.Context())
	}()
	h.f.Cleanup(func() { <-done })
}

// runWatcherPass is one deterministic pass of the watcher.
func (h *testHost) runWatcherPass() (isComplete bool) {
	var watch portWatch
	h.runPass(h.f.Context(), h.f.port.ID, &watch)
	return watch.retryTime.IsZero()
}

func (h *testHost) hasGuestData() bool {
	_, err := h.GuestData.Get(h.f.port.ID)
	return err == nil
}
