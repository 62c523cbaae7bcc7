package intent

import (
	"cmp"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// The level1 files hold all that differs at feature level 1: the results of Apply, the stored formats, and bounds for
// what that level did not record. None of it may change, because logs and snapshots of that level must replay.

// ignoreAtLevel1 drops a rejection of input that level 1 accepts.
func (t *transaction) ignoreAtLevel1(rejection *Error) *Error {
	if !t.HasLevel(Level2) {
		return nil
	}
	return rejection
}

// getAcceptedFields removes the fields that level 1 can decode but does not accept for an operation type.
func getAcceptedFields(operationType string, fields fieldSet, featureLevel int) fieldSet {
	if featureLevel < Level2 && operationType == apitypes.OperationHostDecommission {
		return fields &^ fieldTunnelAddress
	}
	if featureLevel < Level2 {
		return fields &^ fieldLabels
	}
	return fields
}

// judgesFinalState reports whether later operations of a transaction can resolve a conflict of addresses.
func (t *transaction) judgesFinalState() bool { return t.HasLevel(Level2) }

// ignoresRepeatedRequests reports whether a repeated peering request keeps its version and leaves no trace at its target.
func (t *transaction) ignoresRepeatedRequests() bool { return t.HasLevel(Level2) }

// zeroAtLevel1 returns the value of a record's field that snapshot format 1 does not store.
func (t *transaction) zeroAtLevel1(value uint64) uint64 {
	if !t.HasLevel(Level2) {
		return 0
	}
	return value
}

// checkLevel1RemoteNetwork lets an administrator name any network, and nobody a group of another network.
func (t *transaction) checkLevel1RemoteNetwork(previous, rule *Rule) *Error {
	id := rule.RemoteNetworkID
	isVisible := t.isRemoteNetworkRelated(rule) || (!t.actor.IsTenant() && t.GetNetworkByID(id) != nil)
	if !isVisible && (previous == nil || previous.RemoteNetworkID != id) {
		return newRemoteNetworkNotFoundError(id)
	}
	if id != rule.NetworkID && rule.RemoteGroup != "" {
		return syntax.NewError(CodeInvalid, "rule.remote_network",
			"invalid rule.remote_network %d: expected %d, because remote_group names a group of the rule's own network",
			id, rule.NetworkID)
	}
	return nil
}

// getLastLevel1Version returns 0 for a cluster that was created at a higher level.
func (s *State) getLastLevel1Version() uint64 {
	if !s.HasLevel(Level2) {
		return s.Version()
	}
	return s.metadata.LastLevel1Version
}

// getCreatedVersionBound returns the version that created the tenant, or a later one.
func (s *State) getCreatedVersionBound(tenant *Tenant) uint64 {
	return cmp.Or(tenant.CreatedVersion, s.getLastLevel1Version())
}

// getMovedVersionBound returns the last version that moved the rule to another network or a later one, or 0 if it never moved.
func (s *State) getMovedVersionBound(rule *Rule) uint64 {
	if rule.MovedVersion == 0 && rule.ID <= s.metadata.LastLevel1ID {
		return min(rule.Version, s.metadata.LastLevel1Version)
	}
	return rule.MovedVersion
}

// getDepartureVersionBound returns the last version that removed a port's location from the host or a later one, or 0.
func (s *State) getDepartureVersionBound(host *Host) uint64 {
	version, isRecorded := s.lastChanges.departures.Get(host.ID)
	if !isRecorded && host.CreatedVersion <= s.metadata.LastLevel1Version {
		return s.metadata.LastLevel1Version
	}
	return version
}

// estimateLastChanges assumes that a tenant's last change affected all its networks, and that a deleted network
// may have been any tenant's.
func (s *State) estimateLastChanges() {
	s.lastChanges = newLastChanges()
	for network := range s.Networks() {
		s.setNetworkVersion(networkVersion{network.TenantID, network.ID, s.tenantsByID[network.TenantID].Version})
	}
	for intervals := range s.spans.IterateSpansWithClosedIntervals() {
		if networkID := intervals.NetworkID; networkID != span.UnknownTableNetworkID && s.networksByID[networkID] == nil {
			s.setNetworkVersion(networkVersion{networkID: networkID, version: s.Version()})
		}
	}
}

// leaveLevel1 runs before the commit of the raise, which is the only operation of its transaction. It uses only
// what snapshot format 1 stores, so its result does not depend on when a replica was upgraded or restarted.
func (s *State) leaveLevel1() {
	s.metadata.LastLevel1Version, s.metadata.LastLevel1ID = s.Version(), s.metadata.LastID
	s.history.LeaveFormat1()
	s.valueHistory.LeaveFormat1()
	s.estimateLastChanges()
	s.level1Keys.MoveKeys(&s.keyedResults)
}
