package updatelog

import "norvale.example/fabric/internal/wire/flowtable"

// A Change is the compiled form of one version. Its size does not depend on the spans that it affects.
type Change struct {
	Version uint64
	// IsPaced marks a tenant's expensive change, whose deltas yield to all others.
	IsPaced  bool
	Networks []NetworkChange
}

// A NetworkChange is the effect of one version on one network. It affects the hosts that join or leave the span,
// and if Affected is set, all other hosts of the span.
type NetworkChange struct {
	NetworkID uint64
	// Affected is false if only the span changed.
	Affected bool
	// SpanSize is the number of hosts in the span after the change.
	SpanSize                   int
	JoinedHostIDs, LeftHostIDs []uint64
	// Previous and Current are never nil. The segment of a network that does not exist is empty.
	Previous, Current *flowtable.EntrySet
	// Update turns Previous into Current. It is empty if no entry changed.
	Update flowtable.Update
}

// CountStayingHosts returns the number of affected hosts that neither join nor leave the span.
func (c *NetworkChange) CountStayingHosts() int {
	if !c.Affected {
		return 0
	}
	return c.SpanSize - len(c.JoinedHostIDs)
}

// CountAffectedHosts returns the number of hosts that must acknowledge the change.
func (c *NetworkChange) CountAffectedHosts() int {
	return c.CountStayingHosts() + len(c.JoinedHostIDs) + len(c.LeftHostIDs)
}

// GetFanOutSize returns the bytes of entries that the change sends, summed over all hosts. It encodes nothing.
func (c *NetworkChange) GetFanOutSize() int {
	size := c.CountStayingHosts() * len(c.Update.Encoded)
	if len(c.JoinedHostIDs) > 0 {
		size += len(c.JoinedHostIDs) * c.Current.Size()
	}
	return size
}
