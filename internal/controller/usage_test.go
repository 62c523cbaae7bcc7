package controller_test

import (
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

// A usageFixture has three voters, a relay, and one switch on that relay with one port.
type usageFixture struct {
	*controllertest.Cluster
	t                *testing.T
	host             *protocoltest.Switch
	tenantID, portID uint64
	reportID         uint64
}

func startUsageFixture(t *testing.T) *usageFixture {
	f := &usageFixture{Cluster: controllertest.StartCluster(t, 3), t: t}
	f.AddRelay("relay")
	address := netip.AddrPortFrom(f.Loopback.GetAddress(50), 6081)
	_, err := f.Client.Commit(t.Context(),
		client.Operation{Type: client.OperationHostCreate, Name: "host", TunnelAddress: address.String()},
		client.Operation{Type: client.OperationTenantCreate, Tenant: "acme", Networks: []client.Network{{Name: "web", CIDR: "10.0.0.0/24"}}},
		client.Operation{Type: client.OperationPortCreate, Tenant: "acme", Port: &client.Port{Name: "vm", Network: "web", Host: "host"}})
	require.NoError(t, err)
	host, err := f.Client.GetHost(t.Context(), "host")
	require.NoError(t, err)
	policy, err := f.Client.GetPolicy(t.Context(), "acme")
	require.NoError(t, err)
	authority, err := pki.LoadAuthority(f.Replicas[0].Config.Directory)
	require.NoError(t, err)
	f.tenantID, f.portID = policy.Tenant.ID, policy.Ports[0].ID
	f.host = protocoltest.NewSwitch(t, authority, pki.Identity{Role: pki.RoleHost, Name: "host", ID: host.ID}, address)
	return f
}

// reportUsage answers the collector until it acknowledges the record.
func (f *usageFixture) reportUsage(counterID, byteCount uint64) {
	time.Sleep(3 * time.Second) // The voters may have no leader yet.
	f.host.Connect(netip.AddrPortFrom(f.Relays[0].Settings.Address, controller.DefaultSwitchPort).String())
	defer f.host.Close()
	f.reportID++
	body, err := (&protocol.UsageReport{Id: f.reportID, Records: []*protocol.UsageRecord{
		{TenantId: f.tenantID, PortId: f.portID, CounterId: counterID, InternalSentBytes: byteCount},
	}}).MarshalVT()
	require.NoError(f.t, err)
	f.host.ReceiveUntil(func(message *protocol.ReplicaMessage) bool {
		if message.Delta != nil {
			f.host.Table, err = f.host.Table.Apply(message.Delta.ToTableDelta())
			require.NoError(f.t, err)
			f.host.Acknowledge()
		}
		request := message.DiagnosticRequest
		if request.GetKind() == protocol.DiagnosticKind_DIAGNOSTIC_KIND_USAGE {
			f.host.Send(&protocol.SwitchMessage{DiagnosticResponse: &protocol.DiagnosticResponse{Id: request.Id, Body: body}})
		}
		return request.GetSubjectId() == f.reportID
	})
}

func (f *usageFixture) readTotal(replica *controllertest.Replica) uint64 {
	usage, err := f.NewClient(f.Token, replica).GetUsage(f.t.Context(), "acme")
	require.NoError(f.t, err)
	return usage.InternalSentBytes
}

func (f *usageFixture) eraseUsage(replica *controllertest.Replica) {
	require.NoError(f.t, replica.Stop())
	require.NoError(f.t, os.RemoveAll(filepath.Join(replica.Config.Directory, controller.UsageDirectoryName)))
	replica.Start()
}

func TestUsageSurvivesTheLossOfEachVotersStore(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startUsageFixture(t)
		f.reportUsage(1, 100)
		f.reportUsage(1, 70) // A clone's older value.
		require.NoError(t, f.Replicas[2].Stop())
		f.reportUsage(2, 5)
		f.Replicas[2].Start()
		for _, replica := range f.Replicas {
			require.EqualValues(t, 105, f.readTotal(replica))
			time.Sleep(5 * time.Second)
			f.eraseUsage(replica)
			require.EqualValues(t, 105, f.readTotal(replica))
		}
		// A floor alone would hide this increase.
		f.reportUsage(3, 1)
		require.EqualValues(t, 106, f.readTotal(f.Relays[0]))

		_, err := f.Client.Commit(t.Context(), client.Operation{Type: client.OperationPortDelete, Tenant: "acme", Name: "vm"})
		require.NoError(t, err)
		expected := client.UsageBytes{InternalSentBytes: 106}
		actual, err := f.Client.ListPortUsage(t.Context(), "acme")
		require.NoError(t, err)
		require.Equal(t, []client.Usage{{ID: f.portID, UsageBytes: expected}}, actual)
		_, err = f.Client.Commit(t.Context(), client.Operation{Type: client.OperationTenantDelete, Tenant: "acme"},
			client.Operation{Type: client.OperationTenantCreate, Tenant: "acme"})
		require.NoError(t, err)
		actual, err = f.Client.ListUsage(t.Context())
		require.NoError(t, err)
		require.Equal(t, []client.Usage{{ID: f.tenantID, UsageBytes: expected}}, actual)
		require.Zero(t, f.readTotal(f.Replicas[0]))
	})
}

func TestTotalThatOnlyOneVoterHadNeverDecreases(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startUsageFixture(t)
		f.reportUsage(1, 100)
		// The two others lose their stores together, and then the first fails before they have compared theirs.
		time.Sleep(time.Second)
		for _, replica := range f.Replicas[1:] {
			require.NoError(t, replica.Stop())
		}
		for _, replica := range f.Replicas[1:] {
			f.eraseUsage(replica)
		}
		require.EqualValues(t, 100, f.readTotal(f.Replicas[0]))
		require.NoError(t, f.Replicas[0].Stop())
		require.EqualValues(t, 100, f.readTotal(f.Replicas[1]))
	})
}

func TestRestoredClusterHasTheUsageOfItsBackup(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startUsageFixture(t)
		f.reportUsage(1, 100)
		time.Sleep(time.Second) // The third voter stores it too.
		path, directory := filepath.Join(t.TempDir(), "backup"), t.TempDir()
		file, err := os.Create(path)
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, f.Client.DownloadSnapshot(t.Context(), file, client.SnapshotOptions{}))
		f.Cluster = controllertest.StartFromDirectory(t, directory, f.Token, func(settings controller.Settings) {
			_, err := controller.Restore(t.Context(), directory, settings, path, 0, nil)
			require.NoError(t, err)
		})
		require.EqualValues(t, 100, f.readTotal(f.Replicas[0]))
	})
}

func TestVotersWithNewStoresGiveNoLowerTotal(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startUsageFixture(t)
		f.reportUsage(1, 100)
		require.EqualValues(t, 100, f.readTotal(f.Replicas[0]))
		// As after a restore or the growth from one voter, if the first voter restarts before the others have fetched its records.
		for _, replica := range f.Replicas {
			require.NoError(t, replica.Stop())
		}
		for _, replica := range f.Replicas[1:] {
			f.eraseUsage(replica)
		}
		time.Sleep(10 * time.Second)
		reader := f.NewClient(f.Token, f.Replicas[1])
		usage, err := reader.GetUsage(t.Context(), "acme")
		require.ErrorContains(t, err, "the usage is unavailable", "%+v", usage)
		_, err = reader.ListUsage(t.Context())
		require.ErrorContains(t, err, "the usage is unavailable")

		f.Replicas[0].Start()
		time.Sleep(10 * time.Second)
		for _, replica := range f.Replicas {
			require.NoError(t, replica.Stop())
		}
		for _, replica := range f.Replicas[1:] {
			replica.Start()
		}
		require.EqualValues(t, 100, f.readTotal(f.Replicas[1]))
		actual, err := reader.ListUsage(t.Context())
		require.NoError(t, err)
		require.Len(t, actual, 1)
	})
}

func TestUnusedClusterAnswersUsageWithoutOneVoter(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startUsageFixture(t)
		time.Sleep(5 * time.Second)
		require.NoError(t, f.Replicas[0].Stop())
		require.Zero(t, f.readTotal(f.Replicas[1]))
	})
}

func TestReportThatOverflowsATotalDoesNotLowerIt(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startUsageFixture(t)
		f.reportUsage(1, 100)
		f.reportUsage(2, math.MaxUint64-99)
		require.GreaterOrEqual(t, f.readTotal(f.Replicas[0]), uint64(100))
	})
}

func TestHostCannotReportUsageOfAPortThatItNeverHad(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		f := startUsageFixture(t)
		_, err := f.Client.Commit(t.Context(),
			client.Operation{Type: client.OperationTenantCreate, Tenant: "zeta", Networks: []client.Network{{Name: "web", CIDR: "10.0.0.0/24"}}},
			client.Operation{Type: client.OperationPortCreate, Tenant: "zeta", Port: &client.Port{Name: "vm", Network: "web"}})
		require.NoError(t, err)
		policy, err := f.Client.GetPolicy(t.Context(), "zeta")
		require.NoError(t, err)
		f.tenantID, f.portID = policy.Tenant.ID, policy.Ports[0].ID
		f.reportUsage(1, 100)
		usage, err := f.Client.GetUsage(t.Context(), "zeta")
		require.NoError(t, err)
		testutil.ExpectKnownBug(t, "host-reports-usage-of-any-tenant", usage.InternalSentBytes == 0)
	})
}
