package datapath

import (
	"testing"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
)

func TestConnectionToUnreachablePeerIsKeptButNotCounted(t *testing.T) {
	f := startFixture(t)
	other := datapathtest.NewPort(3, "10.0.0.4", f.hosts[2].binding)
	toOther := datapathtest.NewFlow(f.client, other)
	f.client.Limits.ConcurrentConnections = 1
	f.putEntries(f.client.Encode(), other.Encode())
	_, reply := f.establishConnection(1000)
	f.hosts[0].deleteEntry(f.server.Encode())
	testutil.WaitUntil(t, "the client can open another connection", func() bool {
		f.hosts[0].injectFrame(f.client, toOther.BuildUDP(1000, allowedPort, nil))
		return f.hosts[2].connections.Len() == 1
	})

	f.putEntries(f.server.Encode())
	f.hosts[1].injectFrame(f.server, reply)
	f.hosts[0].requireDelivery(f.client, reply)
}
