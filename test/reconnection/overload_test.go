package reconnection_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

// listTerms returns the Raft term of each replica.
func (f *fleet) listTerms() (terms []uint64) {
	status, err := f.Client.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	for _, replica := range status.Replicas {
		terms = append(terms, replica.Term)
	}
	return terms
}

// Every change affects all switches, whose shared link takes less than half of the bytes that they are offered.
func TestOverloadCausesNoElectionOrResyncAndEndsWithTheLoad(t *testing.T) {
	testutil.Simulate(t, func(t *testing.T) {
		const (
			changeCount, changeInterval = 400, 5 * time.Millisecond
			recoveryBound               = 10 * time.Second
		)
		f := startFleet(t)
		expectedTerms, firstVersion := f.listTerms(), f.addRule()
		require.NotZero(t, expectedTerms[0])
		f.link.setDurationPerByte(8 * time.Microsecond)
		queue := f.Client.NewQueue(client.QueueOptions{})
		defer queue.Close()
		for index := range changeCount {
			rule := &client.Rule{Name: fmt.Sprint("overload-", index), Network: "main", Direction: "ingress", Priority: 1, Action: "allow"}
			_, err := queue.Submit(t.Context(), client.Operation{Type: client.OperationRulePut, Tenant: "blue", Rule: rule})
			require.NoError(t, err)
			time.Sleep(changeInterval)
		}
		endTime := time.Now()
		require.NoError(t, queue.Flush(t.Context()))
		f.requireVersionWithin(firstVersion+changeCount, recoveryBound-time.Since(endTime))
		require.Greater(t, time.Since(endTime), changeCount*changeInterval, "the load must be over twice the capacity")
		require.Equal(t, expectedTerms, f.listTerms())
		for index, actual := range f.takeWork() {
			require.Zero(t, actual.handshakeCount+actual.resyncCount, "host %d", index)
		}
	})
}
