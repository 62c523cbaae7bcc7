package usage

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/replica/diagnostics"
	"norvale.example/fabric/internal/controller/usagestore"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// Every stepInterval the collector queries the next hostsPerStep switches. journal/usage.md has the cost.
	stepInterval = 2 * time.Second
	hostsPerStep = 100
	// surveyTimeout allows for a slow link.
	surveyTimeout = 5 * time.Second
	// maxBatchSize bounds the records of one write, and so the time for which it delays a read.
	maxBatchSize = protocol.MaxUsageRecordCount
)

// GetCollectionInterval returns the time between two queries to one switch.
func GetCollectionInterval(hostCount int) time.Duration {
	return time.Duration(max(1, (hostCount+hostsPerStep-1)/hostsPerStep)) * stepInterval
}

// A collector is one replica's state while it collects. Several may run at once, which costs only work.
type collector struct {
	*Service
	// remainingHostIDs is the rest of the current round.
	remainingHostIDs []uint64
	// acknowledgedIDs has, by host id, the last report that a majority has stored.
	acknowledgedIDs map[uint64]uint64
	// startFraction selects the first host of each round. It is random, so that frequent restarts starve no host.
	startFraction float64
	hasFailed     bool
}

func (s *Service) runCollector(ctx context.Context) {
	c := &collector{Service: s, startFraction: rand.Float64()}
	for ticks := time.Tick(stepInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if s.isCollector() {
			c.collectNextHosts(ctx)
		}
	}
}

// isCollector selects the first running voter by name that is not the leader, which has the least time to spare.
func (s *Service) isCollector() bool {
	node, peers := s.Replica.Consensus(), s.Replica.Transport()
	if !node.HasQuorum() || !s.IsEnabled() {
		return false
	}
	status := node.GetStatus()
	followers := slices.DeleteFunc(node.GetMembership().ListVoters(), func(voter consensus.Member) bool {
		return voter.Name == status.Leader || !peers.IsResponsive(voter.Name)
	})
	if len(followers) == 0 {
		return status.Leader == peers.Name()
	}
	return slices.MinFunc(followers, func(a, b consensus.Member) int { return strings.Compare(a.Name, b.Name) }).Name == peers.Name()
}

// beginRound orders the hosts by their replicas, so that a step calls few of those.
func (c *collector) beginRound() {
	type target struct {
		hostID      uint64
		replicaName string
	}
	hosts := c.Replica.CaptureHosts().ListByName()
	getStream, acknowledgedIDs := c.Replica.Tracker().NewStreamLookup(len(hosts)), make(map[uint64]uint64, len(hosts))
	targets := make([]target, len(hosts))
	for index, host := range hosts {
		targets[index].hostID, acknowledgedIDs[host.ID] = host.ID, c.acknowledgedIDs[host.ID]
		_, targets[index].replicaName = getStream(host.ID)
	}
	slices.SortFunc(targets, func(a, b target) int {
		return cmp.Or(strings.Compare(a.replicaName, b.replicaName), cmp.Compare(a.hostID, b.hostID))
	})
	c.acknowledgedIDs, c.remainingHostIDs = acknowledgedIDs, nil
	start := int(c.startFraction * float64(len(targets)))
	for _, current := range slices.Concat(targets[start:], targets[:start]) {
		c.remainingHostIDs = append(c.remainingHostIDs, current.hostID)
	}
}

func (c *collector) collectNextHosts(ctx context.Context) {
	if len(c.remainingHostIDs) == 0 {
		c.beginRound()
	}
	hostIDs := c.remainingHostIDs[:min(len(c.remainingHostIDs), hostsPerStep)]
	c.remainingHostIDs = c.remainingHostIDs[len(hostIDs):]
	bodies := c.Surveyor.QuerySwitches(ctx, diagnostics.Survey{
		Kind: protocol.DiagnosticKind_DIAGNOSTIC_KIND_USAGE, HostIDs: hostIDs, Timeout: surveyTimeout,
		GetSubjectID: func(hostID uint64) uint64 { return c.acknowledgedIDs[hostID] },
	})
	var records []*protocol.UsageRecord
	reportIDs := make(map[uint64]uint64, len(bodies))
	for hostID, body := range bodies {
		report := new(protocol.UsageReport)
		if err := report.UnmarshalVT(body); err != nil || len(report.Records) > protocol.MaxUsageRecordCount {
			c.Logger.Warn("ignored an invalid usage report", "host_id", hostID, "record_count", len(report.Records), "error", err)
			continue
		}
		records, reportIDs[hostID] = append(records, report.Records...), report.Id
	}
	for batch := range slices.Chunk(records, maxBatchSize) {
		if err := c.storeRecords(ctx, batch); err != nil {
			if c.failedCollections.Inc(); !c.hasFailed && ctx.Err() == nil {
				c.Logger.Warn("cannot store the collected usage; the switches keep it", "error", err)
			}
			c.hasFailed = true
			return
		}
		c.collectedRecords.Add(float64(len(batch)))
		c.hasFailed = false
	}
	for hostID, reportID := range reportIDs {
		c.acknowledgedIDs[hostID] = reportID
	}
}

func (s *Service) storeRecords(ctx context.Context, records []*protocol.UsageRecord) error {
	_, err := s.callVoters(ctx, 0, func(ctx context.Context, name string) (*usagestore.Response, error) {
		_, hasMissed := s.missedVoters.LoadAndDelete(name)
		response, err := s.callVoter(ctx, name, &usagestore.Request{Records: records, HasMissedRecords: hasMissed})
		if err != nil {
			s.missedVoters.Store(name, true)
		}
		return response, err
	})
	return err
}
