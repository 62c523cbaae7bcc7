package flowtable

// A Verdict holds the deciding egress rule of the source and ingress rule of the destination.
type Verdict struct {
	Egress, Ingress RuleMatch
}

// IsAllowed reports whether both directions allow the packet.
func (v Verdict) IsAllowed() bool { return v.Egress.Action == Allow && v.Ingress.Action == Allow }

// A policyEnd is one end of a flow, as the target of its own rules and as the remote of the other end's.
type policyEnd struct{ target, remote *selectorSet }

// newPolicyEnd fills own. The remote of a routed address is outside, which must be empty. The caller must release both.
func newPolicyEnd(endpoint *Endpoint, isRouted bool, own, outside *selectorSet) policyEnd {
	if own.addEndpoint(endpoint); isRouted {
		return policyEnd{own, outside}
	}
	return policyEnd{own, own}
}

func newRuleQueries(source, destination policyEnd, flow *Flow) [2]ruleQuery {
	return [...]ruleQuery{
		Egress:  {getPacketFields(flow, flow.DestinationIP), source.target, destination.remote},
		Ingress: {getPacketFields(flow, flow.SourceIP), destination.target, source.remote},
	}
}

// policyQueries has the selectors of a decision's ends. It must be released.
type policyQueries struct{ source, destination, outside selectorSet }

// build returns the queries of flow and of its reverse, each by Direction.
func (q *policyQueries) build(flow *Flow, decision *Decision) (forward, reverse [2]ruleQuery) {
	source := newPolicyEnd(&decision.Source, decision.IsSourceRouted, &q.source, &q.outside)
	destination := newPolicyEnd(&decision.Destination, decision.IsDestinationRouted, &q.destination, &q.outside)
	reverseFlow := flow.getReverse()
	return newRuleQueries(source, destination, flow), newRuleQueries(destination, source, &reverseFlow)
}

func (q *policyQueries) release() {
	q.source.release()
	q.destination.release()
	q.outside.release()
}

// applyPolicy evaluates the rules for both directions of a flow. They see the addresses that the guests see.
func (t *Table) applyPolicy(flow *Flow, decision *Decision) {
	var queries policyQueries
	defer queries.release()
	forward, reverse := queries.build(flow, decision)
	decision.Verdict = t.evaluateRules(&forward, &decision.ScannedRuleCount)
	decision.ReverseAllowed = t.evaluateRules(&reverse, &decision.ScannedRuleCount).IsAllowed()
	if IsSharedID(decision.Source.ID) {
		decision.Ingress = RuleMatch{Action: Deny} // No rule opens a shared address.
	}
	if decision.Egress.Action == Deny {
		decision.Drop = DropEgressDenied
	} else if decision.Ingress.Action == Deny {
		decision.Drop = DropIngressDenied
	}
}

func (t *Table) evaluateRules(queries *[2]ruleQuery, scannedRuleCount *int) Verdict {
	return Verdict{Egress: t.classify(Egress, &queries[Egress], scannedRuleCount), Ingress: t.classify(Ingress, &queries[Ingress], scannedRuleCount)}
}

func (t *Table) classify(direction Direction, query *ruleQuery, scannedRuleCount *int) RuleMatch {
	if query.target.isOutside() {
		return RuleMatch{Action: Allow}
	}
	installed, found := t.segments.Get(query.target.networkID)
	if !found {
		return RuleMatch{Action: Deny}
	}
	rule, count := installed.classifiers[direction].findRule(query)
	*scannedRuleCount += count
	switch {
	case rule != nil:
		return rule.getMatch()
	case direction == Egress:
		return RuleMatch{Action: Allow}
	default:
		return RuleMatch{Action: Deny}
	}
}
