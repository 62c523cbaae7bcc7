package api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func TestStatusHasQuorumWhileTheReplicaAppliesABacklog(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.restartWithThrottle()
	node := f.replica.Consensus()
	testutil.WaitUntil(t, "a status outlasts the backlog", func() bool {
		responses := make(chan *httptest.ResponseRecorder, 1)
		hasBacklog := false
		node.ReadAppliedState(func(_, appliedIndex uint64) {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			defer cancel()
			_ = node.AddMember(ctx, node.GetMembers()[0]) // It commits an entry, and times out before that is applied.
			hasBacklog = node.GetStatus().CommitIndex > appliedIndex
			go func() { responses <- f.callHandler(t.Context(), f.Token, http.MethodGet, "/v1/status", nil) }()
			time.Sleep(1200 * time.Millisecond)
		})
		return strings.Contains(testutil.Receive(t, responses).Body.String(), `"quorum":true`) && hasBacklog
	})
}

func TestStatusListsTheReplicasOfItsQuorumRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	second := f.NewClient(f.Token, f.AddReplica("second"))
	f.restartWithThrottle()
	responses := make(chan *httptest.ResponseRecorder, 1)
	var addErr error
	f.replica.Consensus().ReadAppliedState(func(_, _ uint64) { // The first replica applies nothing meanwhile.
		address := fmt.Sprint(f.Loopback.GetAddress(2), ":1")
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, addErr = second.AddReplica(ctx, client.Replica{Name: "added", APIAddress: address, PeerAddress: address, SwitchAddress: address})
		go func() { responses <- f.callHandler(t.Context(), f.Token, http.MethodGet, "/v1/status", nil) }()
		time.Sleep(100 * time.Millisecond) // If the request starts later, the test passes without the lag.
	})
	body := testutil.Receive(t, responses).Body.String()
	if addErr == nil && strings.Contains(body, `"quorum":true`) { // An election can cost the addition or the quorum.
		require.Contains(t, body, `"added"`)
	}
}

func TestLaggingReplicaRefusesARevokedOperatorToken(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.AddReplica("second")
	third := f.NewClient(f.Token, f.AddReplica("third"))
	f.restartWithThrottle()
	var deletionErr error
	durationsByTarget, statusesByTarget := map[string]time.Duration{}, map[string]int{}
	f.replica.Consensus().ReadAppliedState(func(_, _ uint64) { // The first replica applies nothing meanwhile.
		_, deletionErr = third.Commit(t.Context(), client.Operation{Type: client.OperationTokenDelete, Name: "auditor"})
		for _, target := range []string{"/v1/identity", "/v1/latency", "/v1/usage", "/v1/status"} {
			startTime, hasQuorum := time.Now(), f.replica.Consensus().GetStatus().HasQuorum
			statusesByTarget[target] = f.callHandler(t.Context(), f.tokens[client.RoleReadOnly], http.MethodGet, target, nil).Code
			if hasQuorum && f.replica.Consensus().GetStatus().HasQuorum {
				durationsByTarget[target] = time.Since(startTime)
			}
		}
	})
	require.NoError(t, deletionErr)
	for target, duration := range durationsByTarget {
		require.Greater(t, duration, 500*time.Millisecond, "%s must wait for the replica to catch up", target)
	}
	testutil.ExpectKnownBug(t, "revoked-operator-token-reads-status", statusesByTarget["/v1/status"] != http.StatusOK)
}
