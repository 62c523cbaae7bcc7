package replica_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/replica/diagnostics"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
)

func TestRetriedTableQueryContinuesTheUpload(t *testing.T) {
	testutil.Simulate(t, testRetriedTableQueryContinuesTheUpload)
}

func testRetriedTableQueryContinuesTheUpload(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.commit(listTopology()...)
	s := c.startSwitch("h2", 0)
	s.IgnoresRequests = true
	ctx, cancelFirstAttempt := context.WithCancel(t.Context())
	var uploadCount atomic.Int32
	var receiver sync.WaitGroup
	t.Cleanup(receiver.Wait)
	t.Cleanup(s.Close)
	receiver.Go(func() {
		defer cancelFirstAttempt()
		for message, err := s.Receive(); err == nil; message, err = s.Receive() {
			if message.Delta != nil {
				s.Send(&protocol.SwitchMessage{Acknowledgment: &protocol.Acknowledgment{Version: message.Delta.Version}})
			}
			if request := message.DiagnosticRequest; request.GetKind() == protocol.DiagnosticKind_DIAGNOSTIC_KIND_TABLE {
				cancelFirstAttempt()
				uploadCount.Add(1)
				s.Send(&protocol.SwitchMessage{DiagnosticResponse: protocol.AnswerTableRequest(s.Table, request)})
			}
		}
	})
	getTable := func(ctx context.Context, key string) (client.HostTable, error) {
		return diagnostics.JoinQuery(ctx, c.replicas[0].Client, key, func(ctx context.Context) (client.HostTable, error) {
			return c.replicas[0].GetHostTable(ctx, "h2")
		})
	}
	testutil.WaitUntil(t, "the switch receives a query", func() bool {
		_, _ = getTable(ctx, "first") // A proxy's timeout discards the result.
		return ctx.Err() != nil
	})
	for index, key := range []string{"first", "second"} { // Another query must not get a table that precedes it.
		_, err := getTable(t.Context(), key)
		require.NoError(t, err)
		require.EqualValues(t, 1+index, uploadCount.Load())
	}
}
