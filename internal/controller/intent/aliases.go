package intent

import (
	"norvale.example/fabric/internal/controller/intent/hashchain"
	"norvale.example/fabric/internal/controller/intent/idempotency"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/span"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// The types of the subpackages that appear in the methods of a State.
type (
	Actor   = record.Actor
	Host    = record.Host
	Machine = record.Machine
	Tenant  = record.Tenant
	Network = record.Network
	Port    = record.Port
	Rule    = record.Rule
	Peering = record.Peering
	Token   = record.Token

	AddressPool     = record.AddressPool
	PublicIP        = record.PublicIP
	ReleasedAddress = record.ReleasedAddress

	Error       = syntax.Error
	ErrorCode   = syntax.ErrorCode
	ClockSteps  = idempotency.ClockSteps
	Outcome     = idempotency.Outcome
	HashChain   = hashchain.Chain
	VersionHash = hashchain.Hash
	Requirement = span.Requirement
)

// SystemActor is an administrator without a token.
var SystemActor = record.SystemActor

// Values of ErrorCode.
const (
	CodeInvalid              = syntax.CodeInvalid
	CodeUnauthenticated      = syntax.CodeUnauthenticated
	CodeForbidden            = syntax.CodeForbidden
	CodeQuotaExceeded        = syntax.CodeQuotaExceeded
	CodeNotFound             = syntax.CodeNotFound
	CodeAlreadyExists        = syntax.CodeAlreadyExists
	CodeRuleConflict         = syntax.CodeRuleConflict
	CodeStateConflict        = syntax.CodeStateConflict
	CodeGone                 = syntax.CodeGone
	CodePreconditionFailed   = syntax.CodePreconditionFailed
	CodeIdempotencyKeyReused = syntax.CodeIdempotencyKeyReused
	CodeRateLimited          = syntax.CodeRateLimited
)

// The periods over which a proposer measures ClockSteps.
const (
	SessionRetention = idempotency.SessionRetention
	KeyRetention     = idempotency.KeyRetention
	MinKeyRetention  = idempotency.MinKeyRetention
)
