package underlay

import (
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/testutil"
)

func TestStoredSocketOfAnotherUserServesOnlyOneWorker(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing a socket's owner needs root")
	}
	connection, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
	require.NoError(t, err)
	defer connection.Close()
	for _, test := range []struct {
		userID, workerCount int
		isInherited         bool
	}{{0, 2, true}, {4242, 1, true}, {4242, 2, false}} {
		file, err := connection.File()
		require.NoError(t, err)
		require.NoError(t, file.Chown(test.userID, -1))
		u := &Underlay{config: Config{
			Address: connection.LocalAddr().(*net.UDPAddr).AddrPort(), StoredSocket: file, WorkerCount: test.workerCount, Logger: testutil.NewLogger(t),
		}}
		socket := u.inheritStoredSocket()
		require.Equal(t, test.isInherited, socket != nil, "%+v", test)
		if socket != nil {
			require.NoError(t, socket.Close())
		}
	}
}

func TestHeldSocketOfAnotherUserIsReleasedForSeveralWorkers(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing a socket's owner needs root")
	}
	connection, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
	require.NoError(t, err)
	defer connection.Close()
	file, err := connection.File()
	require.NoError(t, err)
	require.NoError(t, file.Chown(4242, -1))
	t.Chdir(t.TempDir()) // An absolute path can exceed the size of a socket address.
	u := &Underlay{config: Config{
		Address: connection.LocalAddr().(*net.UDPAddr).AddrPort(), HolderPath: "socket", WorkerCount: 1, Logger: testutil.NewLogger(t),
	}}
	result := make(chan error)
	go func() {
		result <- daemon.RunHolder(t.Context(), "socket", ".", func(hold func(fd int) error) {
			assert.NoError(t, hold(int(file.Fd())))
			assert.NoError(t, file.Close())
		})
	}()
	t.Cleanup(func() { assert.NoError(t, <-result) })
	testutil.WaitUntil(t, "the holder listens", func() bool {
		u.dialHolder()
		return u.holder != nil
	})
	defer u.holder.Close()
	socket := u.getHeldSocket()
	require.NotNil(t, socket)
	require.NoError(t, socket.Close())

	u.config.WorkerCount = 2
	require.Nil(t, u.getHeldSocket())
	held, err := u.holder.GetDescriptor()
	require.NoError(t, err)
	require.Nil(t, held)
}
