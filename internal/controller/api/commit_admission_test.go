package api

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/consensus"
)

func TestProposalWithUnknownOutcomeHoldsItsSlotUntilApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		applied, ticketReleases := make(chan error), make(chan struct{}, 2)
		config := admission.SchedulerConfig{Window: 1, CostWindow: 1, QueueLength: 1, QueueTimeout: time.Second}
		s := &server{
			scheduler:        admission.NewScheduler(config),
			waitUntilApplied: func(context.Context) error { return <-applied },
		}
		release, err := s.acquireSlot(t.Context(), "acme", 1, func() { ticketReleases <- struct{}{} })
		require.NoError(t, err)
		release(fmt.Errorf("%w: timeout", consensus.ErrUnknownOutcome))
		_, err = s.acquireSlot(t.Context(), "acme", 1)
		require.ErrorIs(t, err, admission.ErrOverloaded)
		require.Empty(t, ticketReleases)

		close(applied)
		synctest.Wait()
		require.Len(t, ticketReleases, 1)
		for range 2 { // A known outcome frees the slot at once.
			release, err = s.acquireSlot(t.Context(), "acme", 1)
			require.NoError(t, err)
			release(nil)
		}
	})
}

func TestFenceDoesNotShareTheLoadOfMixedBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, r := admission.NewScheduler(schedulerConfig), new(request)
		estimates := []admission.Request{{AccountKey: admission.AccountKey{Tenant: "acme"}}, {AccountKey: admission.AccountKey{Tenant: "globex"}}}
		require.NoError(t, scheduler.Acquire(t.Context(), r.getSchedulerKey(getBatchAccount(estimates)), schedulerConfig.CostWindow))
		require.NoError(t, scheduler.Acquire(t.Context(), r.getSchedulerKey(""), 1))
	})
}

func TestLargeTransactionsInPreparationDoNotDelayABusySender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, operations := admission.NewScheduler(schedulerConfig), make([]client.Operation, 40_000)
		for _, accountName := range []string{"usual", "flooding", "trusted"} { // One for each queue of the fair queue.
			require.NoError(t, scheduler.Acquire(t.Context(), accountName, getSlotCost(accountName, operations)))
		}
		require.NoError(t, scheduler.Acquire(t.Context(), "busy", 2*int(schedulerConfig.LightLoad)))
	})
}
