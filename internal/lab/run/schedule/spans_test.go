package schedule

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

// addRetainedWrite adds a transaction to both the ledger and the history.
func (f *fixture) addRetainedWrite(version uint64, operations ...client.Operation) {
	entry := client.HistoryEntry{Version: version}
	for _, o := range operations {
		if o.Port != nil {
			o.Name = o.Port.Name
		} else if o.A != "" {
			o.Name = o.A + " " + o.B
		}
		entry.Operations = append(entry.Operations, client.OperationSummary{Type: o.Type, Tenant: o.Tenant, Name: o.Name})
	}
	f.ledger.addWrite(f.replicas[1], clock.Now(), version, operations...)
	f.recovery.history = append(f.recovery.history, entry)
}

func TestLostBindingDoesNotExemptAHostThatStaysInTheSpan(t *testing.T) {
	const tenant, network = "tenant-1", "network-2" // Those of the fixture's revoked rule.
	buildCreation := func(network, hostName string) client.Operation {
		return client.Operation{Type: client.OperationPortCreate, Tenant: tenant, Port: &client.Port{Name: "other", Network: network, Host: hostName}}
	}
	buildChange := func(operationType, hostName string) client.Operation {
		return client.Operation{Type: operationType, Tenant: tenant, Name: "other", Host: hostName}
	}
	local, remote, unrelated := buildCreation(network, "a"), buildCreation(network, "c"), buildCreation("other", "a")
	migration := buildChange(client.OperationMigrationBegin, "a")
	peering := client.Operation{Type: client.OperationPeeringCreate, A: tenant + "/other", B: tenant + "/" + network}
	unpeering := client.Operation{Type: client.OperationPeeringDelete, A: peering.B, B: peering.A}
	fenceHost := func(f *fixture) {
		f.deletion.Resources, f.deletion.FencedHostName = nil, "a"
		f.addRetainedWrite(2, client.Operation{Type: local.Type, Tenant: tenant, Port: &client.Port{Name: "third", Network: "other", Host: "b"}})
	}
	type operations = []client.Operation
	for _, test := range []struct {
		name             string
		retained         operations
		change           func(*fixture)
		isExpectedExempt bool
	}{
		{"a port in the network", operations{local}, nil, false},
		{"a port on another host", operations{remote}, nil, true},
		{"a port in another network", operations{unrelated}, nil, true},
		{"a port in a peer", operations{unrelated, peering}, nil, false},
		{"a port in a former peer", operations{unrelated, peering, unpeering}, nil, true},
		{"a port in a deleted peer", operations{unrelated, peering, buildChange(client.OperationNetworkDelete, "")}, nil, true},
		{"a deleted port", operations{local, buildChange(client.OperationPortDelete, "")}, nil, true},
		{"a port that moved in", operations{remote, buildChange(client.OperationPortMove, "a")}, nil, false},
		{"a port that moved away", operations{local, buildChange(client.OperationPortMove, "c")}, nil, true},
		{"a migration", operations{remote, migration}, nil, false},
		{"a completed migration", operations{remote, migration, buildChange(client.OperationMigrationComplete, "")}, nil, false},
		{"an aborted migration", operations{remote, migration, buildChange(client.OperationMigrationAbort, "")}, nil, true},
		{"an unanswered move", operations{local}, func(f *fixture) {
			f.addRetainedWrite(2, buildChange(client.OperationPortMove, "c"))
			f.ledger.writes = f.ledger.writes[:len(f.ledger.writes)-1]
		}, true},
		{"a port that the revocation deletes", operations{local}, func(f *fixture) {
			f.addRetainedWrite(f.deletion.write.version, buildChange(client.OperationPortDelete, ""))
		}, false},
		{"a port that moves in after the revocation", operations{remote}, func(f *fixture) {
			f.addRetainedWrite(f.deletion.write.version+1, buildChange(client.OperationPortMove, "a"))
		}, true},
		{"a lost replacement of the host's machine", operations{local}, func(f *fixture) {
			f.addLostWrite(0, client.Operation{Type: client.OperationHostUpdate, Name: "a", TunnelAddress: f.sender.IP.String()})
		}, true},
		{"a fence of a host that shares a network", operations{unrelated}, fenceHost, false},
		{"a fence of a host that shares none", operations{local}, fenceHost, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			f.loseDeletion()
			f.deletion.write.isLost = false
			f.addLostWrite(0, buildMove(f.revoked.Source, "a"), buildMove(f.revoked.Destination, "b"))
			f.addRetainedWrite(1, test.retained...)
			if test.change != nil {
				test.change(f)
			}
			f.deliverPacket(f.revoked, clock.Now())
			f.evaluateDeferredLeaks(filterItems(f.ledger.writes, func(w *write) bool { return w.isLost }))
			require.Equal(t, test.isExpectedExempt, f.report.Violation == nil)
		})
	}
}
