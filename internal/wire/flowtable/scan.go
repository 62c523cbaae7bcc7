package flowtable

// DecideByScan returns the decision of the table with sets for a flow from a local port or a gateway, without building that table.
// It scans the sets for the few entries that decide, so its memory does not depend on their size.
func DecideByScan(hostID uint64, flow *Flow, sets ...*EntrySet) Decision {
	subsets := make([]*EntrySet, len(sets))
	for index, set := range sets {
		subsets[index] = set.selectPathEntries(flow)
	}
	decision := BuildTable(hostID, 0, subsets...).TraceFlow(flow)
	if decision.NextHop != NextHopEndpoint {
		return decision
	}
	var selectors policyQueries
	defer selectors.release()
	forward, reverse := selectors.build(flow, &decision)
	queries := [2][]ruleQuery{Egress: {forward[Egress], reverse[Egress]}, Ingress: {forward[Ingress], reverse[Ingress]}}
	for index, set := range sets {
		set.copyDecidingRules(queries, subsets[index])
	}
	return BuildTable(hostID, 0, subsets...).Decide(flow)
}

// selectPathEntries returns the subset that resolves the two endpoints of flow.
func (s *EntrySet) selectPathEntries(flow *Flow) *EntrySet {
	subset := NewEntrySet(s.networkID)
	if entry, found := s.Get(Key{KindNetwork, s.networkID}); found {
		subset.put(entry)
	}
	for _, entry := range s.iterateKind(KindPeer) {
		subset.put(entry)
	}
	for _, entry := range s.iterateKind(KindVirtualIP) {
		subset.put(entry)
	}
	for _, entry := range s.iterateKind(KindGateway) {
		subset.put(entry)
	}
	portIDs := map[uint64]bool{flow.SourcePortID: true, flow.DestinationPortID: true}
	for _, entry := range s.iterateKind(KindRoute) {
		if route := entry.decodeRoute(); route.Destination.Contains(flow.DestinationIP) || route.Destination.Contains(flow.SourceIP) {
			subset.put(entry)
			portIDs[route.PortID] = true
		}
	}
	for _, kind := range endpointKinds {
		for id, entry := range s.iterateKind(kind) {
			if endpoint := entry.decodeEndpoint(s.networkID); portIDs[id] || endpoint.HasAddress(flow.DestinationIP) {
				subset.put(entry)
			}
		}
	}
	return subset
}

// copyDecidingRules adds to subset the rule that decides each query. queries is indexed by Direction.
func (s *EntrySet) copyDecidingRules(queries [2][]ruleQuery, subset *EntrySet) {
	decidingRules := map[*ruleQuery]indexedRule{}
	for _, entry := range s.iterateKind(KindRule) {
		direction, rule, canMatch := indexRule(s.networkID, entry)
		for index := range queries[direction] {
			query := &queries[direction][index]
			if !canMatch || query.target.networkID != s.networkID || !rule.containsFields(query) || !rule.selects(query) {
				continue
			}
			if deciding, exists := decidingRules[query]; !exists || comparePrecedence(rule, deciding) < 0 {
				decidingRules[query] = rule
			}
		}
	}
	for _, rule := range decidingRules {
		subset.put(rule.entry)
	}
}

func (r *indexedRule) containsFields(query *ruleQuery) bool {
	for field, value := range query.fields {
		if value < r.bounds[field].lower || value > r.bounds[field].upper {
			return false
		}
	}
	return true
}
