package recovery_test

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/deployment"
	"norvale.example/fabric/internal/testutil"
)

// newFilterCommand drops the packets from source to destination that follow the first one above 1,200 bytes, once
// the set armed has source. Until then it learns the port of the link padding, which never counts as that packet.
func newFilterCommand(source, destination string) *exec.Cmd {
	command := exec.Command("sh", "-c", "nft --file -")
	command.Stdin = strings.NewReader(fmt.Sprintf(`table ip commit {
		set blocked { type ipv4_addr; flags dynamic; }
		set armed { type ipv4_addr; }
		set padding { type inet_service; flags dynamic; }
		chain input {
			type filter hook input priority 0
			ip saddr %[1]s ip daddr %[2]s ip saddr @blocked drop
			ip saddr %[1]s ip daddr %[2]s meta length > 1200 ip saddr != @armed tcp dport 7444 add @padding { tcp sport }
			ip saddr %[1]s ip daddr %[2]s meta length > 1200 tcp dport 7444 tcp sport != @padding add @blocked { ip saddr }
		}
	}`, source, destination))
	return command
}

// waitUntilAllReady starts each replica that is not running.
func (f *fixture) waitUntilAllReady() {
	for _, replica := range f.Replicas {
		apiClient := f.newClient(replica)
		testutil.WaitUntil(f.t, replica.Name+" is ready", func() bool {
			for _, other := range f.Replicas {
				if !other.IsRunning() {
					require.NoError(f.t, other.Start())
				}
			}
			return apiClient.CheckReady(f.t.Context()) == nil
		})
	}
	require.NoError(f.t, f.WaitForVoters(f.t.Context(), f.Replicas...))
}

// rollBackUnannouncedRevocation leaves only a follower running that has the revocation's entry but not its commit. The
// leader's disk is rolled back, and the other follower never had the entry. It returns 0 if the revocation was not confirmed.
func (f *fixture) rollBackUnannouncedRevocation() (savedVersion uint64) {
	leaderIndex := f.waitForLeaderIndex()
	// The holder is the later follower, so it is not the first to campaign.
	followers := slices.Delete(slices.Clone(f.Replicas), leaderIndex, leaderIndex+1)
	leader, lagging, holder := f.Replicas[leaderIndex], followers[0], followers[1]
	f.getPort(f.newClient(lagging), "source")
	require.NoError(f.t, lagging.Kill())
	time.Sleep(500 * time.Millisecond) // An idle replica has stored its state by then.
	rollBackEndMark, rollBackLog := f.captureFile(leader, endMarkPattern), f.captureFile(leader, logPattern)

	output, err := newFilterCommand(leader.PeerAddress.Addr().String(), holder.PeerAddress.Addr().String()).CombinedOutput()
	require.NoError(f.t, err, "%s", output)
	testutil.WaitUntil(f.t, "the filter has seen padding", func() bool {
		return exec.Command("sh", "-c", "nft list set ip commit padding | grep elements").Run() == nil
	})
	require.NoError(f.t, exec.Command("sh", "-c", "nft add element ip commit armed { $0 }", leader.PeerAddress.Addr().String()).Run())
	savedVersion, err = f.newClient(leader).Commit(f.t.Context(), append(buildPadding(12), revocation)...)
	if err != nil {
		f.t.Logf("the revocation was not confirmed: %v", err)
	}
	require.NoError(f.t, leader.Kill())
	time.Sleep(3 * time.Second) // The kernel has stopped retransmitting for the leader's sockets by then.
	rollBackLog()
	rollBackEndMark()
	require.NoError(f.t, exec.Command("sh", "-c", "nft flush chain ip commit input && nft delete table ip commit").Run())
	return savedVersion
}

func TestRunningHolderOfUnannouncedCommitIsNotOutvoted(t *testing.T) {
	if err := deployment.RunIsolated(newFilterCommand("127.0.0.1", "127.0.0.1")); err != nil {
		t.Skipf("user namespaces and nft are required: %v", err)
	}
	if !enterNetworkNamespace(t) {
		return
	}
	f := newFixture(t)
	require.NoError(t, errors.Join(f.Switches[0].Kill(), f.Switches[1].Kill())) // They would hold commit proofs.
	rule := client.Rule{Name: ruleName, Network: "main", Direction: client.DirectionIngress, Priority: 1, Action: client.ActionAllow}
	// The election is a race. A round does not count if a stalled machine has caused an election or a new handshake.
	for roundCount, attemptCount := 0, 0; roundCount < 6; attemptCount++ {
		require.Less(t, attemptCount, 18)
		savedVersion := f.rollBackUnannouncedRevocation()
		f.waitUntilAllReady()
		if savedVersion != 0 {
			roundCount++
			f.requireRevocationOnAllReplicas()
		}
		nextVersion := f.commitOperations(f.Client, client.Operation{Type: client.OperationRulePut, Tenant: tenantName, Rule: &rule})
		require.Greater(t, nextVersion, savedVersion)
	}
}

func (f *fixture) waitForLeaderIndex() (leaderIndex int) {
	testutil.WaitUntil(f.t, "a leader is known", func() bool {
		status, _ := f.Client.GetStatus(f.t.Context())
		leaderIndex = slices.IndexFunc(f.Replicas, func(replica *cluster.Replica) bool { return replica.Name == status.Leader })
		return leaderIndex >= 0
	})
	return leaderIndex
}

// The leader must not vote for a log without its entry: see journal/bugs/waived-vote-outvotes-running-holder.md.
func TestEntryCrossesALinkThatLosesLargePackets(t *testing.T) {
	if err := deployment.RunIsolated(newFilterCommand("127.0.0.1", "127.0.0.1")); err != nil {
		t.Skipf("user namespaces and nft are required: %v", err)
	}
	if !enterNetworkNamespace(t) {
		return
	}
	f := newFixture(t)
	leaderIndex := f.waitForLeaderIndex()
	leader, follower := f.Replicas[leaderIndex], f.Replicas[(leaderIndex+1)%3]
	require.NoError(t, f.Replicas[(leaderIndex+2)%3].Kill())
	command := exec.Command("sh", "-c", "ip link set lo gso_max_segs 1 && nft --file -")
	command.Stdin = strings.NewReader(fmt.Sprintf(`table ip loss {
		chain input {
			type filter hook input priority 0
			ip saddr %s ip daddr %s meta length > 1200 drop
		}
	}`, leader.PeerAddress.Addr(), follower.PeerAddress.Addr()))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	f.commitOperations(f.newClient(leader), buildPadding(12)...)
	f.commitOperations(f.newClient(follower), revocation)
}
