package checker

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/check/report"
	"norvale.example/fabric/internal/lab/workload"
)

// addSlowChange adds a change that serverHost applies after the given time.
func addSlowChange(f *fixture, at, latency int) {
	f.addCommit(at, grant, clientHost)
	f.addApplied(at+latency, f.version, history.AppliedDelta, serverHost)
}

func (f *fixture) addResync(at, host, replica int) *history.Resync {
	f.Manifest.EmulatedHosts = []int{serverHost, idleHost}
	f.Resyncs = append(f.Resyncs, history.Resync{Interval: newInterval(at, at+1), Host: host, Replica: replica})
	return &f.Resyncs[len(f.Resyncs)-1]
}

func TestRecoveryBounds(t *testing.T) {
	criteria := []string{CheckCriteria}
	addBoundedChange := func(f *fixture, latency int) {
		f.Workload.Criteria.MaxLatencyWithQuorum = 2000
		addSlowChange(f, 100, latency)
	}
	addLateCatchUp := func(f *fixture, boundsStart workload.Milliseconds) {
		f.Workload.Criteria.BoundsStart = boundsStart
		f.addPartition(50, 1000, serverHost)
		addSlowChange(f, 100, 6900)
	}
	addStatusRead := func(f *fixture, duration int, message string) {
		f.Workload.Criteria.MaxStatusRead = 1000
		f.StatusReads = []history.StatusRead{{Interval: newInterval(100, 100+duration), Replica: 1, Path: "/metrics", Error: message}}
	}
	addSizedResync := func(f *fixture, byteCount uint64) {
		f.Workload.Criteria.MaxResyncRatio = 2
		resync := f.addResync(100, idleHost, 0)
		resync.ByteCount, resync.DifferenceSize = byteCount, 1000
	}
	addHandshakes := func(f *fixture, times ...int) {
		f.Workload.Criteria.MaxHandshakeCount = 2
		f.addPartition(1000, 2000, idleHost)
		for _, at := range times {
			f.Handshakes = append(f.Handshakes, history.Handshake{Interval: newInterval(at, at+1), Host: idleHost})
		}
	}
	// serverHost is a switch of the replica that fails, and idleHost of another.
	addFaultResyncs := func(f *fixture, hosts ...int) {
		f.Workload.Criteria.MaxFaultResyncCount = 2
		f.addResync(-50, serverHost, 1)
		f.addResync(-50, idleHost, 2)
		f.addReplicaDowntime(1000, 2000, 1, workload.DiskKept)
		for index, host := range hosts {
			f.addResync(1500+1000*index, host, 0)
		}
	}
	addLeaderPause := func(f *fixture, outageDuration int) {
		f.Workload.Criteria.MaxSilentWriteOutage = 1000
		f.addOutage(100, 5000, history.Fault{IsReplica: true, Node: 1, Condition: history.ConditionPaused, WasLeader: true})
		f.addEnforcedCommit(100+outageDuration, revoke).Attempts[0].Start = toDuration(102)
	}
	runCases(t, []historyCase{
		{name: "a change takes 2 s", build: func(f *fixture) { addBoundedChange(f, 2000) }},
		{name: "a change takes longer", violated: criteria, build: func(f *fixture) { addBoundedChange(f, 2001) }},
		{name: "a slow change precedes the bounds", build: func(f *fixture) {
			addBoundedChange(f, 4000)
			f.Workload.Criteria.BoundsStart, f.Workload.Criteria.MaxPropagation = 200, 2000
		}},
		{name: "a slow change begins with the bounds", violated: criteria, build: func(f *fixture) {
			addBoundedChange(f, 2001)
			f.Workload.Criteria.BoundsStart = 100
		}},
		{name: "a slow status read precedes the bounds", build: func(f *fixture) {
			addStatusRead(f, 1001, "")
			f.Workload.Criteria.BoundsStart = 101
		}},
		{name: "a slow status read begins with the bounds", violated: criteria, build: func(f *fixture) {
			addStatusRead(f, 1001, "")
			f.Workload.Criteria.BoundsStart = 100
		}},
		{name: "a switch catches up late, but when the bounds start", build: func(f *fixture) { addLateCatchUp(f, 7000) }},
		{name: "it catches up after that", violated: []string{CheckCatchUp}, build: func(f *fixture) { addLateCatchUp(f, 6999) }},
		{name: "a slow change overlaps a loss of the quorum", build: func(f *fixture) {
			addBoundedChange(f, 4000)
			f.addReplicaDowntime(200, 3000, 1, workload.DiskKept)
			f.addReplicaDowntime(200, 3000, 2, workload.DiskKept)
		}},
		{name: "a status read takes 1 s", build: func(f *fixture) { addStatusRead(f, 1000, "") }},
		{name: "a status read takes longer", violated: criteria, build: func(f *fixture) { addStatusRead(f, 1001, "") }},
		{name: "a status read fails", violated: criteria, build: func(f *fixture) { addStatusRead(f, 1, "503") }},
		{name: "a status read fails on a dead replica", build: func(f *fixture) {
			addStatusRead(f, 1, "refused")
			f.addReplicaDowntime(50, 3000, 1, workload.DiskKept)
		}},
		{name: "a status read fails beside a dead follower", violated: criteria, build: func(f *fixture) {
			addStatusRead(f, 1, "503")
			f.addReplicaDowntime(50, 3000, 2, workload.DiskKept)
		}},
		{name: "a status read fails on a replica that loses packets", violated: criteria, build: func(f *fixture) {
			addStatusRead(f, 1, "503")
			f.addOutage(50, 3000, history.Fault{IsReplica: true, Node: 1, Condition: history.ConditionLosingPackets, IsExternal: true})
		}},
		{name: "a host that loses packets repeats its handshake", violated: criteria, build: func(f *fixture) {
			addHandshakes(f, 2100, 2200, 2300)
			f.addOutage(2250, 3000, history.Fault{Node: idleHost, Condition: history.ConditionLosingPackets, IsExternal: true})
		}},
		{name: "no status is read", incomplete: criteria, build: func(f *fixture) { f.Workload.Criteria.MaxStatusRead = 1000 }},
		{name: "a resync has the largest size", build: func(f *fixture) { addSizedResync(f, 2000+64<<10) }},
		{name: "a resync is larger", violated: criteria, build: func(f *fixture) { addSizedResync(f, 2001+64<<10) }},
		{name: "emulated hosts record no resync", incomplete: criteria, build: func(f *fixture) {
			addSizedResync(f, 0)
			f.Resyncs = nil
		}},
		{name: "a fault separates handshakes", build: func(f *fixture) { addHandshakes(f, -10, 100, 200, 2100, 2200) }},
		{name: "a host repeats its handshake", violated: criteria, build: func(f *fixture) { addHandshakes(f, 2100, 2200, 2300) }},
		{name: "a switch of a failed replica has two resyncs", build: func(f *fixture) { addFaultResyncs(f, serverHost, serverHost) }},
		{name: "it has three", violated: criteria, build: func(f *fixture) { addFaultResyncs(f, serverHost, serverHost, serverHost) }},
		{name: "another switch has one", violated: criteria, build: func(f *fixture) { addFaultResyncs(f, idleHost) }},
		{name: "another switch has one after its own fault", build: func(f *fixture) {
			addFaultResyncs(f, idleHost)
			f.addPartition(200, 1400, idleHost)
		}},
		{name: "writes resume after a leader's pause", build: func(f *fixture) { addLeaderPause(f, 900) }},
		{name: "they resume late", violated: criteria, build: func(f *fixture) { addLeaderPause(f, 1100) }},
		{name: "the term changes", violated: criteria, build: func(f *fixture) {
			f.Workload.Criteria.NoElections = true
			f.Counters = []history.Counters{{StartTerm: 2, EndTerm: 3}}
		}},
	})
}

func TestOnlyAPacketToAnEmulatedHostMayBeUndelivered(t *testing.T) {
	addPacket := func(f *fixture, emulatedHost int) {
		f.Manifest.EmulatedHosts = []int{emulatedHost}
		f.addPacket(10, redClient)
	}
	runCases(t, []historyCase{
		{name: "to an emulated host", build: func(f *fixture) { addPacket(f, serverHost) }},
		{name: "to a real host", violated: []string{CheckAllowedTraffic}, build: func(f *fixture) { addPacket(f, idleHost) }},
	})
}

func TestSpanClassHasPhasesAndTheLastSwitch(t *testing.T) {
	actual := checkFixture(t, func(f *fixture) {
		f.addResync(-50, idleHost, 2)
		f.Workload.Traffic.Peak = workload.Period{Start: 0, End: 200}
		addSlowChange(f, 100, 5)
		f.addCommit(300, client.Operation{Type: client.OperationPortCreate, Tenant: "red", Port: &client.Port{Name: "new", Network: "net", Host: "idle-host"}}, clientHost)
		f.Workload.Events[1].At = 299
		f.addApplied(310, f.version, history.AppliedDelta, serverHost)
		f.addApplied(350, f.version, history.AppliedDelta, idleHost)
	})
	assert.Equal(t, 2, actual.EmulatedHostCount)
	class := actual.Spans["0000-0010"]
	assert.Equal(t, []workload.Milliseconds{1, 3, 11, 51, 51},
		[]workload.Milliseconds{class.RequestSent.Max, class.VersionReturned.Max, class.HalfOfSwitches.Max, class.MostSwitches.Max, class.AllSwitches.Max})
	assert.Equal(t, report.Slowest{
		Causes:        map[string]int{report.CauseSpanJoin: 1},
		LastHosts:     []report.LastHost{{Name: "idle-host", IsEmulated: true, ChangeCount: 1}},
		LastByReplica: map[string]int{"2": 1},
		LastByShard:   map[string]int{"0": 1},
	}, class.Slowest)
	assert.EqualValues(t, 5, actual.PeakSpans["0000-0010"].AllSwitches.Max)
	for hostCount, expected := range map[int]string{1000: "0301-1000", 1001: "1001-4000", 4000: "1001-4000", 4001: "4001+"} {
		assert.Equal(t, expected, report.GetSpanClass(hostCount))
	}
}

func TestFindAppliedTimeEqualsAFullSearch(t *testing.T) {
	var h hostHistory
	for index := range 100 {
		h.applied = append(h.applied, observation{toDuration(index), uint64(3*index + 1)})
	}
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 1000 {
		version := uint64(step%300 + random.IntN(40))
		assert.Equal(t, h.applied.getTime(version), h.findAppliedTime(version), "version=%d", version)
	}
}

func TestSlowestChangeIsReportedForEachReplicaFault(t *testing.T) {
	actual := checkFixture(t, func(f *fixture) {
		f.addReplicaDowntime(1000, 1500, 1, workload.DiskKept)
		f.addReplicaDowntime(3000, 3500, 2, workload.DiskKept)
		addSlowChange(f, 100, 700)
		addSlowChange(f, 990, 300)
		addSlowChange(f, 3100, 200)
	})
	assert.Equal(t, []workload.Milliseconds{300, 200}, actual.MaxLatencyByReplicaFault)
}
