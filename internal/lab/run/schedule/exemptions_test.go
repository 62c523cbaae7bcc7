package schedule

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
)

func buildMove(port *oracle.Resource, hostName string) client.Operation {
	return client.Operation{Type: client.OperationPortMove, Name: port.Deletion.Name, Host: hostName}
}

func (f *fixture) addLostWrite(requestTime time.Duration, operations ...client.Operation) {
	f.ledger.addWrite(f.replicas[0], requestTime, 7, operations...).isLost = true
}

func TestOnlyALostBindingOfEachMachineExemptsALaterRevocation(t *testing.T) {
	loseBindings := func(f *fixture, requestTime time.Duration) {
		f.addLostWrite(requestTime, buildMove(f.revoked.Source, "a"), buildMove(f.revoked.Destination, "b"))
	}
	losePeering := func(f *fixture) {
		c := &creation{policy: &f.policy}
		_, ports := c.addNetwork(c.addTenant("peer"), "a")
		f.revoked.Source, f.revoked.Peering = ports[0], &oracle.Resource{Deletion: client.Operation{A: "x", B: "y"}}
		f.addLostWrite(0, client.Operation{Type: client.OperationPeeringCreate, A: "x", B: "y"})
	}
	for _, test := range []struct {
		name             string
		loseWrites       func(*fixture)
		isExpectedExempt bool
	}{
		{"both bindings", func(f *fixture) { loseBindings(f, 0) }, true},
		{"both bindings after the revocation", func(f *fixture) { loseBindings(f, clock.Now()) }, false},
		{"only the sender's binding", func(f *fixture) { f.addLostWrite(0, buildMove(f.revoked.Source, "a")) }, false},
		{"bindings to the opposite hosts", func(f *fixture) {
			f.addLostWrite(0, buildMove(f.revoked.Source, "b"), buildMove(f.revoked.Destination, "a"))
		}, false},
		{"bindings of other ports", func(f *fixture) {
			f.addLostWrite(0, buildMove(&oracle.Resource{}, "a"), buildMove(&oracle.Resource{}, "b"))
		}, false},
		{"one of two bindings of one machine", func(f *fixture) {
			f.receiver = f.sender
			f.addLostWrite(0, buildMove(f.revoked.Source, "a"))
		}, false},
		{"a creation and a replacement", func(f *fixture) {
			f.addLostWrite(0, client.Operation{Type: client.OperationPortCreate, Port: &client.Port{Name: f.revoked.Source.Deletion.Name, Host: "a"}},
				client.Operation{Type: client.OperationHostUpdate, Name: "b", TunnelAddress: f.receiver.IP.String()})
		}, true},
		{"fences", func(f *fixture) {
			f.addLostWrite(0, client.Operation{Type: client.OperationHostFence, Name: "a"}, client.Operation{Type: client.OperationHostFence, Name: "b"})
		}, false},
		{"a peering, although the receiver is in the rule's network", losePeering, false},
		{"a peering and the receiver's binding", func(f *fixture) {
			losePeering(f)
			f.addLostWrite(0, buildMove(f.revoked.Destination, "b"))
		}, true},
		{"the bindings of only the later of two flows", func(f *fixture) {
			loseBindings(f, 0)
			f.deliverPacket(&flow{Flow: oracle.Flow{Source: f.revoked.Destination, Destination: f.revoked.Source, Rule: f.revoked.Rule}}, clock.Now())
		}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			f.loseDeletion()
			f.deletion.write.isLost = false
			test.loseWrites(f)
			f.deliverPacket(f.revoked, clock.Now())
			f.evaluateDeferredLeaks(filterItems(f.ledger.writes, func(w *write) bool { return w.isLost }))
			require.Equal(t, test.isExpectedExempt, f.report.Violation == nil)
		})
	}
}

func TestOnlyAMachineWithoutARecordIsExempt(t *testing.T) {
	cloneMachine := func(f *fixture) { f.sender.original, f.sender.IP = f.receiver, f.receiver.IP }
	enrollWith := func(err error) func(*fixture) {
		return func(f *fixture) { f.exemptClonesAfterEnrollment(f.receiver, clock.Now(), err) }
	}
	changeAddress := func(f *fixture) { f.receiver.IP = f.receiver.IP.Next() }
	selectOriginal := func(f *fixture) { f.sender = f.receiver }
	listVerdict := func(f *fixture) { f.sender.exemptions.ListedTime = clock.Now() }
	saveBackup := func(f *fixture) { f.recovery.backup.time = clock.Now() }
	restoreBackup := func(f *fixture) { f.discardSteps(f.recovery.backup) }
	declareStopped := func(f *fixture) {
		f.sender.hostID = 1
		f.declareStopped([]*machine{f.sender}, func() (*write, error) { return &write{time: clock.Now()}, nil })
	}
	type steps = []func(*fixture)
	for _, test := range []struct {
		name             string
		steps            steps
		isExpectedExempt bool
	}{
		{"a clone after an enrollment", steps{cloneMachine, listVerdict, enrollWith(nil)}, true},
		{"a clone after an unanswered enrollment", steps{cloneMachine, enrollWith(context.DeadlineExceeded)}, true},
		{"a clone after a refused enrollment", steps{cloneMachine, enrollWith(errNoQuorum)}, false},
		{"a clone after an enrollment at another address", steps{cloneMachine, changeAddress, enrollWith(nil)}, false},
		{"a clone that is listed again", steps{cloneMachine, enrollWith(nil), listVerdict}, false},
		{"the original of a clone", steps{saveBackup, cloneMachine, enrollWith(nil), restoreBackup, selectOriginal}, false},
		{"a clone whose verdict a restore discards", steps{cloneMachine, saveBackup, listVerdict, restoreBackup}, true},
		{"a clone whose verdict is in the backup", steps{cloneMachine, listVerdict, saveBackup, restoreBackup}, false},
		{"a declaration in the backup", steps{declareStopped, saveBackup, restoreBackup}, true},
		{"a declaration that a restore discards", steps{saveBackup, declareStopped, restoreBackup}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			for _, runStep := range test.steps {
				runStep(f)
				time.Sleep(time.Microsecond) // The steps need distinct times.
			}
			f.receiver, f.deletion.enforcedTime = f.sender, clock.Now()
			f.deliverPacket(f.revoked, clock.Now())
			require.Equal(t, test.isExpectedExempt, f.report.Violation == nil)
		})
	}
}

func TestRecentPacketOfAConnectedSwitchShowsThatItsTableNamesAMachine(t *testing.T) {
	f := newFixture(t)
	hosts := []client.HostStatus{{Host: client.Host{TunnelAddress: f.receiver.GetTunnelAddress().String()}, Connected: true}}
	probeTime := clock.Now()
	f.deliverPacket(f.allowed, probeTime)
	require.True(t, f.isNamedByReachableTable(f.sender, hosts, probeTime))
	require.False(t, f.isNamedByReachableTable(f.sender, hosts, probeTime+1))
	require.False(t, f.isNamedByReachableTable(f.sender, nil, probeTime))
}
