package datapath_test

import (
	"testing"

	"norvale.example/fabric/client"
)

// No guest's packet crosses the underlay, so only the control messages can start the probes of its devices.
func TestConnectionsFollowMovesOverAsymmetricUnderlay(t *testing.T) {
	f := newFixture(t)
	f.createAsymmetricUnderlay(false)
	f.startCluster()
	f.createTenant("red", "10.0.0.0/24")
	f.allowService("red", client.ProtocolTCP, 1000)
	guests := []*guest{f.startGuest("red", "client", "10.0.0.2", 0), f.startGuest("red", "server", "10.0.0.3", 0)}
	clientEnd, serverEnd := guests[0].connectTCP(guests[1], 1000)
	var moves []client.Operation
	for _, moved := range guests {
		moved.detachFromHost()
		moves = append(moves, client.Operation{Type: "port_move", Tenant: "red", Name: moved.Name, Host: f.Hosts[1].Name})
	}
	f.enforceOperations(moves...) // The first host loses the network, so its table does not name the requester.
	for _, moved := range guests {
		moved.attachToHost(f.Hosts[1])
	}
	requireTransfer(t, serverEnd, clientEnd, 1000)
}
