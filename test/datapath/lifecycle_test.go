package datapath_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

// In these tests the client denies all ingress, and the server sends first after each step.

func TestRestartKeepsDevicesAndConnections(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest := f.startGuestPair()
	f.allowService("red", client.ProtocolTCP, 0)
	for index, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		obsolete := f.startGuest("red", "obsolete", "10.0.0.4", 0)
		clientEnd, serverEnd := clientGuest.connectTCP(serverGuest, 1000+index)
		for _, child := range f.Switches {
			require.NoError(t, child.Signal(signal))
			testutil.WaitUntil(t, "the switch exits", func() bool { return !child.IsRunning() })
		}
		_, err := f.Client.Commit(t.Context(), client.Operation{Type: client.OperationPortDelete, Tenant: "red", Name: obsolete.Name})
		require.NoError(t, err)
		require.NoError(t, f.StartSwitch(0))
		require.NoError(t, f.StartSwitch(1))
		requireTransfer(t, serverEnd, clientEnd, 100)
		requireTransfer(t, clientEnd, serverEnd, 1<<20)
		obsolete.detachFromHost()
		f.waitForDeviceRemoval(obsolete, 0)
	}
}

func TestConnectionsSurviveMigration(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest := f.startGuestPair()
	f.allowService("red", client.ProtocolTCP, 0)
	newOperation := func(operationType, host string) client.Operation {
		return client.Operation{Type: operationType, Tenant: "red", Name: clientGuest.Name, Host: host}
	}
	// The client starts beside the server, so that the first host never sees the connections.
	f.enforceOperations(newOperation(client.OperationPortMove, f.Hosts[1].Name))
	clientGuest.detachFromHost()
	f.waitForDeviceRemoval(clientGuest, 0)
	clientGuest.attachToHost(f.Hosts[1])
	earlyClientEnd, earlyServerEnd := clientGuest.connectTCP(serverGuest, 1000)
	f.enforceOperations(newOperation(client.OperationMigrationBegin, f.Hosts[0].Name))
	lateClientEnd, lateServerEnd := clientGuest.connectTCP(serverGuest, 1001)

	clientGuest.detachFromHost()
	clientGuest.attachToHost(f.Hosts[0])
	requireTransfer(t, lateServerEnd, lateClientEnd, 100_000)
	f.enforceOperations(newOperation(client.OperationMigrationComplete, ""))
	f.waitForDeviceRemoval(clientGuest, 1)
	requireTransfer(t, earlyServerEnd, earlyClientEnd, 100)

	f.enforceOperations(newOperation(client.OperationMigrationBegin, f.Hosts[1].Name))
	f.enforceOperations(newOperation(client.OperationMigrationAbort, ""))
	f.waitForDeviceRemoval(clientGuest, 1)
	requireTransfer(t, earlyServerEnd, earlyClientEnd, 100)
	requireTransfer(t, earlyClientEnd, earlyServerEnd, 100)
}

func TestRunningGuestSurvivesUnbindAndMistakenMove(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest := f.startGuestPair()
	f.allowService("red", client.ProtocolICMP, 0)
	for _, host := range []string{"", f.Hosts[1].Name} {
		f.movePort(clientGuest, host)
		// A descheduled worker could otherwise read the frame only after the port's return. The port id is the device's epoll token.
		testutil.WaitUntil(t, "no worker polls the device", func() bool {
			return f.runOnHost(0, "grep -sE 'data: +%x ' /proc/%d/fdinfo/* || true", clientGuest.ID, f.Switches[0].PID) == ""
		})
		expectedCount := serverGuest.getReceivedPacketCount()
		_, err := clientGuest.Run(buildPing(serverGuest.IP)...)
		require.Error(t, err)
		clientGuest.runUntilSuccess("ip", "neighbour", "flush", "all")
		f.movePort(clientGuest, f.Hosts[0].Name)
		clientGuest.requirePing("10.0.0.1")
		require.Equal(t, expectedCount, serverGuest.getReceivedPacketCount(), "a frame from the time without a binding was forwarded")
		clientGuest.requirePing(serverGuest.IP)
	}

	// The device also outlasts a restart of the switch, while the guest's own device is down.
	detached := f.startGuest("red", "detached", "10.0.0.4", 0)
	clientGuest.runUntilSuccess("ip", "link", "set", "eth0", "down")
	f.movePort(clientGuest, "")
	f.movePort(detached, "")
	require.NoError(t, f.Switches[0].Kill())
	require.NoError(t, f.StartSwitch(0))
	detached.detachFromHost()
	f.waitForDeviceRemoval(detached, 0)
	f.movePort(clientGuest, f.Hosts[0].Name)
	clientGuest.runUntilSuccess("ip", "link", "set", "eth0", "up")
	clientGuest.requirePing(serverGuest.IP)
}

func TestDeletedDeviceIsRecreated(t *testing.T) {
	f := startFixture(t)
	f.createTenant("red", "10.0.0.0/24")
	g := f.startGuest("red", "client", "10.0.0.2", 0)
	require.NoError(t, f.Hosts[0].RunScript("ip link delete fp%x", g.ID))
	g.attachToHost(f.Hosts[0])
	g.requirePing("10.0.0.1")
}

func TestDeviceOfFormerHostIDIsDeletedAfterItsGuest(t *testing.T) {
	f := startFixture(t)
	g, _ := f.startGuestPair()
	require.NoError(t, f.Switches[0].Kill())
	f.runOnHost(0, `ip link set fp%x alias "$(ip link show fp%[1]x | grep -o 'fabric-switch .*')99"`, g.ID)
	_, err := f.Client.Commit(t.Context(), client.Operation{Type: client.OperationPortDelete, Tenant: "red", Name: g.Name})
	require.NoError(t, err)
	f.runOnHost(0, "rm -r %s/%s-state", f.Directory, f.Hosts[0].Name)
	require.NoError(t, f.StartSwitch(0))
	f.waitForReadiness(0, "ok")
	g.detachFromHost()
	f.waitForDeviceRemoval(g, 0)
}

func TestDeviceRenamedWhileSwitchIsStoppedIsRestored(t *testing.T) {
	f := startFixture(t)
	g, _ := f.startGuestPair()
	require.NoError(t, f.Switches[0].Kill())
	f.runOnHost(0, "ip link set fp%x down; ip link set fp%[1]x name renamed", g.ID)
	require.NoError(t, f.StartSwitch(0))
	f.waitForReadiness(0, "ok")
	require.NotContains(t, f.runOnHost(0, "ip link show"), "renamed")
	g.requirePing("10.0.0.1")
}
