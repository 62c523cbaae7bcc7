package apitypes

import (
	"errors"
	"fmt"
)

// Values of Problem.Outcome.
const (
	// OutcomeRefused means that the request had no effect and will have none.
	OutcomeRefused = "refused"
	// OutcomeUnknown means that the change may be committed. A retry with the same idempotency key is safe.
	OutcomeUnknown = "unknown"
)

// A Problem is an RFC 9457 problem document. Client methods return a *Problem when a replica answers with an error.
type Problem struct {
	Type           string `json:"type" doc:"URI of the problem type; its last component is the code."`
	Title          string `json:"title"`
	Status         int    `json:"status"`
	Detail         string `json:"detail"`
	Code           string `json:"code" doc:"Stable name of the problem type."`
	Outcome        string `json:"outcome,omitzero" enum:"refused,unknown" doc:"With status 503: whether the change may be committed."`
	ConflictsWith  string `json:"conflicts_with,omitzero" doc:"Name of the other rule in a rule conflict."`
	Field          string `json:"field,omitzero" doc:"The field or parameter at fault, within the operation if there is one."`
	OperationIndex *int   `json:"operation_index,omitzero" doc:"Zero-based index of the rejected operation."`

	CommittedVersion uint64 `json:"committed_version,omitzero" doc:"The committed version, if only its wait failed."`
	KeySequence      uint64 `json:"key_sequence,omitzero" doc:"The current Fabric-Key-Sequence, if that of the request is outdated."`
}

func (p *Problem) Error() string {
	return fmt.Sprintf("%s (HTTP %d)", p.Detail, p.Status)
}

// HasStatus reports whether err is a Problem with the given HTTP status.
func HasStatus(err error, status int) bool {
	problem, ok := errors.AsType[*Problem](err)
	return ok && problem.Status == status
}
