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
	// done is closed once the other fields are set.
	done                     chan struct{}
	operatorHits, tenantHits client.NetworkRuleHits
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

// CountHits returns a result whose slices the caller must not modify. A tenant's actor learns nothing of hosts, or of a peer's ports.
func (c *RuleHitCounter) CountHits(ctx context.Context, actor intent.Actor, networkID uint64) (client.NetworkRuleHits, error) {
	stored, isCached := c.surveys.LoadOrStore(networkID, &ruleHitSurvey{done: make(chan struct{})})
	survey := stored.(*ruleHitSurvey)
	if !isCached {
		go func() {
			defer close(survey.done)
			var hostIDs []uint64
			c.surveyor.replica.ReadLocal(func(state *intent.State) { hostIDs = slices.Collect(state.SpanHosts(networkID)) })
			survey.operatorHits, survey.tenantHits = c.surveySpan(context.WithoutCancel(ctx), networkID, hostIDs)
			time.AfterFunc(time.Duration(len(hostIDs))*retentionPerHost, func() { c.surveys.Delete(networkID) })
		}()
	}
	select {
	case <-survey.done:
		if actor.IsTenant() {
			return survey.tenantHits, nil
		}
		return survey.operatorHits, nil
	case <-ctx.Done():
		return client.NetworkRuleHits{}, ctx.Err()
	}
}

// hitSums is indexed by rule id.
type hitSums map[uint64]client.RuleHits

func (s hitSums) addHits(rule *protocol.RuleHits, surveyTime time.Time) {
	hits := s[rule.RuleId]
	hits.PacketCount += rule.PacketCount
	hits.ByteCount += rule.ByteCount
	if hitTime := surveyTime.Add(-toDuration(rule.AgeMilliseconds)).Truncate(time.Second); hitTime.After(hits.LastHitTime) {
		hits.LastHitTime = hitTime
	}
	s[rule.RuleId] = hits
}

// completeResult adds the sums of the rules that the network has in state.
func (s hitSums) completeResult(result *client.NetworkRuleHits, state *intent.State, networkID uint64) {
	if result.DefaultDenials = s[0]; len(s) == 0 || state.GetNetworkByID(networkID) == nil {
		return
	}
	for rule := range state.ScanNetworkRules(networkID) {
		if hits, hasHits := s[rule.ID]; hasHits {
			hits.Rule = strings.Clone(rule.Name)
			result.Items = append(result.Items, hits)
		}
	}
}

func (c *RuleHitCounter) surveySpan(ctx context.Context, networkID uint64, hostIDs []uint64) (operatorHits, tenantHits client.NetworkRuleHits) {
	source, surveyTime := c.surveyor.replica, wallclock.Now().UTC()
	bodies := c.surveyor.QuerySwitches(ctx, Survey{
		Kind: protocol.DiagnosticKind_DIAGNOSTIC_KIND_RULE_HITS, HostIDs: hostIDs, Timeout: ruleHitTimeout,
		GetSubjectID: func(uint64) uint64 { return networkID },
	})
	operatorSums, tenantSums, hosts, isComplete := hitSums{}, hitSums{}, source.CaptureHosts(), true
	var report protocol.RuleHitReport
	for _, hostID := range hostIDs {
		report.Reset()
		if body, isAnswered := bodies[hostID]; !isAnswered || report.UnmarshalVT(body) != nil {
			if host := hosts.GetByID(hostID); host != nil && len(operatorHits.UnansweredHosts) < maxUnansweredHostCount {
				operatorHits.UnansweredHosts = append(operatorHits.UnansweredHosts, host.Name)
			}
			isComplete = false
			continue
		}
		for _, rule := range report.Rules {
			if operatorSums.addHits(rule, surveyTime); !rule.RevealsPeer {
				tenantSums.addHits(rule, surveyTime)
			}
		}
	}
	for result, sums := range map[*client.NetworkRuleHits]hitSums{&operatorHits: operatorSums, &tenantHits: tenantSums} {
		result.Time, result.Complete = surveyTime, isComplete
		source.ReadLocal(func(state *intent.State) { sums.completeResult(result, state, networkID) })
		slices.SortFunc(result.Items, func(a, b client.RuleHits) int { return strings.Compare(a.Rule, b.Rule) })
	}
	return operatorHits, tenantHits
}

func toDuration(milliseconds uint64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
