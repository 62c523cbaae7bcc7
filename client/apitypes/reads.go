package apitypes

// A Page is one part of a list, in ascending order of name.
type Page[Item any] struct {
	Items   []Item `json:"items"`
	Next    string `json:"next,omitzero" doc:"Value of the after parameter for the next page. Absent on the last page."`
	Version uint64 `json:"version" doc:"The version at which the page was read."`
}

// HostStatus is a host and the state of its switch.
type HostStatus struct {
	Host
	Connected           bool    `json:"connected"`
	AppliedVersion      *uint64 `json:"applied_version" doc:"Never decreases. Null if unknown."`
	PendingVersion      uint64  `json:"pending_version,omitzero" doc:"The oldest version that is pending on the switch."`
	PendingMilliseconds int64   `json:"pending_ms,omitzero" doc:"The age of pending_version."`
	Reason              string  `json:"reason,omitzero" doc:"Why pending_version is pending."`
	Detail              string  `json:"detail,omitzero" doc:"The error that the switch reported."`
	Replica             string  `json:"replica,omitzero" doc:"The replica that serves the switch."`
	SoftwareVersion     string  `json:"software_version,omitzero"`

	UnreachablePeers []string `json:"unreachable_peers,omitzero" doc:"Up to 8 tunnel addresses that get traffic from the switch, and answer no probe."`
}
