package changes

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
)

const (
	// A session submits the changes that are due in rounds, and waits for their results after each round.
	minRoundInterval = 5 * time.Millisecond
	maxRoundSize     = 500
)

// An unrecordedSession is one client of workload.UnrecordedChanges. It has its own connections, and is their HTTP transport.
type unrecordedSession struct {
	driver         *Driver
	transport      *http.Transport
	queue          *client.Queue
	throttledCount atomic.Int64
}

// SendUnrecordedChanges sends the workload's unrecorded changes from origin on, and then deletes their tenants.
func (driver *Driver) SendUnrecordedChanges(ctx context.Context, origin time.Duration) error {
	load := driver.config.Plan.Workload.Traffic.UnrecordedChanges
	if load == nil {
		return nil
	}
	if driver.config.SendsOneAtATime {
		return errors.New("unrecorded_changes excludes --one-at-a-time")
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range load.SessionCount {
		group.Go(func() error {
			session := &unrecordedSession{driver: driver, transport: driver.transport.Clone()}
			defer session.transport.CloseIdleConnections()
			sessionClient, err := newFailoverClient(driver.config.Cluster, driver.config.Cluster.Token, index%len(driver.config.Cluster.Replicas), session)
			if err != nil {
				return err
			}
			session.queue = sessionClient.NewQueue(client.QueueOptions{})
			defer session.queue.Close()
			return session.sendChanges(ctx, origin, newChangeSource(driver.config.Plan.Workload, index))
		})
	}
	return group.Wait()
}

func (s *unrecordedSession) sendChanges(ctx context.Context, origin time.Duration, source *changeSource) error {
	load := s.driver.config.Plan.Workload.Traffic.UnrecordedChanges
	meanInterval := float64(time.Second) * float64(load.SessionCount) / load.ChangesPerSecond
	end := origin + load.End.Duration()
	for dueTime, roundTime := origin, origin; roundTime < end; roundTime = max(dueTime, roundTime+minRoundInterval, clock.Now()) {
		if err := clock.SleepUntil(ctx, roundTime); err != nil {
			return err
		}
		roundTime = clock.Now()
		var operations []client.Operation
		for dueTime <= roundTime && len(operations) < maxRoundSize {
			operations = append(operations, source.drawChange())
			dueTime += time.Duration(meanInterval * source.random.ExpFloat64())
		}
		if err := s.commitRound(ctx, operations); err != nil {
			return err
		}
	}
	return s.commitRound(ctx, source.listDeletions())
}

// commitRound commits each of operations as one transaction, and records their number.
func (s *unrecordedSession) commitRound(ctx context.Context, operations []client.Operation) (err error) {
	start := clock.Now()
	submissions := make([]*client.Submission, len(operations))
	for index, operation := range operations {
		submissions[index], err = s.queue.Submit(ctx, operation)
		if err != nil {
			return err
		}
	}
	record := history.UnrecordedCommits{Count: len(operations)}
	for index, submission := range submissions {
		version, err := submission.WaitForVersion(ctx)
		if err != nil {
			return fmt.Errorf("unrecorded %s of tenant %q: %w", operations[index].Type, operations[index].Tenant, err)
		}
		record.HighestVersion = max(record.HighestVersion, version)
	}
	record.Interval, record.ThrottledCount = getIntervalSince(start), int(s.throttledCount.Swap(0))
	s.driver.config.Writer.AddRecord(history.Record{UnrecordedCommits: &record})
	s.driver.observeVersion(record.HighestVersion)
	return nil
}

// RoundTrip implements http.RoundTripper.
func (s *unrecordedSession) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.transport.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusTooManyRequests {
		s.throttledCount.Add(1)
	}
	return response, err
}
