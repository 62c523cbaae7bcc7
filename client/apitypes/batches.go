package apitypes

import "slices"

// Values of Problem.Code with which a whole batch is rejected.
const (
	CodeUnknownSession = "unknown_session"
	CodeStaleSequence  = "stale_sequence"
	// CodeMissingPredecessor means that Batch.Predecessor is not the session's latest batch, or has a result with status 429.
	CodeMissingPredecessor = "missing_predecessor"
)

// RoleHeader, in a response to a batch or to /readyz, is RoleHeaderLeader or RoleHeaderFollower. The leader commits a round trip sooner.
const (
	RoleHeader         = "Fabric-Role"
	RoleHeaderLeader   = "leader"
	RoleHeaderFollower = "follower"
)

// MaxBatchLength is the largest number of transactions in one batch.
const MaxBatchLength = 1000

// A Session orders the batches of one sender.
type Session struct {
	ID     string `json:"id" doc:"Opaque, and never reused."`
	Window int    `json:"window,omitzero" doc:"The number of batches that the session may have in flight. 1 if absent."`
}

// A Batch is the body of POST /v1/batches. Its transactions are independent, and are applied in order.
type Batch struct {
	Session      string        `json:"session"`
	Sequence     uint64        `json:"sequence" doc:"At least 1, and above that of the session's previous batch. A retry repeats it."`
	Predecessor  uint64        `json:"predecessor,omitzero" doc:"The sequence of the previous batch, if that is in flight. Needs feature level 4."`
	Transactions []Transaction `json:"transactions"`
}

// BatchResults holds one result for each transaction of a batch, in the same order.
type BatchResults struct {
	Results []BatchResult `json:"results"`
	Window  int           `json:"window,omitzero" doc:"The number of batches that the session may have in flight. 1 if absent."`
}

// A BatchResult has either a Version or an Error.
type BatchResult struct {
	Version     uint64       `json:"version,omitzero"`
	Error       *Problem     `json:"error,omitzero"`
	Enforcement *Enforcement `json:"enforcement,omitzero" doc:"Present with a version if the request had the wait parameter, unless the wait failed."`
	WaitError   *Problem     `json:"wait_error,omitzero" doc:"Why the wait for a committed version ended early."`
	Congested   bool         `json:"congested,omitzero" doc:"The switches of the transaction's network lag. Its further changes may get 429 beyond 100 a second."`
}

// A VersionList is the body of POST /v1/enforcement.
type VersionList struct {
	Versions []uint64 `json:"versions"`
}

// A VersionEnforcement is one line of the response to POST /v1/enforcement. It has either an Enforcement or an Error.
type VersionEnforcement struct {
	Version     uint64       `json:"version"`
	Error       *Problem     `json:"error,omitzero"`
	Enforcement *Enforcement `json:"enforcement,omitzero"`
}

// ListTenants returns the distinct values of Operation.Tenant, sorted. They include "" if an operation has no tenant.
func ListTenants(operations []Operation) []string {
	tenants := make([]string, len(operations))
	for index := range operations {
		tenants[index] = operations[index].Tenant
	}
	slices.Sort(tenants)
	return slices.Compact(tenants)
}
