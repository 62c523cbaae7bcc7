package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// queryTimeout bounds a request to a silent switch or to another replica.
	queryTimeout = 3 * time.Second
	// maxQueryDuration bounds a request to a switch that stays connected.
	maxQueryDuration = 30 * time.Second
	// maxTableQueryDuration replaces it for a table. Without a bound, one switch could prevent the release of a restore.
	maxTableQueryDuration = 4 * time.Minute
	streamPollInterval    = 250 * time.Millisecond
)

// ErrHostUnreachable means that a host's switch did not answer a diagnostic request.
var ErrHostUnreachable = errors.New("host is unreachable")

// keepaliveField encodes DiagnosticResponse.Id with the value 0. As a prefix, it does not change the decoded response.
var keepaliveField = []byte{1 << 3, 0}

// querySwitch sends a diagnostic request on every stream of the machine, also on later ones, because all but one may be
// half-open. It waits for queryTimeout, and beyond that while a queried stream stays connected, as it does during a long upload.
func (r *Replica) querySwitch(ctx context.Context, hostID uint64, request *protocol.DiagnosticRequest) (*protocol.DiagnosticResponse, error) {
	maxDuration := maxQueryDuration
	if request.Kind == protocol.DiagnosticKind_DIAGNOSTIC_KIND_TABLE {
		maxDuration = maxTableQueryDuration
	}
	ctx, cancel := context.WithTimeout(ctx, maxDuration)
	defer cancel()
	results, isPending, pendingCount := make(chan queryResult), map[string]bool{}, 0
	err, startTime, ticks := reconciler.ErrNotConnected, time.Now(), time.Tick(streamPollInterval)
	for {
		isAwaited := time.Since(startTime) < queryTimeout
		for _, replicaName := range r.listQueriedReplicas(hostID, request) {
			if _, isQueried := isPending[replicaName]; !isQueried {
				isPending[replicaName], pendingCount = true, pendingCount+1
				go func() {
					select {
					case results <- r.queryThroughReplica(ctx, replicaName, hostID, request):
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

func (r *Replica) isConnected(hostID uint64) bool {
	stream, _ := r.tracker.GetStream(hostID)
	return stream.IsConnected()
}

// listQueriedReplicas returns tracker names. The trackers do not know which replica holds an unregistered machine's stream.
func (r *Replica) listQueriedReplicas(hostID uint64, request *protocol.DiagnosticRequest) (replicaNames []string) {
	if request.TunnelAddress != "" {
		return slices.Collect(maps.Keys(r.tracker.CountStreams()))
	}
	for name, stream := range r.tracker.ListStreams(hostID) {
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

func (r *Replica) queryThroughReplica(ctx context.Context, replicaName string, hostID uint64, request *protocol.DiagnosticRequest) (
	result queryResult,
) {
	result.replicaName = replicaName
	if replicaName == enforcement.LocalReplica {
		result.response, result.err = r.reconciler.QuerySwitch(ctx, hostID, proto.CloneOf(request))
	} else {
		result.response, result.err = r.forwardQuery(ctx, replicaName, hostID, request)
	}
	if result.err == nil && result.response.Error != "" {
		result.err = fmt.Errorf("the switch answered %q", result.response.Error)
	}
	return result
}

// forwardQuery sends the host id as a varint, followed by the request.
func (r *Replica) forwardQuery(ctx context.Context, replicaName string, hostID uint64, request *protocol.DiagnosticRequest) (
	*protocol.DiagnosticResponse, error,
) {
	encoded, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	encoded, err = r.transport.Call(ctx, replicaName, transport.KindDiagnostics, append(binary.AppendUvarint(nil, hostID), encoded...))
	if err != nil {
		return nil, err
	}
	response := new(protocol.DiagnosticResponse)
	return response, response.UnmarshalVT(encoded)
}

// handleForwardedQuery writes keepaliveField while it waits, so that the call does not time out during a long upload.
func (r *Replica) handleForwardedQuery(ctx context.Context, _ string, encoded []byte, writer io.Writer) (err error) {
	hostID, prefixSize := binary.Uvarint(encoded)
	if prefixSize <= 0 {
		return errors.New("forwarded diagnostic request has no host id")
	}
	request := new(protocol.DiagnosticRequest)
	if err := request.UnmarshalVT(encoded[prefixSize:]); err != nil {
		return err
	}
	results := make(chan queryResult, 1)
	go func() {
		response, err := r.reconciler.QuerySwitch(ctx, hostID, request)
		results <- queryResult{response: response, err: err}
	}()
	for ticks := time.Tick(queryTimeout); err == nil; {
		select {
		case <-ticks:
			_, err = writer.Write(keepaliveField)
		case result := <-results:
			if result.err != nil {
				return result.err
			}
			if encoded, err = result.response.MarshalVT(); err == nil {
				_, err = writer.Write(encoded)
			}
			return err
		}
	}
	return err
}
