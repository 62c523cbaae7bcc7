package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/admission"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/historystore"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/controller/replica/diagnostics"
	"norvale.example/fabric/internal/controller/replica/usage"
)

// A problemCode is the value of client.Problem.Code. The codes of the state machine are problem codes.
type problemCode = intent.ErrorCode

const (
	codeMethodNotAllowed   problemCode = "method_not_allowed"
	codeTooLarge           problemCode = "too_large"
	codeRateLimited                    = intent.CodeRateLimited
	codeOverloaded                     = intent.CodeOverloaded
	codeInternal           problemCode = "internal"
	codeNoQuorum           problemCode = "no_quorum"
	codeHostUnreachable    problemCode = "host_unreachable"
	codeUsageUnavailable   problemCode = "usage_unavailable"
	codeHistoryUnavailable problemCode = "history_unavailable"
)

var statusByCode = map[problemCode]int{
	intent.CodeInvalid:              http.StatusBadRequest,
	intent.CodeUnauthenticated:      http.StatusUnauthorized,
	intent.CodeForbidden:            http.StatusForbidden,
	intent.CodeQuotaExceeded:        http.StatusForbidden,
	intent.CodeNotFound:             http.StatusNotFound,
	codeMethodNotAllowed:            http.StatusMethodNotAllowed,
	intent.CodeAlreadyExists:        http.StatusConflict,
	intent.CodeRuleConflict:         http.StatusConflict,
	intent.CodeStateConflict:        http.StatusConflict,
	intent.CodeUnknownSession:       http.StatusConflict,
	intent.CodeStaleSequence:        http.StatusConflict,
	intent.CodeMissingPredecessor:   http.StatusConflict,
	intent.CodeGone:                 http.StatusGone,
	intent.CodePreconditionFailed:   http.StatusPreconditionFailed,
	codeTooLarge:                    http.StatusRequestEntityTooLarge,
	intent.CodeIdempotencyKeyReused: http.StatusUnprocessableEntity,
	codeRateLimited:                 http.StatusTooManyRequests,
	codeOverloaded:                  http.StatusTooManyRequests,
	codeInternal:                    http.StatusInternalServerError,
	codeNoQuorum:                    http.StatusServiceUnavailable,
	codeHistoryUnavailable:          http.StatusServiceUnavailable,
	codeUsageUnavailable:            http.StatusServiceUnavailable,
	codeHostUnreachable:             http.StatusServiceUnavailable,
}

var sentinelCodes = []struct {
	err  error
	code problemCode
}{
	{admission.ErrOverloaded, codeOverloaded},
	{consensus.ErrUnknownMember, intent.CodeNotFound},
	{consensus.ErrInvalidMembership, intent.CodeStateConflict},
	{historystore.ErrUnavailable, codeHistoryUnavailable},
	{usage.ErrUnavailable, codeUsageUnavailable},
	{replica.ErrUnknownHost, intent.CodeNotFound},
	{diagnostics.ErrHostUnreachable, codeHostUnreachable},
}

func newProblem(code problemCode, format string, arguments ...any) *client.Problem {
	status := statusByCode[code]
	return &client.Problem{
		Type:   "urn:fabric:problem:" + string(code),
		Title:  http.StatusText(status),
		Status: status,
		Detail: fmt.Sprintf(format, arguments...),
		Code:   string(code),
	}
}

// newFieldProblem reports an invalid field or parameter.
func newFieldProblem(field, format string, arguments ...any) *client.Problem {
	problem := newProblem(intent.CodeInvalid, "%s: %s", field, fmt.Sprintf(format, arguments...))
	problem.Field = field
	return problem
}

// newRefusal reports that a request had no effect because the replica could not reach a quorum.
func newRefusal(cause error) *client.Problem {
	problem := newProblem(codeNoQuorum, "no quorum, and the request had no effect: %v", cause)
	problem.Outcome = client.OutcomeRefused
	return problem
}

func convertError(err error) *client.Problem {
	if problem, ok := errors.AsType[*client.Problem](err); ok {
		return problem
	}
	if rejection, ok := errors.AsType[*intent.Error](err); ok {
		if rejection.Code == intent.CodeLaggingProposer {
			return newRefusal(rejection)
		}
		problem := newProblem(rejection.Code, "%v", rejection)
		problem.Field, problem.ConflictsWith = rejection.Field, rejection.ConflictsWith
		if rejection.OperationIndex >= 0 {
			problem.OperationIndex = &rejection.OperationIndex
		}
		return problem
	}
	for _, sentinel := range sentinelCodes {
		if errors.Is(err, sentinel.err) {
			return newProblem(sentinel.code, "%v", err)
		}
	}
	switch {
	case errors.Is(err, consensus.ErrRefused):
		return newRefusal(err)
	case errors.Is(err, consensus.ErrUnknownOutcome), errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		problem := newProblem(codeNoQuorum, "no quorum; retry with the same Idempotency-Key: %v", err)
		problem.Outcome = client.OutcomeUnknown
		return problem
	default:
		return newProblem(codeInternal, "internal error: see the replica's log")
	}
}

func writeProblem(writer http.ResponseWriter, problem *client.Problem) {
	switch problem.Status {
	case http.StatusUnauthorized:
		writer.Header().Set("WWW-Authenticate", "Bearer")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		writer.Header().Set("Retry-After", "1")
	}
	if problem == errStaleKeySequence {
		writer.Header().Set("Retry-After", "0")
		problem = new(*problem)
		problem.KeySequence, _ = strconv.ParseUint(writer.Header().Get(client.KeySequenceHeader), 10, 64) // Set by setKeySequenceHeader.
	}
	body, _ := encodeJSON(problem) // A Problem has only strings and integers.
	writeBody(writer, problem.Status, contentTypeProblem, body)
}
