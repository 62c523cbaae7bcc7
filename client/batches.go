package client

// MaxBatchLength is the largest number of transactions in one batch.
const MaxBatchLength = 1000

// A Session orders the batches of one sender.
type Session struct {
	ID string `json:"id" doc:"Opaque, and never reused."`
}

// A Batch is the body of POST /v1/batches. Its transactions are independent, and are applied in order.
type Batch struct {
	Session      string        `json:"session"`
	Sequence     uint64        `json:"sequence" doc:"At least 1, and above that of the session's previous batch. A retry repeats it."`
	Transactions []Transaction `json:"transactions"`
}

// BatchResults holds one result for each transaction of a batch, in the same order.
type BatchResults struct {
	Results []BatchResult `json:"results"`
}

// A BatchResult has either a Version or an Error.
type BatchResult struct {
	Version     uint64       `json:"version,omitzero"`
	Error       *Problem     `json:"error,omitzero"`
	Enforcement *Enforcement `json:"enforcement,omitzero" doc:"Present with a version if the request had the wait parameter."`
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
