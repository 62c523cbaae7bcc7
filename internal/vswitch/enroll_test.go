package vswitch

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/wire/flowtable"
)

func TestHostDoesNotEnrollInAClusterBehindItsTable(t *testing.T) {
	cluster := controllertest.StartCluster(t, 1)
	api := cluster.NewClient(cluster.Token, cluster.Replicas[0])
	config := EnrollConfig{Name: "host-1", TunnelAddress: netip.MustParseAddrPort("127.0.2.1:6081"), CredentialsDirectory: t.TempDir()}
	hostID, err := Enroll(t.Context(), api, config)
	require.NoError(t, err)
	store, err := tablestore.Open(t.TempDir(), getOwner(readEnrollment(config.CredentialsDirectory).credentials), config.CredentialsDirectory)
	require.NoError(t, err)
	defer store.Close()
	enrollWithVersionOffset := func(offset uint64) error {
		status, err := api.GetStatus(t.Context())
		require.NoError(t, err)
		table, err := flowtable.NewTable(hostID).Apply(flowtable.Delta{Version: status.Replicas[0].Version + offset})
		require.NoError(t, err)
		require.NoError(t, store.Rewrite(tablestore.State{Table: table}))
		_, err = Enroll(t.Context(), api, config)
		return err
	}
	require.NoError(t, enrollWithVersionOffset(0))
	expected := readEnrollment(config.CredentialsDirectory).addresses
	require.ErrorContains(t, enrollWithVersionOffset(1000), "rehearsal")
	require.Equal(t, expected, readEnrollment(config.CredentialsDirectory).addresses)
}

func TestEnrollmentKeepsOtherUsersFromTheTunnelAddress(t *testing.T) {
	const otherUserID = 65534
	cluster := controllertest.StartCluster(t, 1)
	api := cluster.NewClient(cluster.Token, cluster.Replicas[0])
	foreign, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer foreign.Close()
	file, err := foreign.File()
	require.NoError(t, err)
	defer file.Close()
	if file.Chown(otherUserID, otherUserID) != nil {
		t.Skip("SKIPPED: a socket of another user needs root")
	}
	address := foreign.LocalAddr().(*net.UDPAddr)
	config := EnrollConfig{Name: "host-1", TunnelAddress: netip.MustParseAddrPort(address.String()), CredentialsDirectory: t.TempDir()}
	_, err = Enroll(t.Context(), api, config)
	require.ErrorContains(t, err, "user id 65534 has bound the tunnel address")
	_, err = api.GetHost(t.Context(), config.Name)
	require.True(t, client.HasStatus(err, http.StatusNotFound), "%v", err)

	require.NoError(t, errors.Join(foreign.Close(), file.Close()))
	var bindErr error
	config.KeepTunnelSocket = func(int) { _, bindErr = net.ListenUDP("udp4", address) }
	_, err = Enroll(t.Context(), api, config)
	require.NoError(t, err)
	require.ErrorIs(t, bindErr, syscall.EADDRINUSE)
}
