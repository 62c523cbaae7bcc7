package replica

import (
	"context"
	"fmt"
	"strconv"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/intent"
)

func handleFeatureLevelCall(context.Context, string, []byte) ([]byte, error) {
	return []byte(strconv.Itoa(intent.MaxFeatureLevel)), nil
}

// encodeCommand returns command in the log format of the committed feature level, or an intent.Error if it needs a
// higher level. The local level may be stale, but is never too high, so only a refusal needs a current state.
func (r *Replica) encodeCommand(ctx context.Context, command *intent.Command) ([]byte, error) {
	if encoded, err := command.Encode(r.getLocalFeatureLevel()); err == nil {
		return encoded, nil
	}
	if err := r.node.WaitCurrent(ctx); err != nil {
		return nil, err
	}
	return command.Encode(r.getLocalFeatureLevel())
}

func (r *Replica) getLocalFeatureLevel() (featureLevel int) {
	r.ReadLocal(func(state *intent.State) { featureLevel = state.FeatureLevel() })
	return featureLevel
}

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

func (r *Replica) checkNodesSupportLevel(ctx context.Context, level int) error {
	for _, member := range r.node.GetMembers() {
		supported, err := r.fetchFeatureLevel(ctx, member.Name)
		if err != nil {
			return newFeatureLevelError("replica %q did not report its feature level: %v", member.Name, err)
		}
		if supported < level {
			return newFeatureLevelError("feature_level=%d, but replica %q supports at most %d", level, member.Name, supported)
		}
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for host := range r.state.Hosts() {
		if stream, _ := r.tracker.GetStream(host.ID); stream.IsConnected() && int(stream.FeatureLevel) < level {
			return newFeatureLevelError("feature_level=%d, but the switch of host %q supports at most %d",
				level, host.Name, stream.FeatureLevel)
		}
	}
	return nil
}

func (r *Replica) fetchFeatureLevel(ctx context.Context, replicaName string) (int, error) {
	if replicaName == r.transport.Name() {
		return intent.MaxFeatureLevel, nil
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
