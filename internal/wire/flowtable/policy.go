package flowtable

// A Verdict holds the deciding egress rule of the source and ingress rule of the destination.
type Verdict struct {
	Egress, Ingress RuleMatch
}

// IsAllowed reports whether both directions allow the packet.
func (v Verdict) IsAllowed() bool { return v.Egress.Action == Allow && v.Ingress.Action == Allow }

// applyPolicy evaluates the rules for both directions of a flow. They see the addresses that the guests see.
func (t *Table) applyPolicy(flow *Flow, decision *Decision) {
	source, destination := new(selectorSet), new(selectorSet)
	source.addEndpoint(&decision.Source)
	defer source.release()
	destination.addEndpoint(&decision.Destination)
	defer destination.release()
	reverse := flow.getReverse()
	decision.Verdict = t.evaluateRules(source, destination, flow, &decision.ScannedRuleCount)
	decision.ReverseAllowed = t.evaluateRules(destination, source, &reverse, &decision.ScannedRuleCount).IsAllowed()
	if IsSharedID(decision.Source.ID) {
		decision.Ingress = RuleMatch{Action: Deny} // No rule opens a shared address.
	}
	if decision.Egress.Action == Deny {
		decision.Drop = DropEgressDenied
	} else if decision.Ingress.Action == Deny {
		decision.Drop = DropIngressDenied
	}
}

func (t *Table) evaluateRules(source, destination *selectorSet, flow *Flow, scannedRuleCount *int) Verdict {
	egress := ruleQuery{getPacketFields(flow, flow.DestinationIP), source, destination}
	ingress := ruleQuery{getPacketFields(flow, flow.SourceIP), destination, source}
	return Verdict{Egress: t.classify(Egress, &egress, scannedRuleCount), Ingress: t.classify(Ingress, &ingress, scannedRuleCount)}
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
