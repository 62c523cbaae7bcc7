// Package usage collects the switches' usage records, replicates them among the voters outside Raft, and reads totals.
//
// Invariants:
//   - A switch's report is acknowledged only after a majority of the voters has synced it.
//   - A read returns a total only after a majority has at least that total, so no later read on any voter gets less.
//   - A read needs the responses of all voters, or a complete store in every majority. A new store is incomplete until its comparison.
//   - The collector queries a bounded number of switches per second, whatever the size of the cluster.
package usage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/controller/replica/diagnostics"
	"norvale.example/fabric/internal/controller/usagestore"
	"norvale.example/fabric/internal/wire/protocol"
)

// minorityWait is how long a read waits for the other voters once enough have answered. One of those may have a rolled-back disk.
const minorityWait = 200 * time.Millisecond

// ErrUnavailable means that no majority of the voters' stores has answered.
var ErrUnavailable = errors.New("the usage is unavailable")

// Config configures a Service.
type Config struct {
	// Replica must not be running yet.
	Replica    *replica.Replica
	Surveyor   *diagnostics.Surveyor
	Directory  string
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// A Service is safe for concurrent use.
type Service struct {
	Config
	store *usagestore.Store
	// needsComparison requests a comparison with every other voter.
	needsComparison atomic.Bool
	// isCaughtUp is set once those have ended.
	isCaughtUp atomic.Bool
	// missedVoters has the names of those that have failed a write of this replica since their last successful one.
	missedVoters sync.Map

	collectedRecords, failedCollections prometheus.Counter
}

// New registers a handler with the replica's transport.
func New(config Config) *Service {
	factory := promauto.With(config.Registerer)
	s := &Service{
		Config: config, store: usagestore.New(usagestore.Config{Directory: config.Directory, Logger: config.Logger}),
		collectedRecords: factory.NewCounter(prometheus.CounterOpts{
			Name: "fabric_usage_collected_records_total", Help: "Usage records that this replica has collected from switches and stored on a majority.",
		}),
		failedCollections: factory.NewCounter(prometheus.CounterOpts{
			Name: "fabric_usage_failed_collections_total", Help: "Batches of usage records that no majority has stored. The switches keep them.",
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fabric_usage_catching_up", Help: "1 while this voter may lack usage records that another running voter has.",
	}, func() float64 {
		if s.isCaughtUp.Load() || config.Replica.IsRelay() || !s.IsEnabled() {
			return 0
		}
		return 1
	})
	config.Replica.Transport().HandleCall(transport.KindUsage, func(ctx context.Context, _ string, encoded []byte) ([]byte, error) {
		request := new(usagestore.Request)
		if err := request.UnmarshalVT(encoded); err != nil {
			return nil, err
		}
		response, err := s.serveLocally(ctx, request)
		if err != nil {
			return nil, err
		}
		return response.MarshalVT()
	})
	return s
}

// Run returns at once on a relay, which stores no usage.
func (s *Service) Run(ctx context.Context) {
	if s.Replica.IsRelay() {
		return
	}
	var services sync.WaitGroup
	services.Go(func() { s.store.Run(ctx) })
	services.Go(func() { s.runCollector(ctx) })
	services.Go(func() { s.runComparisons(ctx) })
	services.Wait()
}

// ListIDs returns the ports of a tenant, or with tenantID 0 the tenants, that have a record in this voter's store.
func (s *Service) ListIDs(ctx context.Context, tenantID, afterID uint64, limit int) (page usagestore.IDPage, err error) {
	ctx, cancel := context.WithTimeout(ctx, replica.CallTimeout)
	defer cancel()
	if !s.isCaughtUp.Load() {
		err = errors.New("this voter is still fetching records from the others")
	} else if tenantID == 0 {
		page, err = s.store.ListTenantIDs(ctx, afterID, limit)
	} else {
		page, err = s.store.ListPortIDs(ctx, tenantID, afterID, limit)
	}
	return page, markUnavailable(err)
}

// ListSamples returns what this voter's store has received of a tenant in the intervals of usagestore.Resolutions[resolutionIndex].
func (s *Service) ListSamples(ctx context.Context, tenantID uint64, resolutionIndex int) ([]usagestore.Sample, error) {
	ctx, cancel := context.WithTimeout(ctx, replica.CallTimeout)
	defer cancel()
	samples, err := s.store.ListSamples(ctx, tenantID, resolutionIndex)
	return samples, markUnavailable(err)
}

// ExportRecords writes this voter's records for a backup. A failed store must not prevent a backup, so only the writer's errors count.
func (s *Service) ExportRecords(ctx context.Context, destination io.Writer) error {
	if s.Replica.IsRelay() {
		return nil
	}
	if s.IsEnabled() && !s.isCaughtUp.Load() {
		s.Logger.Warn("the backup may lack usage records, because this voter is still fetching them")
	}
	err := s.store.ExportRecords(ctx, destination)
	if errors.Is(err, usagestore.ErrUnreadable) && ctx.Err() == nil {
		s.Logger.Warn("the backup lacks usage records", "error", err)
		return nil
	}
	return err
}

func markUnavailable(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return nil
}

// IsEnabled reports whether every replica and switch has a release with usage.
func (s *Service) IsEnabled() bool { return s.Replica.GetSummary().FeatureLevel >= intent.Level4 }

func (s *Service) serveLocally(ctx context.Context, request *usagestore.Request) (*usagestore.Response, error) {
	response, err := s.store.Serve(ctx, request)
	if request.HasMissedRecords || err != nil && ctx.Err() == nil {
		s.needsComparison.Store(true)
	}
	return response, err
}

func (s *Service) callVoter(ctx context.Context, name string, request *usagestore.Request) (*usagestore.Response, error) {
	peers := s.Replica.Transport()
	if name == peers.Name() {
		return s.serveLocally(ctx, request)
	}
	if !peers.IsResponsive(name) {
		return nil, errors.New("it does not respond")
	}
	encoded, err := request.MarshalVT()
	if err == nil {
		encoded, err = peers.Call(ctx, name, transport.KindUsage, encoded)
	}
	if err != nil {
		return nil, err
	}
	response := new(usagestore.Response)
	if err := response.UnmarshalVT(encoded); err != nil || len(response.Totals) != len(request.Totals) {
		return nil, errors.Join(err, fmt.Errorf("response has %d totals, expected %d", len(response.Totals), len(request.Totals)))
	}
	return response, nil
}

// coversEveryMajority reports whether the responses, of which completeCount are from complete stores, have every confirmed record
// that still exists.
func coversEveryMajority(responseCount, completeCount, voterCount int) bool {
	return responseCount == voterCount || completeCount >= voterCount-voterCount/2
}

// callVoters returns the responses of a majority that covers every other one, and those that follow within extraWait. The other calls continue.
func (s *Service) callVoters(ctx context.Context, extraWait time.Duration, call func(ctx context.Context, name string) (*usagestore.Response, error)) (
	responses []*usagestore.Response, _ error,
) {
	type result struct {
		response *usagestore.Response
		err      error
	}
	voters := s.Replica.Consensus().GetMembership().ListVoters()
	results := make(chan result, len(voters))
	for _, voter := range voters {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), replica.CallTimeout)
			defer cancel()
			response, err := call(ctx, voter.Name)
			if err != nil {
				err = fmt.Errorf("voter %q: %w", voter.Name, err)
			}
			results <- result{response, err}
		}()
	}
	var errs []error
	var deadline <-chan time.Time
	completeCount := 0
	for range voters {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-deadline:
			return responses, nil
		case current := <-results:
			if current.err != nil {
				errs = append(errs, current.err)
				continue
			}
			if responses = append(responses, current.response); !current.response.IsIncomplete {
				completeCount++
			}
			if deadline == nil && len(responses) > len(voters)/2 && coversEveryMajority(len(responses), completeCount, len(voters)) {
				deadline = time.After(extraWait)
			}
		}
	}
	if deadline == nil {
		return nil, fmt.Errorf("%w: %d of %d voters answered, %d with a complete store: %w",
			ErrUnavailable, len(responses), len(voters), completeCount, errors.Join(errs...))
	}
	return responses, nil
}

// ReadTotals returns the totals of the ports of a tenant, or with tenantID 0 those of the tenants. The result has the order of ids.
func (s *Service) ReadTotals(ctx context.Context, tenantID uint64, ids []uint64) ([]usagestore.Bytes, error) {
	request := new(usagestore.Request)
	for _, id := range ids {
		if tenantID == 0 {
			request.Totals = append(request.Totals, &protocol.UsageRecord{TenantId: id})
		} else {
			request.Totals = append(request.Totals, &protocol.UsageRecord{TenantId: tenantID, PortId: id})
		}
	}
	responses, err := s.broadcastRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	totals, writeBack := make([]usagestore.Bytes, len(ids)), new(usagestore.Request)
	for index, key := range request.Totals {
		isUnanimous := true
		totals[index] = usagestore.GetBytes(responses[0].Totals[index])
		for _, response := range responses[1:] {
			if other := usagestore.GetBytes(response.Totals[index]); other != totals[index] {
				totals[index], isUnanimous = totals[index].Merge(other), false
			}
		}
		if !isUnanimous {
			writeBack.Floors = append(writeBack.Floors, totals[index].ToRecord(key.TenantId, key.PortId, 0))
		}
	}
	if len(writeBack.Floors) > 0 {
		_, err = s.broadcastRequest(ctx, writeBack)
	}
	return totals, err
}

func (s *Service) broadcastRequest(ctx context.Context, request *usagestore.Request) ([]*usagestore.Response, error) {
	return s.callVoters(ctx, minorityWait, func(ctx context.Context, name string) (*usagestore.Response, error) {
		return s.callVoter(ctx, name, request)
	})
}
