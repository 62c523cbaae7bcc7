package replica

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/wallclock"
)

const (
	raiseCheckInterval   = 100 * time.Millisecond
	raiseTimeout         = 40 * time.Second
	raiseWarningInterval = 10 * time.Second
	// maxWriteDelay is below the attempt timeout of a client, which would otherwise report an unknown outcome instead of errReplayOnly.
	maxWriteDelay = time.Second
)

var errReplayOnly = fmt.Errorf("%w: the data of an earlier release is raised to feature level %d once every replica runs this release: "+
	"start or remove the others", consensus.ErrRefused, intent.MinFeatureLevel)

func (r *Replica) handleFeatureLevelCall(context.Context, string, []byte) ([]byte, error) {
	return []byte(strconv.Itoa(r.maxFeatureLevel)), nil
}

// encodeCommand returns command in the log format of the committed feature level, or the intent.Error of its refusal. The
// level of a loaded state may be stale, but is never too high, so only a refusal for the level needs a current state.
func (r *Replica) encodeCommand(ctx context.Context, command *intent.Command) ([]byte, error) {
	if r.GetSummary().Version == 0 || command.NeedsHigherLevel(r.getLocalFeatureLevel()) {
		if err := r.node.WaitCurrent(ctx); err != nil {
			return nil, err
		}
	}
	return command.Encode(r.getLocalFeatureLevel())
}

// waitForRaise returns nil once the state is not replay-only.
func (r *Replica) waitForRaise(ctx context.Context) error {
	for {
		summary := r.GetSummary()
		if summary.FeatureLevel >= intent.MinFeatureLevel {
			return nil
		}
		if r.WaitForVersion(ctx, summary.Version+1) != nil {
			return errReplayOnly
		}
	}
}

// waitForRaiseOrRefuse is waitForRaise for a write.
func (r *Replica) waitForRaiseOrRefuse(ctx context.Context) error {
	if r.getLocalFeatureLevel() >= intent.MinFeatureLevel {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxWriteDelay)
	defer cancel()
	return r.waitForRaise(ctx)
}

// raiseReplayOnlyState makes the leader raise the data of an earlier release to intent.MinFeatureLevel, once every replica runs this one.
func (r *Replica) raiseReplayOnlyState(ctx context.Context) {
	lastWarningTime := time.Now()
	for ticks := time.Tick(raiseCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if r.node.WaitCurrent(ctx) != nil {
			continue
		}
		if r.getLocalFeatureLevel() >= intent.MinFeatureLevel {
			return
		}
		err := r.checkReplicasSupportLevel(ctx, intent.MaxFeatureLevel)
		if err == nil && r.isLeader() {
			proposalCtx, cancel := context.WithTimeout(ctx, raiseTimeout)
			_, err = proposeEntry[uint64](proposalCtx, r, new(intent.NewRaiseCommand(wallclock.Now())))
			cancel()
		}
		if err != nil && time.Since(lastWarningTime) > raiseWarningInterval {
			r.config.Logger.Warn(errReplayOnly.Error(), "error", err)
			lastWarningTime = time.Now()
		}
	}
}

func (r *Replica) getLocalFeatureLevel() int { return r.GetSummary().FeatureLevel }

// CheckFeatureLevel returns an intent.Error unless every replica, and every connected switch, supports
// level. A switch that connects later keeps its table. A committed level needs no check, so the retry of a raise
// reaches its stored result.
func (r *Replica) CheckFeatureLevel(ctx context.Context, level int) error {
	if level <= r.getLocalFeatureLevel() {
		return nil
	}
	refusal := r.checkNodesSupportLevel(ctx, level)
	if refusal == nil {
		return nil
	}
	// The local level may be stale.
	if err := r.node.WaitCurrent(ctx); err != nil || level <= r.getLocalFeatureLevel() {
		return err
	}
	return refusal
}

func (r *Replica) checkReplicasSupportLevel(ctx context.Context, level int) error {
	for _, member := range r.node.GetMembers() {
		supported, err := r.fetchFeatureLevel(ctx, member.Name)
		if err != nil {
			return newFeatureLevelError("replica %q did not report its feature level: %v", member.Name, err)
		}
		if supported < level {
			return newFeatureLevelError("feature_level=%d, but replica %q supports at most %d", level, member.Name, supported)
		}
	}
	return nil
}

func (r *Replica) checkNodesSupportLevel(ctx context.Context, level int) error {
	if err := r.checkReplicasSupportLevel(ctx, level); err != nil {
		return err
	}
	for _, host := range r.CaptureHosts().ListByName() {
		if stream, _ := r.tracker.GetStream(host.ID); stream.IsConnected() && int(stream.FeatureLevel) < level {
			return newFeatureLevelError("feature_level=%d, but the switch of host %q supports at most %d",
				level, host.Name, stream.FeatureLevel)
		}
	}
	return nil
}

func (r *Replica) fetchFeatureLevel(ctx context.Context, replicaName string) (int, error) {
	if replicaName == r.transport.Name() {
		return r.maxFeatureLevel, nil
	}
	ctx, cancel := r.transport.WithCallTimeout(ctx, CallTimeout)
	defer cancel()
	response, err := r.transport.Call(ctx, replicaName, transport.KindFeatureLevel, nil)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(response))
}

func newFeatureLevelError(format string, arguments ...any) error {
	return &intent.Error{Code: intent.CodeStateConflict, OperationIndex: -1, Field: "feature_level",
		Message: fmt.Sprintf(format, arguments...)}
}
