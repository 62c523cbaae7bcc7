package diagnostics

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// MaxQueryDuration bounds a request to a switch that stays connected.
	MaxQueryDuration = 30 * time.Second
	// maxTableQueryDuration replaces it for a table. Without a bound, one switch could prevent the release of a restore.
	maxTableQueryDuration = 4 * time.Minute
	streamPollInterval    = 250 * time.Millisecond
)

// ErrHostUnreachable means that a host's switch did not answer a diagnostic request.
var ErrHostUnreachable = errors.New("host is unreachable")

// QuerySwitch sends a diagnostic request on every stream of the machine, also on later ones, because all but one may be
// half-open. It waits for replica.CallTimeout, and beyond that while a queried stream stays connected, as it does during a long upload.
func (c *Client) QuerySwitch(ctx context.Context, hostID uint64, request *protocol.DiagnosticRequest) (*protocol.DiagnosticResponse, error) {
	maxDuration := MaxQueryDuration
	if request.Kind == protocol.DiagnosticKind_DIAGNOSTIC_KIND_TABLE {
		maxDuration = maxTableQueryDuration
	}
	ctx, cancel := context.WithTimeout(ctx, maxDuration)
	defer cancel()
	results, isPending, pendingCount := make(chan queryResult), map[string]bool{}, 0
	err, startTime, ticks := reconciler.ErrNotConnected, time.Now(), time.Tick(streamPollInterval)
	for {
		isAwaited := time.Since(startTime) < replica.CallTimeout
		for _, replicaName := range c.listQueriedReplicas(hostID, request) {
			if _, isQueried := isPending[replicaName]; !isQueried {
				isPending[replicaName], pendingCount = true, pendingCount+1
				go func() {
					select {
					case results <- c.queryThroughReplica(ctx, replicaName, hostID, request):
					case <-ctx.Done():
					}
				}()
			}
			isAwaited = isAwaited || isPending[replicaName]
		}
		if pendingCount == 0 {
			return nil, fmt.Errorf("%w: %w", ErrHostUnreachable, err)
		}
		if !isAwaited || ctx.Err() != nil {
			return nil, fmt.Errorf("%w: %w", ErrHostUnreachable, cmp.Or(ctx.Err(), context.DeadlineExceeded))
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result.response, nil
			}
			err, isPending[result.replicaName], pendingCount = result.err, false, pendingCount-1
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// listQueriedReplicas returns tracker names. The trackers do not know which replica holds an unregistered machine's stream.
func (c *Client) listQueriedReplicas(hostID uint64, request *protocol.DiagnosticRequest) (replicaNames []string) {
	if request.TunnelAddress != "" {
		return slices.Collect(maps.Keys(c.tracker.CountStreams()))
	}
	for name, stream := range c.tracker.ListStreams(hostID) {
		if stream.IsConnected() {
			replicaNames = append(replicaNames, name)
		}
	}
	return replicaNames
}

type queryResult struct {
	replicaName string
	response    *protocol.DiagnosticResponse
	err         error
}

func (c *Client) queryThroughReplica(ctx context.Context, replicaName string, hostID uint64, request *protocol.DiagnosticRequest) (
	result queryResult,
) {
	result.replicaName = replicaName
	result.response, result.err = c.replica.QueryThroughReplica(ctx, replicaName, hostID, request)
	if result.err == nil && result.response.Error != "" {
		result.err = fmt.Errorf("the switch answered %q", result.response.Error)
	}
	return result
}
