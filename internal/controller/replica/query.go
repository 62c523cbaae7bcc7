package replica

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/wire/protocol"
)

// queryTimeout bounds a request to a switch or to another replica.
const queryTimeout = 3 * time.Second

// ErrHostUnreachable means that a host's switch did not answer a diagnostic request.
var ErrHostUnreachable = errors.New("host is unreachable")

// querySwitch sends a diagnostic request through the replica that holds the host's stream.
func (r *Replica) querySwitch(ctx context.Context, hostID uint64, request *protocol.DiagnosticRequest) (
	response *protocol.DiagnosticResponse, err error,
) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	switch stream, replicaName := r.tracker.GetStream(hostID); {
	case request.TunnelAddress != "":
		response, err = r.queryAllReplicas(ctx, hostID, request)
	case !stream.IsConnected():
		err = reconciler.ErrNotConnected
	case replicaName == enforcement.LocalReplica:
		response, err = r.reconciler.QuerySwitch(ctx, hostID, request)
	default:
		response, err = r.forwardQuery(ctx, replicaName, hostID, request)
	}
	if err == nil && response.Error != "" {
		err = fmt.Errorf("the switch answered %q", response.Error)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrHostUnreachable, err)
	}
	return response, nil
}

// queryAllReplicas returns the first answer. The trackers do not know which replica holds an unregistered machine's stream.
func (r *Replica) queryAllReplicas(ctx context.Context, hostID uint64, request *protocol.DiagnosticRequest) (
	*protocol.DiagnosticResponse, error,
) {
	response, err := r.reconciler.QuerySwitch(ctx, hostID, request)
	if !errors.Is(err, reconciler.ErrNotConnected) {
		return response, err
	}
	peers := slices.DeleteFunc(slices.Clone(r.node.GetMembers()), func(m consensus.Member) bool { return m.Name == r.transport.Name() })
	responses := make(chan *protocol.DiagnosticResponse, len(peers))
	for _, peer := range peers {
		go func() {
			response, err := r.forwardQuery(ctx, peer.Name, hostID, request)
			if err != nil {
				response = nil
			}
			responses <- response
		}()
	}
	for range peers {
		if response := <-responses; response != nil {
			return response, nil
		}
	}
	return nil, err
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
