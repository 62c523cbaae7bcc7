package api

import (
	"context"
	"errors"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/wallclock"
)

const idempotencyKeyHeader = "Idempotency-Key"

func (s *server) commitTransaction(r *request, transaction *client.Transaction) (result client.TransactionResult, err error) {
	wait, err := r.getWait()
	if err != nil {
		return result, err
	}
	dryRun, err := r.getBoolean(dryRunParameter)
	if err != nil {
		return result, err
	}
	command := intent.Command{
		Actor:          r.actor,
		Time:           wallclock.Now(),
		IdempotencyKey: r.Header.Get(idempotencyKeyHeader),
		Operations:     transaction.Operations,
	}
	if err := s.checkCommand(r, &command); err != nil && (dryRun || !attachRefusal(&command, err)) {
		return result, err
	}
	if command.IdempotencyKey != "" && !dryRun {
		// The client repeats such a request at once, so it must not use up the rate limit.
		s.Replica.ReadLocal(func(state *intent.State) { err = r.checkKeySequence(state.GetNextKeySequence()) })
		if err != nil {
			return result, err
		}
	}
	if problem := s.checkTransactionRate(r, command.Operations); problem != nil {
		return result, problem
	}
	if result.Version, err = s.addFingerprint(r, &command); err != nil || dryRun && result.Version != 0 {
		result.Replayed = err == nil
		return result, err
	}
	s.Quarantine.PrepareTransaction(r.Context(), command.Operations)
	if dryRun {
		return s.dryRunCommand(r, command)
	}
	if problem := s.checkPeeringRate(r, command.Operations); problem != nil {
		return result, problem
	}
	committed, err := s.commitCommand(r, command)
	result.Version, result.Replayed = committed.Version, committed.IsReplay
	if rejection, isRejection := errors.AsType[*intent.Error](err); isRejection && r.isFromTenant() && command.IdempotencyKey != "" {
		// The state stores the rejection with its key.
		const rejectionBytesPerTransaction = 256
		s.writeLimiter.Charge(r.actor.TenantID, r.transactionRateLimit, len(rejection.Message)/rejectionBytesPerTransaction)
	}
	if err == nil && command.Operations[0].Type == client.OperationFeatureLevelSet {
		s.Quarantine.VerifyHosts(r.Context())
	}
	if err != nil || !r.query.Has(waitParameter.name) {
		return result, err
	}
	result.Enforcement, err = s.waitForCommittedVersion(r, result.Version, wait)
	return result, err
}

// addFingerprint sets the Fingerprint of command, and returns the version that the request has committed, or 0.
func (s *server) addFingerprint(r *request, command *intent.Command) (firstVersion uint64, err error) {
	values := r.Header.Values(client.FingerprintHeader)
	if len(values) == 0 {
		return 0, nil
	}
	if len(values) > 1 || values[0] == "" || len(values[0]) > maxIdempotencyKeyLength || command.IdempotencyKey == "" {
		return 0, newFieldProblem(client.FingerprintHeader, "is invalid, expected one value of 1 to %d bytes, and an %s",
			maxIdempotencyKeyLength, idempotencyKeyHeader)
	}
	ctx, cancel := context.WithTimeout(r.Context(), quorumTimeout)
	defer cancel()
	command.Fingerprint = values[0]
	err = s.Replica.Read(ctx, func(state *intent.State) error {
		if err := state.CheckToken(r.actor, command.Time); err != nil {
			return err
		}
		firstVersion = state.FindVersionByFingerprint(command)
		return nil
	})
	return firstVersion, err
}

// checkOptionalHeader rejects an empty or repeated header. An unset variable must not silently turn off its protection.
func (r *request) checkOptionalHeader(name string) error {
	if values := r.Header.Values(name); len(values) > 1 || len(values) == 1 && values[0] == "" {
		return newFieldProblem(name, "is empty or repeated, expected one value or no header")
	}
	return nil
}

// checkCommand performs the checks that depend on more than the replicated state.
func (s *server) checkCommand(r *request, command *intent.Command) error {
	if length := len(command.IdempotencyKey); length > maxIdempotencyKeyLength {
		return newFieldProblem(idempotencyKeyHeader, "has %d bytes, expected at most %d", length, maxIdempotencyKeyLength)
	}
	if err := r.checkOptionalHeader(idempotencyKeyHeader); err != nil {
		return err
	}
	if count := len(command.Operations); count == 0 || count > intent.MaxOperationCount {
		return newFieldProblem("operations", "has %d elements, expected 1 to %d", count, intent.MaxOperationCount)
	}
	if count := len(command.Operations); r.actor.IsHost() && count > maxHostOperationCount {
		return newFieldProblem("operations", "has %d elements, expected at most %d from a host", count, maxHostOperationCount)
	}
	if r.isFromTenant() || r.actor.IsHost() {
		return nil
	}

	for index := range command.Operations {
		if operation := &command.Operations[index]; operation.Type == client.OperationFeatureLevelSet {
			if err := s.Replica.CheckFeatureLevel(r.Context(), operation.FeatureLevel); err != nil {
				return err
			}
		}
	}
	return s.checkRestoreRelease(r, command)
}

// attachRefusal reports whether err refuses a raise or a release for a reason that can end, and the commit of command will now
// store it with its key. A duplicate of the request could otherwise commit later.
func attachRefusal(command *intent.Command, err error) bool {
	problem := convertError(err)
	return command.IdempotencyKey != "" && (problem.Field == disconnectPortsField || problem.Field == "feature_level") &&
		command.SetRefusal(newLoggedRefusal(problem)) == nil
}

func getTransactionCost(operations []client.Operation) int {
	return 1 + len(operations)/operationsPerCostUnit
}

func (s *server) dryRunCommand(r *request, command intent.Command) (client.TransactionResult, error) {
	_, release, err := s.admitTransaction(r, command.Operations)
	if err != nil {
		return client.TransactionResult{}, err
	}
	defer release()
	ctx, cancel := context.WithTimeout(r.Context(), quorumTimeout)
	defer cancel()
	hosts, version, err := s.Replica.DryRunAtVersion(ctx, command)
	result := client.TransactionResult{Version: version, DryRun: true}
	if r.mayReadHosts() {
		result.AffectedHosts, result.AffectedHostCount = hosts, len(hosts)
	}
	return result, err
}
