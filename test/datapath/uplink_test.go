package datapath_test

import (
	"encoding/json"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv4"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
	"norvale.example/fabric/internal/testutil"
)

// The controller runs on the first host, so the second host's stream shares its uplink with the guests.
const floodingHostIndex = 1

func (g *guest) startFlood(destination *guest, tos int) {
	socket := listenUDP(g.t, g.Namespace, 0)
	require.NoError(g.t, ipv4.NewConn(socket).SetTOS(tos))
	go func() {
		// About 300 Mbit/s. The loop ends when the socket is closed.
		for payload := make([]byte, 1400); ; time.Sleep(time.Millisecond) {
			for range 32 {
				if _, err := socket.WriteToUDP(payload, &net.UDPAddr{IP: net.ParseIP(destination.IP), Port: 9}); err != nil {
					return
				}
			}
		}
	}()
}

func (f *fixture) getUplinkQdisc() (state struct{ Backlog, Drops int }) {
	var states []json.RawMessage
	require.NoError(f.t, json.Unmarshal([]byte(f.runOnHost(floodingHostIndex, "tc -s -j qdisc show dev %s", testbed.UnderlayDevice)), &states))
	require.NoError(f.t, json.Unmarshal(states[1], &state))
	return state
}

func TestGuestThatExceedsTheUplinkDelaysNeitherChangesNorOtherTenants(t *testing.T) {
	const af42 = 36 << 2
	f := startFixture(t)
	var senders, receivers []*guest
	for _, tenant := range []string{"red", "blue"} {
		f.createTenant(tenant, "10.0.0.0/24")
		f.allowService(tenant, client.ProtocolUDP, 9)
		senders = append(senders, f.startGuest(tenant, "client", "10.0.0.2", floodingHostIndex))
		receivers = append(receivers, f.startGuest(tenant, "server", "10.0.0.3", 1-floodingHostIndex))
	}
	f.allowService("blue", client.ProtocolICMP, 0)
	senders[1].runUntilSuccess("ping", "-c", "1", receivers[1].IP)
	f.runOnHost(floodingHostIndex, "ip link set %[1]s txqueuelen 1000; tc qdisc add dev %[1]s root handle 1: tbf rate 10mbit burst 80k limit 100m", testbed.UnderlayDevice)
	senders[0].startFlood(receivers[0], af42)
	for index, qdisc := range []string{"pfifo_fast", "pfifo limit 1000"} {
		f.runOnHost(floodingHostIndex, "tc qdisc replace dev %s parent 1:1 handle %d: %s", testbed.UnderlayDevice, 2+index, qdisc)
		initialCount := f.getDropCount(floodingHostIndex, "uplink_full")
		testutil.WaitUntil(t, "the flood exceeds the uplink", func() bool { return f.getDropCount(floodingHostIndex, "uplink_full") > initialCount+2000 })
		output, err := senders[1].Run("ping", "-c", "20", "-i", "0.02", "-w", "30", receivers[1].IP)
		require.NoError(t, err)
		for sequence := range 20 {
			require.Contains(t, output, fmt.Sprintf("icmp_seq=%d ", 1+sequence), qdisc)
		}
		f.allowService("blue", client.ProtocolTCP, 80+index)
		state := f.getUplinkQdisc()
		require.Zero(t, state.Drops, qdisc)
		require.Less(t, state.Backlog, 512<<10, qdisc)
	}
	require.Contains(t, f.runOnHost(floodingHostIndex, "ss --tcp --tos --no-header"), "tos:0xc0", "the controller stream")
}
