package vswitch

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/platform/tcp"

	"norvale.example/fabric/internal/testutil"
)

func TestConsecutiveDialsOfOneNameReachDifferentReplicas(t *testing.T) {
	block := testutil.ReserveLoopback(t)
	ips := []string{block.GetAddress(0).String(), block.GetAddress(1).String(), block.GetAddress(2).String()}
	for _, ip := range ips[1:] {
		listener, err := net.Listen("tcp", ip+":7445")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
	}
	rotation := addressRotation{network: tcp.System, lookUpHost: func(context.Context, string) ([]string, error) { return ips, nil }}
	var previousAddress string
	for range 2 * len(ips) {
		connection, err := rotation.dialAddress(t.Context(), "fabric.test:7445")
		require.NoError(t, err)
		require.NotEqual(t, previousAddress, connection.RemoteAddr().String())
		previousAddress = connection.RemoteAddr().String()
		connection.Close()
	}
}
