package datapath_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/testutil"
)

func getKernelCounter(t *testing.T, host *testbed.Host, name string) int {
	output, err := host.Run("nstat", "--ignore", "--noupdate", "--zeros", name)
	require.NoError(t, err)
	_, values, _ := strings.Cut(output, name)
	value, err := strconv.Atoi(strings.Fields(values)[0])
	require.NoError(t, err, output)
	return value
}

func TestFramesForStoppedGuestDoNotReachHost(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest := f.startGuestPair()
	f.allowService("red", "icmp", 0)
	clientGuest.requirePing(serverGuest.IP)

	// A macvlan device in the host's namespace behaves like a macvtap device that no guest has open.
	// The tenant has chosen one of the host's own addresses for the port.
	host := f.Hosts[1]
	require.NoError(t, serverGuest.RunScript("ip link set eth0 netns %s name stopped", host.GetPath()))
	require.NoError(t, host.RunScript("ip link set stopped up && ip address add %s/32 dev lo", serverGuest.IP))

	testutil.WaitUntil(t, "the host accepts or filters an echo request", func() bool {
		_, _ = clientGuest.Run("ping", "-c", "1", "-W", "0.1", serverGuest.IP)
		return getKernelCounter(t, host, "TcpExtIPReversePathFilter")+getKernelCounter(t, host, "IcmpInEchos") > 0
	})
	require.Zero(t, getKernelCounter(t, host, "IcmpInEchos"))
}
