package schedule

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
)

// A fixture is a run without processes, in which the deletion of the rule of revoked is enforced.
type fixture struct {
	*run
	sender, receiver *machine
	revoked, allowed *flow
	deletion         *revocation
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{run: &run{config: Config{Log: t.Output()}, report: newReport(1), observations: newObservations()}}
	f.ctx, f.cancel = context.WithCancelCause(t.Context())
	newServer := func(name string) *deployment.Server { return &deployment.Server{Node: &cluster.Node{Name: name}} }
	f.sender, f.receiver = newMachine(&deployment.Switch{Server: newServer("a")}), newMachine(&deployment.Switch{Server: newServer("b")})
	f.machines, f.prober = []*machine{f.sender, f.receiver}, &prober{}
	for index, m := range f.machines {
		m.HostName, m.IP = m.Name, netip.AddrFrom4([4]byte{192, 0, 2, 100 + byte(index)})
	}
	for index := range byte(initialReplicaCount) {
		n := &node{server: newServer("replica"), firstStartTime: 1}
		n.server.IP = netip.AddrFrom4([4]byte{192, 0, 2, index})
		f.replicas = append(f.replicas, &replica{Replica: &deployment.Replica{Server: n.server}, node: n, isIntact: true})
	}
	c := &creation{policy: &f.policy}
	network, ports := c.addNetwork(c.addTenant("tenant"), "a", "b")
	c.addRing(network, ports)
	c.addRing(network, ports)
	f.revoked, f.allowed = c.flows[0], c.flows[2]
	f.deletion = newDeletion([]*oracle.Resource{f.revoked.Rule})
	f.addRevocation(f.deletion, f.ledger.addWrite(f.replicas[0], 0, 7, client.Operation{Type: client.OperationRuleDelete}))
	f.deletion.enforcedTime, f.deletion.enforcedStep = clock.Now(), 1
	return f
}

func (f *fixture) deliverPacket(delivered *flow, sendTime time.Duration) {
	f.evaluateDelivery(delivery{round: &round{sender: f.sender, sendTime: sendTime}, flow: delivered, receiver: f.receiver})
}

// loseDeletion loses the deletion in the undetectable case: replica 1 is rolled back, and runs only with replica 2.
func (f *fixture) loseDeletion() {
	f.stepIndex, f.deletion.write.isLost = 2, true
	f.recordRollback(f.replicas[1])
	f.addFaultStates(nil)
}

// addFaultStates adds a step with losses, in which replicas 1 and 2 and others run.
func (f *fixture) addFaultStates(losses []deployment.Loss, others ...*node) {
	nodes := map[*node]nodeState{}
	for _, n := range append(others, f.replicas[1].node, f.replicas[2].node) {
		nodes[n] = nodeState{startTime: n.startTime, isResponsive: true, givesEvidence: true, canLead: !n.isDiskFull}
	}
	for range 2 {
		f.recovery.faultStates = append(f.recovery.faultStates, faultState{clock.Now(), nodes, losses, initialReplicaCount})
	}
}

// deliverCanaries delivers the rounds with sequences. Between two of them, the socket at overflowing drops a packet.
func (f *fixture) deliverCanaries(overflowing netip.AddrPort, sequences ...int) {
	f.allowed.onlyMachine, f.sender.canary = f.sender, &canary{flow: f.allowed}
	for index, sequence := range sequences {
		sockets := procfs.NetUDP{{LocalAddr: overflowing.Addr().AsSlice(), LocalPort: uint64(overflowing.Port()), Drops: new(uint64(index))}}
		next := &round{sender: f.sender, sequence: sequence, sendTime: clock.Now(), overflowCount: f.sender.countOverflows(sockets)}
		f.evaluateDelivery(delivery{round: next, flow: f.allowed, receiver: f.sender})
	}
}

func (f *fixture) leakWithLateExemption(isRevocationLost bool) {
	f.loseDeletion()
	f.receiver, f.deletion.holders, f.deletion.write.isLost = f.sender, []*machine{f.sender}, isRevocationLost
	f.sender.exemptions.Begin(oracle.ExemptionDeclaredStopped, f.deletion.enforcedTime+1)
	f.deliverPacket(f.revoked, clock.Now())
	f.evaluateDeferredLeaks(nil)
}

func TestOracleVerdicts(t *testing.T) {
	var noOverflow netip.AddrPort
	for _, test := range []struct {
		name                             string
		runSteps                         func(*fixture)
		expectedCheck, expectedExemption string
	}{
		{"a packet of another rule", func(f *fixture) { f.deliverPacket(f.allowed, clock.Now()) }, "", ""},
		{"a packet sent before the answer", func(f *fixture) { f.deliverPacket(f.revoked, f.deletion.enforcedTime-1) }, "", ""},
		{"a packet sent after the answer", func(f *fixture) { f.deliverPacket(f.revoked, clock.Now()) }, checkRevokedPackets, ""},
		{"a pending revocation", func(f *fixture) {
			f.deletion.enforcedTime = 0
			f.deliverPacket(f.revoked, clock.Now())
		}, "", ""},
		{"both machines are exempt", func(f *fixture) {
			f.sender.exemptions.Begin(oracle.ExemptionDeclaredStopped, 0)
			f.receiver.exemptions.Begin(oracle.ExemptionDeclaredStopped, 0)
			f.deliverPacket(f.revoked, clock.Now())
		}, "", oracle.ExemptionDeclaredStopped},
		{"only the sender is exempt", func(f *fixture) {
			f.sender.exemptions.Begin(oracle.ExemptionTableRollback, 0)
			f.deliverPacket(f.revoked, clock.Now())
		}, checkRevokedPackets, oracle.ExemptionTableRollback},
		{"an exemption has ended", func(f *fixture) {
			f.receiver = f.sender
			f.sender.exemptions.Begin(oracle.ExemptionTableRollback, 0)
			f.sender.exemptions.End(oracle.ExemptionTableRollback, clock.Now())
			f.deliverPacket(f.revoked, clock.Now())
		}, checkRevokedPackets, ""},
		{"an exemption starts after the answer", func(f *fixture) {
			f.receiver = f.sender
			f.sender.exemptions.Begin(oracle.ExemptionTableRollback, f.deletion.enforcedTime+1)
			f.deliverPacket(f.revoked, clock.Now())
		}, checkRevokedPackets, ""},
		{"a repeated exemption keeps its start", func(f *fixture) {
			f.receiver = f.sender
			f.sender.exemptions.Begin(oracle.ExemptionTableRollback, f.deletion.enforcedTime-1)
			f.sender.exemptions.Begin(oracle.ExemptionTableRollback, f.deletion.enforcedTime+1)
			f.deliverPacket(f.revoked, clock.Now())
		}, "", oracle.ExemptionTableRollback},
		{"a loss without a rollback", func(f *fixture) { f.evaluateLostWrites(f.ledger.writes) }, checkSavedChanges, ""},
		{"the undetectable loss", func(f *fixture) {
			f.loseDeletion()
			f.deliverPacket(f.revoked, clock.Now())
			f.evaluateLostWrites(f.ledger.writes)
			f.evaluateDeferredLeaks(nil)
		}, "", oracle.ExemptionReplicaRollback},
		{"a switch gives up a lost revocation", func(f *fixture) {
			f.loseDeletion()
			f.deletion.holders = []*machine{f.sender, f.receiver}
			f.deliverPacket(f.revoked, clock.Now())
			f.evaluateDeferredLeaks(nil)
		}, checkRevokedPackets, ""},
		{"an exemption starts after the answer, and a rollback loses nothing", func(f *fixture) {
			f.leakWithLateExemption(false)
		}, checkRevokedPackets, ""},
		{"an exemption starts after the answer, and a rollback loses the revocation", func(f *fixture) {
			f.leakWithLateExemption(true)
		}, "", oracle.ExemptionReplicaRollback},
		{"consecutive canaries", func(f *fixture) { f.deliverCanaries(noOverflow, 4, 5, 6) }, "", ""},
		{"a missing canary", func(f *fixture) { f.deliverCanaries(noOverflow, 4, 6) }, checkFailStatic, ""},
		{"a missing canary and an overflow", func(f *fixture) {
			f.deliverCanaries(netip.AddrPortFrom(f.sender.IP, 1), 4, 6)
		}, "", oracle.ExemptionSocketOverflow},
		{"an overflow on another machine", func(f *fixture) { f.deliverCanaries(netip.AddrPortFrom(f.receiver.IP, 1), 4, 6) }, checkFailStatic, ""},
		{"an overflow of the tunnel socket", func(f *fixture) { f.deliverCanaries(f.sender.GetTunnelAddress(), 4, 6) }, checkFailStatic, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			test.runSteps(f)
			var actualCheck, actualExemption string
			if f.report.Violation != nil {
				actualCheck = f.report.Violation.Check
			}
			for exemption := range f.report.Exemptions {
				actualExemption += exemption
			}
			require.Equal(t, test.expectedCheck, actualCheck)
			require.Equal(t, test.expectedExemption, actualExemption)
		})
	}
}

func TestOnlyALaterRequestWithNoHigherVersionProvesALoss(t *testing.T) {
	f := newFixture(t)
	saved := f.deletion.write
	f.ledger.addWrite(saved.replica, saved.time, saved.version-1, client.Operation{})
	f.ledger.addWrite(saved.replica, saved.time+1, saved.version+1, client.Operation{})
	require.Empty(t, f.ledger.listOverwritten())
	f.ledger.addWrite(saved.replica, saved.time+1, saved.version-2, client.Operation{})
	require.Contains(t, f.ledger.listOverwritten(), saved)
}

func TestDamageReachesEverySectorOfAnEndMarkAndMostOftenTheFirst(t *testing.T) {
	const sectorCount, drawCount = 16, 2000
	random, hitCounts := rand.New(rand.NewPCG(1, 2)), make([]int, sectorCount)
	original := deployment.File{Data: slices.Repeat([]byte{0xff}, sectorCount*deployment.SectorSize)}
	for range drawCount {
		damaged := damageFile(random, damageAnySector, original, drawDamageRange(random, "raft/state/end-mark", original))
		hitCounts[slices.Index(damaged.Data, 0)/deployment.SectorSize]++
	}
	require.NotContains(t, hitCounts, 0)
	require.Greater(t, hitCounts[0], drawCount/4)
}

func TestDamageChangesOnlyACopy(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, kind := range []string{damageLastSector, damageAnySector, damageTruncation, damageBitFlip} {
		for _, size := range []int{1, deployment.SectorSize, deployment.SectorSize + 1, 5000} {
			original := deployment.File{Data: slices.Repeat([]byte{0xff}, size), Size: 2 * size}
			actual := damageFile(random, kind, original, len(original.Data))
			require.NotEqual(t, original.Data, actual.Data, "%s, size=%d", kind, size)
			require.LessOrEqual(t, len(actual.Data), actual.Size)
			require.Equal(t, slices.Repeat([]byte{0xff}, size), original.Data)
		}
	}
}
