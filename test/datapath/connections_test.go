package datapath_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

func TestConnectionsFollowMoves(t *testing.T) {
	f := startFixture(t)
	f.createTenant("red", "10.0.0.0/24")
	clientGuest, serverGuest := f.startGuest("red", "client", "10.0.0.2", 0), f.startGuest("red", "server", "10.0.0.3", 0)
	f.allowService("red", client.ProtocolTCP, 1000)
	clientEnd, serverEnd := clientGuest.connectTCP(serverGuest, 1000)
	for _, hostIndex := range []int{1, 0} {
		for _, moved := range []*guest{serverGuest, clientGuest} {
			moved.detachFromHost()
			f.movePort(moved, f.Hosts[hostIndex].Name)
			f.waitForDeviceRemoval(moved, 1-hostIndex)
			moved.attachToHost(f.Hosts[hostIndex])
			requireTransfer(t, serverEnd, clientEnd, 2<<20)
			requireTransfer(t, clientEnd, serverEnd, 2<<20)
		}
	}
	require.Zero(t, f.getDropCount(0, "unexpected_control")+f.getDropCount(1, "unexpected_control"))
}

// The receiving switch joins segments and sees fewer than the sending one. Both must follow the windows.
func TestNoSegmentIsInvalidOnLossyUnderlay(t *testing.T) {
	f := startFixture(t)
	clientGuest, serverGuest := f.startGuestPair()
	f.allowService("red", client.ProtocolTCP, 1000)
	clientEnd, serverEnd := clientGuest.connectTCP(serverGuest, 1000)
	for hostIndex := range f.Hosts {
		f.runOnHost(hostIndex, `nft 'add table ip loss; add chain ip loss input { type filter hook input priority 0; };
			add rule ip loss input udp dport 6081 numgen inc mod 50 == 49 drop'`)
	}
	requireTransfer(t, serverEnd, clientEnd, 4<<20)
	requireTransfer(t, clientEnd, serverEnd, 4<<20)
	require.Zero(t, f.getDropCount(0, "invalid_reply")+f.getDropCount(1, "invalid_reply"))
}

// The client's sequence numbers advance by more than a window while it is away from the host that keeps its entry.
func TestConnectionContinuesAfterItsPortReturns(t *testing.T) {
	const byteCount = 32 << 20
	for name, isMigration := range map[string]bool{"aborted migration": true, "two moves while the switch is stopped": false} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			clientGuest, serverGuest := f.startGuestPair()
			f.allowService("red", client.ProtocolTCP, 1000)
			clientEnd, serverEnd := clientGuest.connectTCP(serverGuest, 1000)
			commitOperation := func(operationType, host string) {
				operation := client.Operation{Type: operationType, Tenant: "red", Name: clientGuest.Name, Host: host}
				_, err := f.Client.Commit(t.Context(), operation)
				require.NoError(t, err)
			}
			if isMigration {
				commitOperation(client.OperationMigrationBegin, f.Hosts[1].Name)
				f.allowService("red", client.ProtocolUDP, 1) // It waits for both switches.
				requireTransfer(t, serverEnd, clientEnd, 2<<20)
			} else {
				require.NoError(t, f.Switches[0].Kill())
				commitOperation(client.OperationPortMove, f.Hosts[1].Name)
			}
			clientGuest.detachFromHost()
			clientGuest.attachToHost(f.Hosts[1])
			requireTransfer(t, clientEnd, serverEnd, byteCount)
			requireTransfer(t, serverEnd, clientEnd, byteCount)
			clientGuest.detachFromHost()
			if isMigration {
				commitOperation(client.OperationMigrationAbort, "")
			} else {
				commitOperation(client.OperationPortMove, f.Hosts[0].Name)
				require.NoError(t, f.StartSwitch(0))
			}
			clientGuest.attachToHost(f.Hosts[0])
			requireTransfer(t, serverEnd, clientEnd, 2<<20)
		})
	}
}
