package usage

import (
	"context"
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/usagestore"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// A voter compares its store with each other one's when it starts, when it has missed a write, and after comparisonInterval.
	comparisonInterval = 10 * time.Minute
	// comparisonCheckInterval is also the time between retries.
	comparisonCheckInterval = time.Second
	// comparisonPauseFactor limits a comparison to a tenth of a core.
	comparisonPauseFactor = 9
	// pageTimeout bounds one call of a comparison.
	pageTimeout = 30 * time.Second
)

func (s *Service) runComparisons(ctx context.Context) {
	comparisonTimes := map[string]time.Time{}
	for ticks := time.Tick(comparisonCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if s.needsComparison.Swap(false) || !s.store.IsComplete() {
			clear(comparisonTimes)
			s.isCaughtUp.Store(false)
		}
		if s.IsEnabled() && s.compareWithVoters(ctx, comparisonTimes) {
			s.isCaughtUp.Store(true)
		}
	}
}

// compareWithVoters reports whether the store is complete, and the voters in comparisonTimes form a majority with this one.
func (s *Service) compareWithVoters(ctx context.Context, comparisonTimes map[string]time.Time) (isCaughtUp bool) {
	voters, peers, comparedCount := s.Replica.Consensus().GetMembership().ListVoters(), s.Replica.Transport(), 0
	wasComplete, completeCount := s.store.IsComplete(), 0
	// A joining replica gets no records until it votes. One without a quorum may have an outdated membership.
	isVoter := s.Replica.Consensus().HasQuorum() &&
		slices.ContainsFunc(voters, func(voter consensus.Member) bool { return voter.Name == peers.Name() })
	for _, voter := range voters {
		if voter.Name != peers.Name() && peers.IsResponsive(voter.Name) && time.Since(comparisonTimes[voter.Name]) >= comparisonInterval {
			if isComplete, err := s.fetchMissingRecords(ctx, voter.Name); err == nil {
				if comparisonTimes[voter.Name] = time.Now(); isComplete {
					completeCount++
				}
			} else {
				s.Logger.Debug("cannot compare the usage", "voter", voter.Name, "error", err)
			}
		}
		if _, isCompared := comparisonTimes[voter.Name]; isCompared || voter.Name == peers.Name() {
			comparedCount++
		}
	}
	// After a failure of the store, it may lack what it has just fetched.
	if !wasComplete && isVoter && !s.needsComparison.Load() && coversEveryMajority(comparedCount, completeCount, len(voters)) {
		_ = s.store.MarkComplete(ctx) // The store logs its failure, and the next comparison repeats the call.
	}
	return s.store.IsComplete() && comparedCount > len(voters)/2
}

// fetchMissingRecords merges the records of each tenant whose digest differs on the voter. isComplete is about that voter's store.
func (s *Service) fetchMissingRecords(ctx context.Context, voterName string) (isComplete bool, _ error) {
	isComplete = true
	for afterTenantID, hasMore := uint64(0), true; hasMore; {
		var tenantIDs []uint64
		err := runPaced(ctx, func(ctx context.Context) error {
			page, err := s.callVoter(ctx, voterName, &usagestore.Request{DigestsAfter: &afterTenantID})
			isComplete = isComplete && !page.GetIsIncomplete()
			if hasMore = page.GetHasMore(); err != nil || len(page.Digests) == 0 {
				return err
			}
			afterTenantID = page.Digests[len(page.Digests)-1].TenantId
			tenantIDs, err = s.store.ListDifferingTenants(ctx, page.Digests)
			return err
		})
		if err == nil {
			err = s.fetchTenants(ctx, voterName, tenantIDs)
		}
		if err != nil {
			return false, err
		}
	}
	return isComplete, nil
}

func (s *Service) fetchTenants(ctx context.Context, voterName string, tenantIDs []uint64) (err error) {
	var after *protocol.UsageRecord
	for hasMore := len(tenantIDs) > 0; hasMore && err == nil; {
		err = runPaced(ctx, func(ctx context.Context) error {
			page, err := s.callVoter(ctx, voterName, &usagestore.Request{RecordTenantIds: tenantIDs, RecordsAfter: after})
			if hasMore = page.GetHasMore(); err != nil || len(page.Records) == 0 {
				return err
			}
			after = page.Records[len(page.Records)-1]
			_, err = s.serveLocally(ctx, &usagestore.Request{Records: page.Records})
			return err
		})
	}
	return err
}

// runPaced calls step, and then pauses in proportion to its duration.
func runPaced(ctx context.Context, step func(context.Context) error) error {
	startTime := time.Now()
	stepCtx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	if err := step(stepCtx); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(min(comparisonPauseFactor*time.Since(startTime), comparisonCheckInterval)):
		return nil
	}
}
