package replica

import (
	"context"

	"norvale.example/fabric/internal/controller/intent"
)

// A RequestResult is the result of CommitRequest.
type RequestResult struct {
	Version uint64
	// IsReplay marks an intent.ReplayedVersion.
	IsReplay bool
}

// CommitRequest is Commit for a command that may have a Fingerprint.
func (r *Replica) CommitRequest(ctx context.Context, command intent.Command) (RequestResult, error) {
	result, err := commitEntry[any](ctx, r, &command)
	if err != nil {
		return RequestResult{}, err
	}
	if version, isReplay := result.(intent.ReplayedVersion); isReplay {
		return RequestResult{Version: uint64(version), IsReplay: true}, nil
	}
	return RequestResult{Version: result.(uint64)}, nil
}

// CommitSession commits a command that has a SessionNonce, and returns the id of the new session.
func (r *Replica) CommitSession(ctx context.Context, command intent.Command) (string, error) {
	return commitEntry[string](ctx, r, &command)
}

// CommitBatch commits a command that has a Batch. The caller must not modify the outcomes.
func (r *Replica) CommitBatch(ctx context.Context, command intent.Command) ([]intent.Outcome, error) {
	return commitEntry[[]intent.Outcome](ctx, r, &command)
}

// commitEntry returns the result of intent.State.ApplyEntry once a majority has stored command and this replica has applied it.
func commitEntry[Result any](ctx context.Context, r *Replica, command *intent.Command) (zero Result, err error) {
	if err := r.waitForRaiseOrRefuse(ctx); err != nil {
		return zero, err
	}
	return proposeEntry[Result](ctx, r, command)
}

func proposeEntry[Result any](ctx context.Context, r *Replica, command *intent.Command) (zero Result, err error) {
	if err := r.agreement.CheckAgreement(); err != nil {
		return zero, err
	}
	if !command.Time.IsZero() {
		if command.Time, err = r.agreement.GetCommandTime(ctx, command.Time); err != nil {
			return zero, err
		}
		command.ClockSteps = r.agreement.MeasureClockSteps(command.Time)
	}
	encoded, err := r.encodeCommand(ctx, command)
	if err == nil {
		err = r.preparer.prepareProposal(ctx, command, encoded)
	}
	if err != nil {
		return zero, err
	}
	result, err := r.node.Propose(ctx, encoded)
	if err != nil {
		return zero, err
	}
	if rejection, isRejected := result.(error); isRejected {
		return zero, rejection
	}
	return result.(Result), nil
}
