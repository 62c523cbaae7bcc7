package schedule

import (
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/deployment"
)

// runRestartedHolder replaces the steps by one in which replica 0, after a restart, loses its packets to the given replicas.
func (f *fixture) runRestartedHolder(unreachableIndexes ...int) {
	var losses []deployment.Loss
	for _, index := range unreachableIndexes {
		losses = append(losses, deployment.Loss{Source: f.replicas[0].IP, Destination: f.replicas[index].IP, Percent: 100})
	}
	f.recovery.faultStates, f.replicas[0].startTime = nil, clock.Now()
	f.addFaultStates(losses, f.replicas[0].node)
}

func TestOnlyTheProvenRollbackLossIsExempt(t *testing.T) {
	for _, test := range []struct {
		name             string
		change           func(*fixture, *write)
		isExpectedExempt bool
	}{
		{"the other holder is stopped", func(*fixture, *write) {}, true},
		{"the other holder is cut off", func(f *fixture, _ *write) { f.runRestartedHolder(1, 2) }, true},
		{"the other holder reaches one voter", func(f *fixture, _ *write) { f.runRestartedHolder(1) }, false},
		{"the other holder is stopped only after the election", func(f *fixture, _ *write) {
			f.runRestartedHolder()
			f.ledger.addWrite(f.replicas[1], clock.Now(), 7, client.Operation{})
			f.addFaultStates(nil, f.replicas[0].node)
			f.addFaultStates(nil)
		}, false},
		{"the other holder is stopped only while no majority runs", func(f *fixture, _ *write) {
			delete(f.recovery.faultStates[0].nodes, f.replicas[2].node)
		}, false},
		{"the stopped replica cannot have stored the change", func(f *fixture, w *write) {
			f.replicas[0].downtimes = []downtime{{0, w.time}}
		}, false},
		{"the stopped replica was added after the change", func(f *fixture, w *write) { f.replicas[0].firstStartTime = w.time + 1 }, false},
		{"the rolled-back replica cannot have stored the change", func(f *fixture, w *write) {
			f.replicas[1].downtimes = []downtime{{0, w.time}}
		}, false},
		{"the rolled-back replica stopped before the response", func(f *fixture, w *write) {
			f.replicas[1].downtimes = []downtime{{w.time - 1, w.time}}
		}, true},
		{"the change precedes the image", func(f *fixture, w *write) { f.recovery.rollbacks[0].imageTime = w.time + 1 }, false},
		{"the change follows the rollback", func(f *fixture, w *write) { w.requestTime = f.recovery.rollbacks[0].time + 1 }, false},
		{"the process that returned the version only had a full disk", func(f *fixture, _ *write) {
			f.recovery.faultStates, f.replicas[0].isDiskFull = nil, true
			f.addFaultStates(nil, f.replicas[0].node)
		}, false},
		{"a switch that applied the change is reachable", func(f *fixture, _ *write) {
			f.recovery.faultStates, f.deletion.holders, f.sender.canary = nil, []*machine{f.sender}, &canary{}
			f.addFaultStates(nil, f.sender.node)
		}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			f.loseDeletion()
			test.change(f, f.deletion.write)
			require.Equal(t, test.isExpectedExempt, f.isLossUndetectable(f.deletion.write))
		})
	}
}
