package intent

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/idempotency"
	"norvale.example/fabric/internal/controller/intent/record"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

const maxCommandFormatVersion = MaxFeatureLevel

// A Command is one entry of the replicated log: a transaction, a Prune, an Observation, a Reservation, a new session or a Batch.
type Command struct {
	Actor          Actor // Only TokenID and Role are encoded; Apply reads the rest from the token.
	Time           time.Time
	IdempotencyKey string
	Operations     []apitypes.Operation
	Prune          *Prune       // If set, the other fields are ignored and the command takes no version.
	Observation    *Observation // Like Prune, except in a result of NewInstallationCommand.
	Reservation    *Reservation // Like Prune.
	// AuthorityStep is the argument of an operation of type authority_step, which no request can carry.
	AuthorityStep *AuthorityStep
	// SessionNonce, if not empty, creates a session for Actor. It is random, so that no other history has the same session id.
	SessionNonce string
	Batch        *Batch
	// NextKeySequence, if not 0, is State.GetNextKeySequence on the proposer. It is encoded with an IdempotencyKey.
	NextKeySequence uint64
	// Fingerprint, if not empty, identifies the request in place of its operations. It is encoded like NextKeySequence.
	Fingerprint string
	ClockSteps  ClockSteps // Encoded with a Time.

	refusal     *loggedRefusal // Set by SetRefusal.
	encodedBody []byte         // Set by DecodeCommand.
	bodyHash    uint64         // Set by DecodeCommand if there is an IdempotencyKey.
	preparation *preparation   // Set by Prepare.

	loggedFormatVersion uint64 // Set by DecodeCommand.
}

// commandBody is the part of a command that is equal in all retries of a request, apart from Refusal.
type commandBody struct {
	Operations   []apitypes.Operation `json:"operations,omitzero"`
	Prune        *Prune               `json:"prune,omitzero"`
	Observation  *Observation         `json:"observation,omitzero"`
	Reservation  *Reservation         `json:"reservation,omitzero"`
	SessionNonce string               `json:"session_nonce,omitzero"`
	Batch        *Batch               `json:"batch,omitzero"`
	Refusal      *loggedRefusal       `json:"refusal,omitzero"`

	AuthorityStep *AuthorityStep `json:"authority_step,omitzero"`
}

// A loggedRefusal is a rejection that the proposer decided.
type loggedRefusal struct {
	// BodyHash is that of the body without the refusal.
	BodyHash  uint64 `json:"body_hash"`
	Rejection []byte `json:"rejection"`
}

// SetRefusal makes Apply store rejection with the IdempotencyKey of c, unless that has a result. It replaces the operations,
// which the previous release may be unable to decode, by one that only names the tenant whose keys the rejection joins.
func (c *Command) SetRefusal(rejection *Error) error {
	body, err := c.encodeBody()
	c.refusal = &loggedRefusal{hashBytes(body), idempotency.EncodeOptionalRejection(rejection)}
	tenant, _ := findKeyTenant(c.Operations)
	c.Operations, c.encodedBody = []apitypes.Operation{{Type: apitypes.OperationTenantCheck, Tenant: tenant}}, nil
	return err
}

func (c *Command) encodeBody() ([]byte, error) {
	if c.encodedBody != nil {
		return c.encodedBody, nil
	}
	// A retry must have the same hash, whatever the iteration order of its maps.
	body := &commandBody{c.Operations, c.Prune, c.Observation, c.Reservation, c.SessionNonce, c.Batch, c.refusal, c.AuthorityStep}
	return json.Marshal(body, json.Deterministic(true))
}

// Encode returns the command in the log format of the committed featureLevel: a binary header and a JSON body, which may be compressed.
// It returns an *Error for a transaction that is refused before the proposal (proposal_checks.go). Below MinFeatureLevel, only the
// result of NewRaiseCommand may be proposed.
func (c *Command) Encode(featureLevel int) ([]byte, error) {
	featureLevel = max(featureLevel, MinFeatureLevel)
	c, err := c.buildProposal(featureLevel)
	if err != nil {
		return nil, err
	}
	return c.encodeFormat(c.getFormatVersion(featureLevel))
}

// encodeFormat requires a formatVersion of at least MinFeatureLevel.
func (c *Command) encodeFormat(formatVersion uint64) ([]byte, error) {
	body, err := c.encodeBody()
	if err != nil {
		return nil, fmt.Errorf("encode command: %w", err)
	}
	body = compressBody(body)
	const headerCapacity = 48
	data := make([]byte, 0, headerCapacity+len(c.IdempotencyKey)+len(body))
	data = binary.AppendUvarint(data, formatVersion)
	data = binary.AppendUvarint(data, c.Actor.TokenID)
	data = record.AppendString(data, c.Actor.Role)
	data = binary.AppendUvarint(data, uint64(c.Time.UnixMilli()))
	data = record.AppendString(data, c.IdempotencyKey)
	if c.IdempotencyKey != "" {
		data = binary.AppendUvarint(data, c.NextKeySequence)
		data = record.AppendString(data, c.Fingerprint)
	}
	if steps := c.ClockSteps; !c.Time.IsZero() {
		for _, seconds := range [...]uint64{steps.SessionSeconds, steps.KeySeconds, steps.MinKeySeconds, steps.BackwardSeconds} {
			data = binary.AppendUvarint(data, seconds)
		}
	}
	return append(data, body...), nil
}

func decodeHeader(data []byte) (command *Command, body []byte, err error) {
	reader := record.FieldReader{Data: data}
	formatVersion := reader.ReadNumber()
	if formatVersion < 1 || formatVersion > maxCommandFormatVersion {
		return nil, nil, fmt.Errorf("format version %d, expected 1 to %d", formatVersion, maxCommandFormatVersion)
	}
	command = &Command{
		Actor:          Actor{TokenID: reader.ReadNumber(), Role: reader.ReadString()},
		Time:           time.UnixMilli(int64(reader.ReadNumber())),
		IdempotencyKey: reader.ReadString(),

		loggedFormatVersion: formatVersion,
	}
	if formatVersion >= Level3 && command.IdempotencyKey != "" {
		command.NextKeySequence, command.Fingerprint = reader.ReadNumber(), reader.ReadString()
	}
	if formatVersion >= Level3 && !command.Time.IsZero() {
		command.ClockSteps = ClockSteps{SessionSeconds: reader.ReadNumber(), KeySeconds: reader.ReadNumber(), MinKeySeconds: reader.ReadNumber(), BackwardSeconds: reader.ReadNumber()}
	}
	if reader.Failed {
		return nil, nil, errors.New("truncated header")
	}
	return command, reader.Data, nil
}

// DecodeCommand is the inverse of Encode. The command refers to data, and must not be modified. An
// unknown field is an error, because a replica that ignored it would diverge from the others.
func DecodeCommand(data []byte) (*Command, error) {
	command, loggedBody, err := decodeHeader(data)
	if err == nil {
		command.encodedBody, err = decompressBody(loggedBody)
	}
	if err != nil {
		return nil, fmt.Errorf("decode command: %w", err)
	}
	body := commandBody{Operations: allocateOperations(command.encodedBody)}
	if err := json.Unmarshal(command.encodedBody, &body, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("decode command: %w", err)
	}
	command.Operations, command.Prune, command.Observation, command.AuthorityStep = body.Operations, body.Prune, body.Observation, body.AuthorityStep
	command.Reservation, command.SessionNonce, command.Batch, command.refusal = body.Reservation, body.SessionNonce, body.Batch, body.Refusal
	if command.IdempotencyKey != "" {
		command.bodyHash = hashBytes(command.encodedBody)
	}
	return command, nil
}

// allocateOperations returns an empty slice with the capacity for the operations of an encoded transaction, or nil for any
// other body. Growing the slice would be over half of what decoding allocates.
func allocateOperations(body []byte) []apitypes.Operation {
	if !bytes.HasPrefix(body, []byte(`{"operations":`)) {
		return nil
	}
	return make([]apitypes.Operation, 0, min(bytes.Count(body, []byte(`{"type":`)), MaxOperationCount))
}

// A Result is the outcome of an accepted command.
type Result struct {
	Version uint64
	Change  *Change // nil for a Prune and for a repeated idempotency key.
}

// Apply executes a command other than those of sessions, which need ApplyEntry. A repeated idempotency key returns the first
// result. That includes a first rejection, so that a delayed duplicate cannot commit a change that the client saw rejected.
func (s *State) Apply(command *Command) (Result, error) {
	if command.Prune != nil {
		s.pruneIntervals(command.Prune)
		return Result{Version: s.Version()}, nil
	}
	if command.Observation != nil && len(command.Operations) > 0 && s.HasLevel(Level4) {
		return s.applyInstallationCommand(command)
	}
	if command.Observation != nil {
		s.metadata.Machines.applyObservation(s, command.Observation)
		return Result{Version: s.Version()}, nil
	}
	if command.Reservation != nil {
		s.reserveIDs(command.Reservation)
		return Result{Version: s.Version()}, nil
	}
	result, err := s.applyOnce(command)
	if err != nil {
		return Result{}, err
	}
	return result, nil
}

func (s *State) applyTransaction(command *Command) (Result, *Error) {
	if command.refusal != nil {
		rejection, err := idempotency.DecodeOptionalRejection(command.refusal.Rejection)
		if err != nil || rejection == nil {
			rejection = syntax.NewError(CodeInvalid, "", "the logged refusal is malformed")
		}
		return Result{}, rejection
	}
	transaction, err := s.writeRecords(command)
	if err != nil {
		return Result{}, err
	}
	change := transaction.publishVersion()
	return Result{Version: change.Version, Change: change}, nil
}

// writeRecords returns a transaction that awaits publishVersion, or changes nothing.
func (s *State) writeRecords(command *Command) (*transaction, *Error) {
	if prepared := s.takePreparation(command); prepared != nil {
		s.countedCost += prepared.transaction.executionCost
		if prepared.rejection != nil {
			return nil, prepared.rejection
		}
		prepared.transaction.moveToState(s)
		return prepared.transaction, nil
	}
	transaction := s.beginTransaction(command)
	err := transaction.execute()
	s.countedCost += transaction.executionCost
	if err != nil {
		transaction.rollBack()
		return nil, err
	}
	transaction.finishWrites()
	return transaction, nil
}

// DryRun validates a transaction like Apply, changes nothing, and returns the sorted names of the hosts in
// the old or new span of the networks that it names. A fork must be discarded afterwards.
func (s *State) DryRun(command *Command) ([]string, error) {
	if err := checkProposal(command.Actor, command.Operations, s.FeatureLevel()); err != nil {
		return nil, err
	}
	transaction := s.beginTransaction(command)
	if s.fork == nil {
		defer transaction.rollBack()
	}
	if err := transaction.execute(); err != nil {
		return nil, err
	}
	return transaction.listAffectedHosts(), nil
}
