package syntax

import (
	"fmt"
)

// An ErrorCode classifies an Error. The values appear in API replies.
type ErrorCode string

// Values of ErrorCode.
const (
	CodeInvalid              ErrorCode = "invalid"
	CodeUnauthenticated      ErrorCode = "unauthenticated"
	CodeForbidden            ErrorCode = "forbidden"
	CodeQuotaExceeded        ErrorCode = "quota_exceeded"
	CodeNotFound             ErrorCode = "not_found"
	CodeAlreadyExists        ErrorCode = "already_exists"
	CodeRuleConflict         ErrorCode = "rule_conflict"
	CodeStateConflict        ErrorCode = "state_conflict"
	CodeGone                 ErrorCode = "gone"
	CodePreconditionFailed   ErrorCode = "precondition_failed"
	CodeIdempotencyKeyReused ErrorCode = "idempotency_key_reused"
	CodeRateLimited          ErrorCode = "rate_limited"
)

// An Error is a rejected command or read. It discloses nothing that the actor may not read.
type Error struct {
	Code           ErrorCode
	Message        string
	OperationIndex int    // -1 if no single operation is the cause.
	Field          string // Path within the operation, such as "rule.priority". May be empty.
	ConflictsWith  string // Name of the other rule, for CodeRuleConflict.
}

func (e *Error) Error() string { return e.Message }

// NewError returns an Error without an operation index. Callers format unvalidated strings with %.256q,
// because rejections are stored with their idempotency keys.
func NewError(code ErrorCode, field, format string, arguments ...any) *Error {
	for index, argument := range arguments {
		if text, isString := argument.(string); isString {
			arguments[index] = stableString(text)
		}
	}
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...), OperationIndex: -1, Field: field}
}

// NewInvalidError rejects the value of a field. expected describes the valid values.
func NewInvalidError(field string, value any, expected string) *Error {
	return NewError(CodeInvalid, field, "invalid %s %.256q: expected %s", field, fmt.Sprint(value), expected)
}

// NewNotFoundError reports that no resource of kind has the name.
func NewNotFoundError(field, kind, name string) *Error {
	return NewError(CodeNotFound, field, "%s %.256q does not exist", kind, name)
}

// NewAlreadyExistsError reports that a resource of kind has the name.
func NewAlreadyExistsError(field, kind, name string) *Error {
	return NewError(CodeAlreadyExists, field, "%s %q already exists", kind, name)
}
