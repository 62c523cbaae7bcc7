package schedule

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/lab/cluster/process"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
)

// serveResponses makes member a member whose API answers the paths in responses, and all others with 503.
func serveResponses(t *testing.T, member *replica, responses map[string]any) {
	transport := responseTransport(responses)
	var err error
	member.Client, err = client.New(client.Config{URLs: []string{"https://127.0.0.1"}, Token: "test", Transport: transport, DisableRetry: true})
	require.NoError(t, err)
	member.isMember = true
}

// A responseTransport holds a response body for each path. It opens no connection.
type responseTransport map[string]any

func (responses responseTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/json")
	body, exists := responses[request.URL.Path]
	if !exists {
		recorder.WriteHeader(http.StatusServiceUnavailable)
	}
	err := json.NewEncoder(recorder).Encode(body)
	return recorder.Result(), err
}

// startIdleProcess makes n count as running.
func startIdleProcess(t *testing.T, n *node) {
	program, err := exec.LookPath("sleep")
	require.NoError(t, err)
	var scheduling process.Scheduling
	launcher := process.NewLauncher(scheduling)
	t.Cleanup(launcher.Close)
	n.server.Node = cluster.NewNode(t.TempDir(), program, launcher)
	n.server.Arguments = []string{"infinity"}
	require.NoError(t, n.server.Node.Start())
	t.Cleanup(func() { require.NoError(t, n.server.Kill()) })
}

func buildStatusResponses(member *replica, own client.ReplicaStatus) map[string]any {
	own.Name = member.Name
	return map[string]any{"/v1/status": client.Status{Replicas: []client.ReplicaStatus{own}}}
}

func TestOneReplicaSufficesToReachTheCluster(t *testing.T) {
	const declarationVersion = 5
	cutLink := func(f *fixture, a, b *node) {
		f.losses = append(f.losses, deployment.Loss{Source: a.server.IP, Destination: b.server.IP, Percent: 100})
	}
	pauseOthers := func(f *fixture) { f.replicas[1].isPaused, f.replicas[2].isPaused = true, true }
	partition := func(f *fixture) { cutLink(f, f.replicas[0].node, f.replicas[1].node) }
	for _, test := range []struct {
		name                               string
		change                             func(*fixture)
		version                            uint64
		answersReads                       bool
		expectsDeclaration, expectsVerdict bool
	}{
		{"all replicas run", func(*fixture) {}, 0, false, true, true},
		{"another replica is paused", func(f *fixture) { f.replicas[1].isPaused = true }, 0, false, true, true},
		{"another replica is damaged", func(f *fixture) { f.replicas[1].isIntact = false }, 0, false, true, true},
		{"a restore is held", func(f *fixture) { f.recovery.isHeld = true }, 0, false, true, true},
		{"a partition leaves the replica a quorum", partition, 0, true, true, true},
		{"a partition separates the replica from the leader", partition, 0, false, false, false},
		{"a minority has the declaration", pauseOthers, declarationVersion, false, true, false},
		{"a minority lacks the declaration", pauseOthers, declarationVersion - 1, false, false, false},
		{"the machine is cut off", func(f *fixture) { cutLink(f, f.sender.node, f.replicas[0].node) }, declarationVersion, true, false, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			isViolation := func(check func(*run, *machine)) bool {
				f := newFixture(t)
				startIdleProcess(t, f.sender.node)
				for index, member := range f.replicas {
					startIdleProcess(t, member.node)
					responses := buildStatusResponses(member, client.ReplicaStatus{Version: test.version})
					responses["/v1/versions/7/enforcement"] = client.Enforcement{Enforced: true}
					if test.answersReads {
						responses["/v1/tenants"] = client.Page[client.Tenant]{}
					}
					serveResponses(t, member, responses)
					if index > 0 {
						cutLink(f, f.sender.node, member.node)
					}
				}
				test.change(f)
				f.sender.declaration = &write{version: declarationVersion}
				recent := &round{sender: f.sender, sendTime: clock.Now() + time.Hour}
				f.observations.exemptLeaks[f.sender] = leak{delivery{round: recent, flow: f.revoked, receiver: f.sender}, f.deletion}
				check(f.run, f.sender)
				return f.report.Violation != nil
			}
			require.Equal(t, test.expectsDeclaration, isViolation((*run).checkDeclaredMachineStops))
			require.Equal(t, test.expectsVerdict, isViolation((*run).checkMachineStopsOrIsPending))
		})
	}
}

func TestDivergedHolderAndDamagedReplicaLeaveNoMajority(t *testing.T) {
	diverged := client.ReplicaStatus{Role: "joining", Detail: "stored state is suspect: a majority of the replicas has committed other entries"}
	candidate, joining := client.ReplicaStatus{Role: "candidate"}, client.ReplicaStatus{Role: "joining"}
	type statuses = []client.ReplicaStatus
	secondIsDamaged := []bool{false, true, false}
	require.True(t, oracle.IsMajorityLostToDivergence(statuses{diverged, joining, candidate}, secondIsDamaged))
	require.False(t, oracle.IsMajorityLostToDivergence(statuses{diverged, candidate, joining}, secondIsDamaged), "an intact replica is joining")
	require.False(t, oracle.IsMajorityLostToDivergence(statuses{diverged, candidate, candidate}, secondIsDamaged), "the damaged replica votes")
	require.False(t, oracle.IsMajorityLostToDivergence(statuses{joining, joining, candidate}, []bool{true, true, false}), "no replica has diverged")
	require.False(t, oracle.IsMajorityLostToDivergence(statuses{diverged, diverged, candidate}, secondIsDamaged), "a majority has diverged")
	require.False(t, oracle.IsMajorityLostToDivergence(statuses{diverged, joining, {Role: "leader"}}, secondIsDamaged), "a leader exists")
}

func TestOnlyACommitProofExemptsABlockedElection(t *testing.T) {
	waiting := client.ReplicaStatus{Role: "follower", Detail: "waiting for a replica that holds log index 9, which a witness saw committed"}
	candidate, joining := client.ReplicaStatus{Role: "candidate"}, client.ReplicaStatus{Role: "joining"}
	type statuses = []client.ReplicaStatus
	for _, test := range []struct {
		name                            string
		statuses                        statuses
		hasLostCommit, isExpectedExempt bool
	}{
		{"a majority awaits an entry", statuses{candidate, waiting, waiting}, true, true},
		{"a necessary voter awaits an entry", statuses{joining, candidate, waiting}, true, true},
		{"no commit is lost", statuses{candidate, waiting, waiting}, false, false},
		{"no voter awaits an entry", statuses{joining, candidate, candidate}, true, false},
		{"the other voters are a majority", statuses{candidate, candidate, waiting}, true, false},
		{"no majority could vote anyway", statuses{joining, joining, waiting}, true, false},
		{"a leader exists", statuses{{Role: "leader"}, waiting, waiting}, true, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			f.random = rand.New(rand.NewPCG(1, 2))
			f.loseDeletion()
			if test.hasLostCommit {
				f.addRetainedWrite(f.deletion.write.version, client.Operation{})
			}
			for index, member := range f.replicas {
				serveResponses(t, member, buildStatusResponses(member, test.statuses[index]))
			}
			f.checkSavedWrites()
			require.Equal(t, test.isExpectedExempt, f.report.Violation == nil)
			require.Equal(t, test.isExpectedExempt, f.report.Exemptions[oracle.ExemptionBlockedElection] == 1)
		})
	}
}

func TestOnlyAForkWithoutAMajorityExemptsADispute(t *testing.T) {
	first, second := client.ReplicaStatus{Role: "candidate", StateHash: "a"}, client.ReplicaStatus{Role: "follower", StateHash: "b"}
	joining, leader := client.ReplicaStatus{Role: "joining"}, client.ReplicaStatus{Role: "leader", StateHash: "a"}
	type statuses = []client.ReplicaStatus
	none, third := []bool{false, false, false}, []bool{false, false, true}
	firstTwo, all := []bool{true, true, false}, []bool{true, true, true}
	require.True(t, oracle.IsMajorityLostToFork(statuses{first, second, joining}, third, firstTwo))
	require.False(t, oracle.IsMajorityLostToFork(statuses{first, second, joining}, none, firstTwo), "an intact replica is joining")
	require.False(t, oracle.IsMajorityLostToFork(statuses{first, second, joining}, third, none), "one replica merely lags")
	require.False(t, oracle.IsMajorityLostToFork(statuses{first, second, {}}, third, firstTwo), "the third is unreachable")
	require.False(t, oracle.IsMajorityLostToFork(statuses{first, first, joining}, third, firstTwo), "the histories are equal")
	require.False(t, oracle.IsMajorityLostToFork(statuses{first, second, first}, none, all), "a majority has one history")
	require.False(t, oracle.IsMajorityLostToFork(statuses{leader, second, joining}, third, firstTwo), "a leader exists")
}
