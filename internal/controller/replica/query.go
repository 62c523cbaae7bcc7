package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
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
)

// ErrHostUnreachable means that a host's switch did not answer a diagnostic request.
var ErrHostUnreachable = errors.New("host is unreachable")

// querySwitch sends a diagnostic request on every stream of the machine, because all but one may be half-open. It
// waits for queryTimeout, and beyond that while the switch stays connected, as it does during a long upload.
func (r *Replica) querySwitch(ctx context.Context, hostID uint64, request *protocol.DiagnosticRequest) (*protocol.DiagnosticResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, maxQueryDuration)
	defer cancel()
	replicaNames := r.listQueriedReplicas(hostID, request)
	results := make(chan queryResult, len(replicaNames))
	for _, replicaName := range replicaNames {
		go func() { results <- r.queryThroughReplica(ctx, replicaName, hostID, request) }()
	}
	err, ticks := reconciler.ErrNotConnected, time.Tick(queryTimeout)
	for pendingCount := len(replicaNames); pendingCount > 0; {
		select {
		case result := <-results:
			if result.err == nil {
				return result.response, nil
			}
			err, pendingCount = result.err, pendingCount-1
		case <-ticks:
			if request.TunnelAddress != "" || !r.isConnected(hostID) {
				err, pendingCount = context.DeadlineExceeded, 0
			}
		}
	}
	return nil, fmt.Errorf("%w: %w", ErrHostUnreachable, err)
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
	response *protocol.DiagnosticResponse
	err      error
}

func (r *Replica) queryThroughReplica(ctx context.Context, replicaName string, hostID uint64, request *protocol.DiagnosticRequest) (
	result queryResult,
) {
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

func (r *Replica) handleForwardedQuery(ctx context.Context, _ string, encoded []byte) ([]byte, error) {
	hostID, prefixSize := binary.Uvarint(encoded)
	if prefixSize <= 0 {
		return nil, errors.New("forwarded diagnostic request has no host id")
	}
	request := new(protocol.DiagnosticRequest)
	if err := request.UnmarshalVT(encoded[prefixSize:]); err != nil {
		return nil, err
	}
	response, err := r.reconciler.QuerySwitch(ctx, hostID, request)
	if err != nil {
		return nil, err
	}
	return response.MarshalVT()
}
