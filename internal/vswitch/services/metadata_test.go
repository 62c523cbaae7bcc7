package services

import (
	"bufio"
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"norvale.example/fabric/internal/vswitch/services/guestdata"
	"norvale.example/fabric/internal/wire/flowtable"
)

func newMetadataFixture(t testing.TB) *fixture {
	directory := guestdata.Directory(filepath.Join(t.TempDir(), "guests"))
	data := guestdata.Data{InstanceID: "red-id", Hostname: "one.red.example", PublicKeys: []string{"ssh-rsa red"}, UserData: []byte("red secret")}
	require.NoError(t, directory.Put(redGuest.ID, data))
	return newFixture(t, Options{GuestData: directory})
}

func (f *fixture) serveRequest(port flowtable.Port, request *http.Request) *httptest.ResponseRecorder {
	recorder, c := httptest.NewRecorder(), f.getClient(port.ID)
	c.requests.SetLimit(rate.Inf)
	f.serveMetadata(recorder, request.WithContext(context.WithValue(request.Context(), clientKey{}, c)))
	return recorder
}

// getPath returns the body of a successful response, and otherwise the text of the status.
func (f *fixture) getPath(port flowtable.Port, path string) string {
	response := f.serveRequest(port, httptest.NewRequest(http.MethodGet, path, nil))
	if response.Code != http.StatusOK {
		return http.StatusText(response.Code)
	}
	return response.Body.String()
}

func TestMetadataLayout(t *testing.T) {
	f := newMetadataFixture(t)
	require.Contains(t, f.getPath(redGuest, "/openstack"), "\n2018-08-27\n")
	for path, expected := range map[string][2]string{
		"/openstack/2018-08-27/meta_data.json": {
			`{"uuid":"red-id","hostname":"one.red.example","name":"one","launch_index":0,"public_keys":{"key-0":"ssh-rsa red"},` +
				`"keys":[{"name":"key-0","type":"ssh","data":"ssh-rsa red"}]}`,
			`{"uuid":"00000000-0000-8000-8000-000000000002","hostname":"client","name":"client","launch_index":0}`,
		},
		"/openstack/latest/user_data":         {"red secret", "Not Found"},
		"/openstack/latest/network_data.json": {"Not Found", "Not Found"},
		"/openstack/latest/":                  {"meta_data.json\nuser_data\nvendor_data.json\nvendor_data2.json", "meta_data.json\nvendor_data.json\nvendor_data2.json"},
		"/openstack/../1.json":                {"Not Found", "Not Found"},
		"/latest/meta-data/":                  {"instance-id\nlocal-ipv4", "instance-id\nlocal-ipv4"},
		"/latest/meta-data/local-ipv4":        {"10.0.0.2", "10.0.0.2"},
	} {
		require.Equal(t, expected, [2]string{f.getPath(redGuest, path), f.getPath(blueGuest, path)}, path)
	}
}

// With 404 or another instance id, cloud-init would configure the guest anew, and replace its SSH host keys.
func TestUnreadableDataIsATemporaryFailure(t *testing.T) {
	f := newMetadataFixture(t)
	require.NoError(t, os.Truncate(filepath.Join(string(f.config.GuestData), "1.json"), 30))
	require.Equal(t, "Service Unavailable", f.getPath(redGuest, "/openstack/latest/meta_data.json"))
	require.Equal(t, "Service Unavailable", f.getPath(redGuest, "/openstack/latest/user_data"))
	require.Contains(t, f.getPath(redGuest, "/openstack"), "latest")
}

func TestMetadataRefusesProxiesAndWrites(t *testing.T) {
	f := newMetadataFixture(t)
	request := httptest.NewRequest(http.MethodGet, "/openstack/latest/user_data", nil)
	request.Header.Set("X-Forwarded-For", "192.0.2.1")
	require.Equal(t, http.StatusForbidden, f.serveRequest(redGuest, request).Code)
	require.Equal(t, http.StatusMethodNotAllowed, f.serveRequest(redGuest, httptest.NewRequest(http.MethodPost, "/openstack/latest/password", nil)).Code)
}

// FuzzMetadataRequest checks that nothing in a request selects another port's data.
func FuzzMetadataRequest(f *testing.F) {
	f.Add([]byte("GET /openstack/latest/user_data HTTP/1.1\r\nHost: red\r\nX-Instance-ID: red-id\r\n\r\n"))
	f.Add([]byte("HEAD //latest/meta-data/%2e%2e/1.json HTTP/1.0\r\n\r\n"))
	f.Add([]byte("GET http://host/openstack/latest/meta_data.json?port=1 HTTP/1.0\r\n\r\n"))
	server := newMetadataFixture(f)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(encoded))); err == nil {
			require.NotContains(t, server.serveRequest(blueGuest, request).Body.String(), "red")
		}
	})
}
