package controller_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/testutil/simnet"
)

// docs/development/testing.md quotes this test.
func TestWriteSurvivesAPartition(t *testing.T) {
	testutil.Simulate(t, testWriteSurvivesAPartition)
}

func testWriteSurvivesAPartition(t *testing.T) {
	cluster := controllertest.StartCluster(t, 3)
	isolatedIP := cluster.Replicas[0].Settings.Address
	testutil.GetSimulatedNetwork(t).SetFilter(func(packet simnet.Packet) bool {
		return packet.Source.Addr() == isolatedIP || packet.Destination.Addr() == isolatedIP
	})
	time.Sleep(time.Minute)
	_, err := cluster.Client.Commit(t.Context(), client.Operation{Type: client.OperationTenantCreate, Tenant: "acme"})
	require.NoError(t, err)
}
