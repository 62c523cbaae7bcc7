package span

// UnknownTableNetworkID is a pseudo-network that every version names. A restore makes every host leave its span, which stands for
// the unknown segments that the host received in discarded versions.
const UnknownTableNetworkID = 0

// A NetworkVersion names the state of one network at one version.
type NetworkVersion struct{ NetworkID, Version uint64 }

// A Scope states which spans must apply which versions for a change to be enforced. Its size does not depend on the hosts.
//
// A span has applied a version v if the host of each interval with JoinedAt <= v has applied min(v, LeftAt).
type Scope struct {
	// Version is required of the spans of NetworkIDs and of UnknownTableNetworkID.
	Version    uint64
	NetworkIDs []uint64
	// EarlierVersions are required of their networks' spans.
	EarlierVersions []NetworkVersion
	// DepartureVersion, if not 0, is required of the intervals of all spans that began before it.
	DepartureVersion uint64
	// IsUnknown means that the history no longer has the networks. Version is then required of every host that existed at it.
	IsUnknown bool
}

// CountDependencies returns the number of spans that the scope names.
func (s *Scope) CountDependencies() int { return len(s.NetworkIDs) + len(s.EarlierVersions) }
