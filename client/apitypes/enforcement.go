package apitypes

// Enforcement is the state of one version, or of all changes of a tenant, on the switches that they affect.
type Enforcement struct {
	Enforced bool          `json:"enforced"`
	Pending  []PendingHost `json:"pending"`
	Cursor   string        `json:"cursor,omitzero" doc:"For a tenant with pending changes: continues the wait for the same changes."`
	Local    bool          `json:"local,omitzero" doc:"The replica has no quorum, so its list may lack pending switches and have others."`
}

// ReasonNoQuorum is the Reason of the only PendingHost of a local answer that names no switch.
const ReasonNoQuorum = "no_quorum"

// A PendingHost is a switch that is not known to have applied a version that affects it.
type PendingHost struct {
	Host           string  `json:"host" doc:"Empty for tenant tokens."`
	AppliedVersion *uint64 `json:"applied_version" doc:"Null if unknown, and for tenant tokens."`
	Reason         string  `json:"reason"`
}
