package diagnostics

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	ruleHitTimeout = 650 * time.Millisecond
	// A result is reused for retentionPerHost times the size of the span, which bounds the queries for one network to 1,000 a second.
	retentionPerHost       = time.Millisecond
	maxUnansweredHostCount = 20
)

// A RuleHitCounter sums the hits of a network's rules over its span. It is safe for concurrent use.
type RuleHitCounter struct {
	surveyor *Surveyor
	// surveys maps a network id to its running or recent *ruleHitSurvey.
	surveys sync.Map
}

type ruleHitSurvey struct {
	// done is closed once hits is set.
	done chan struct{}
	hits client.NetworkRuleHits
}

// NewRuleHitCounter returns a counter without results.
func NewRuleHitCounter(surveyor *Surveyor) *RuleHitCounter {
	return &RuleHitCounter{surveyor: surveyor}
}

// IsCached reports whether CountHits would query no switch.
func (c *RuleHitCounter) IsCached(networkID uint64) bool {
	_, isCached := c.surveys.Load(networkID)
	return isCached
}

// CountHits returns a result whose slices the caller must not modify.
func (c *RuleHitCounter) CountHits(ctx context.Context, networkID uint64) (client.NetworkRuleHits, error) {
	stored, isCached := c.surveys.LoadOrStore(networkID, &ruleHitSurvey{done: make(chan struct{})})
	survey := stored.(*ruleHitSurvey)
	if !isCached {
		go func() {
			defer close(survey.done)
			var hostIDs []uint64
			c.surveyor.replica.ReadLocal(func(state *intent.State) { hostIDs = slices.Collect(state.SpanHosts(networkID)) })
			survey.hits = c.surveySpan(context.WithoutCancel(ctx), networkID, hostIDs)
			time.AfterFunc(time.Duration(len(hostIDs))*retentionPerHost, func() { c.surveys.Delete(networkID) })
		}()
	}
	select {
	case <-survey.done:
		return survey.hits, nil
	case <-ctx.Done():
		return client.NetworkRuleHits{}, ctx.Err()
	}
}

func (c *RuleHitCounter) surveySpan(ctx context.Context, networkID uint64, hostIDs []uint64) client.NetworkRuleHits {
	source := c.surveyor.replica
	result := client.NetworkRuleHits{Time: wallclock.Now().UTC(), Complete: true}
	bodies := c.surveyor.QuerySwitches(ctx, Survey{
		Kind: protocol.DiagnosticKind_DIAGNOSTIC_KIND_RULE_HITS, HostIDs: hostIDs, Timeout: ruleHitTimeout,
		GetSubjectID: func(uint64) uint64 { return networkID },
	})
	hitsByRuleID, hosts := map[uint64]client.RuleHits{}, source.CaptureHosts()
	for _, hostID := range hostIDs {
		var report protocol.RuleHitReport
		if body, isAnswered := bodies[hostID]; !isAnswered || report.UnmarshalVT(body) != nil {
			if host := hosts.GetByID(hostID); host != nil && len(result.UnansweredHosts) < maxUnansweredHostCount {
				result.UnansweredHosts = append(result.UnansweredHosts, host.Name)
			}
			result.Complete = false
			continue
		}
		for _, rule := range report.Rules {
			hits := hitsByRuleID[rule.RuleId]
			hits.PacketCount += rule.PacketCount
			hits.ByteCount += rule.ByteCount
			if hitTime := result.Time.Add(-toDuration(rule.AgeMilliseconds)).Truncate(time.Second); hitTime.After(hits.LastHitTime) {
				hits.LastHitTime = hitTime
			}
			hitsByRuleID[rule.RuleId] = hits
		}
	}
	result.DefaultDenials = hitsByRuleID[0]
	source.ReadLocal(func(state *intent.State) {
		if state.GetNetworkByID(networkID) == nil {
			return
		}
		for rule := range state.ScanNetworkRules(networkID) {
			if hits, hasHits := hitsByRuleID[rule.ID]; hasHits {
				hits.Rule = strings.Clone(rule.Name)
				result.Items = append(result.Items, hits)
			}
		}
	})
	slices.SortFunc(result.Items, func(a, b client.RuleHits) int { return strings.Compare(a.Rule, b.Rule) })
	return result
}

func toDuration(milliseconds uint64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
