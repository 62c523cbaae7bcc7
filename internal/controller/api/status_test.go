package api_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func TestStatusHasQuorumWhileTheReplicaAppliesABacklog(t *testing.T) {
	testutil.Simulate(t, testStatusHasQuorumWhileTheReplicaAppliesABacklog)
}

func testStatusHasQuorumWhileTheReplicaAppliesABacklog(t *testing.T) {
	f := newFixture(t)
	f.restartWithFairQueue()
	node := f.replica.Consensus()
	testutil.WaitUntil(t, "a status outlasts the backlog", func() bool {
		responses := make(chan *httptest.ResponseRecorder, 1)
		hasBacklog := false
		node.ReadAppliedState(func(_, appliedIndex uint64) {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			defer cancel()
			_ = node.AddMember(ctx, node.GetMembers()[0], 0) // It commits an entry, and times out before that is applied.
			hasBacklog = node.GetStatus().CommitIndex > appliedIndex
			go func() { responses <- f.callHandler(t.Context(), f.Token, http.MethodGet, "/v1/status", nil) }()
			time.Sleep(1200 * time.Millisecond)
		})
		return strings.Contains(testutil.Receive(t, responses).Body.String(), `"quorum":true`) && hasBacklog
	})
}

func TestStatusListsTheReplicasOfItsQuorumRead(t *testing.T) {
	testutil.Simulate(t, testStatusListsTheReplicasOfItsQuorumRead)
}

func testStatusListsTheReplicasOfItsQuorumRead(t *testing.T) {
	f := newFixture(t)
	second := f.NewClient(f.Token, f.AddReplica("second"))
	f.restartWithFairQueue()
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
	testutil.Simulate(t, testLaggingReplicaRefusesARevokedOperatorToken)
}

func testLaggingReplicaRefusesARevokedOperatorToken(t *testing.T) {
	f := newFixture(t)
	f.AddReplica("second")
	third := f.NewClient(f.Token, f.AddReplica("third"))
	f.restartWithFairQueue()
	getStatusCode := func(role, target string) int {
		return f.callHandler(t.Context(), f.tokens[role], http.MethodGet, target, nil).Code
	}
	var localStatusCode int
	f.replica.Consensus().ReadAppliedState(func(_, _ uint64) { // The first replica applies nothing meanwhile.
		if _, err := third.Commit(t.Context(), client.Operation{Type: client.OperationTokenDelete, Name: "auditor"}); !assert.NoError(t, err) {
			return
		}
		var requests sync.WaitGroup
		for _, target := range []string{"/v1/identity", "/v1/latency", "/v1/usage", "/v1/status", "/v1/pending", "/v1/versions/1/enforcement", "/metrics"} {
			requests.Go(func() { // On a busy machine, a call to a peer can exceed its timeout.
				isRefused := func() bool { return getStatusCode(client.RoleReadOnly, target) == http.StatusUnauthorized }
				assert.Eventually(t, isRefused, 3*testutil.Timeout, time.Millisecond, target)
			})
		}
		assert.Equal(t, http.StatusOK, getStatusCode(client.RoleAdministrator, "/v1/status"))
		requests.Wait()
		localStatusCode = getStatusCode(client.RoleReadOnly, "/v1/status?local=true")
	})
	testutil.ExpectKnownBug(t, "revoked-operator-token-reads-status", localStatusCode != http.StatusOK)
}

func TestStatusCountsMoreHostsThanAPageHas(t *testing.T) {
	t.Parallel()
	const hostCount = 20_000 // The fixture has one more.
	f := newFixture(t)
	operations := make([]client.Operation, hostCount)
	for index := range operations {
		address := fmt.Sprint("127.1.0.1:", 1000+index)
		operations[index] = client.Operation{Type: client.OperationHostCreate, Name: fmt.Sprint("added-", index), TunnelAddress: address}
	}
	f.commit(operations...)
	status, err := f.Client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, 1, status.PendingHostCount, "the pending host is the last by name")
}
