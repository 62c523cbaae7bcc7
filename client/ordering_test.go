package client

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueHoldsBackWhatDependsOnARefusedSubmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var committedTypes []string
		queue := newScriptedQueue(t, QueueOptions{}, func(_ context.Context, batch Batch) *http.Response {
			if batch.Sequence == 1 {
				return newResponse(http.StatusOK, `{"results":[{"error":{"status":429}}]}`)
			}
			for _, transaction := range batch.Transactions {
				committedTypes = append(committedTypes, transaction.Operations[0].Type)
			}
			return newResponse(http.StatusOK, `{"results":[{"version":1}`+strings.Repeat(`,{"version":1}`, len(batch.Transactions)-1)+`]}`)
		})
		for _, operation := range []Operation{
			{Type: OperationTenantDelete, Tenant: "acme"}, {Type: OperationTokenCreate, Token: &Token{Name: "ci", Tenant: "acme"}},
			{Type: OperationHostDecommission, Name: "host-1"}, {Type: OperationHostFence, Name: "host-2"},
		} {
			_, err := queue.Submit(t.Context(), operation)
			require.NoError(t, err)
			time.Sleep(10 * time.Millisecond)
		}
		require.NoError(t, queue.Flush(t.Context()))
		require.Equal(t, []string{OperationHostFence, OperationTenantDelete, OperationTokenCreate, OperationHostDecommission}, committedTypes)
	})
}
