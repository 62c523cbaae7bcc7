package replica

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/reconciler"
	"norvale.example/fabric/internal/wire/protocol"
)

// CallTimeout bounds a request to a silent switch or to another replica.
const CallTimeout = 3 * time.Second

// keepaliveField encodes DiagnosticResponse.Id with the value 0. As a prefix, it does not change the decoded response.
var keepaliveField = []byte{1 << 3, 0}

// QueryThroughReplica sends request on the host's stream to replicaName, which is a name of package enforcement.
func (r *Replica) QueryThroughReplica(ctx context.Context, replicaName string, hostID uint64, request *protocol.DiagnosticRequest) (
	*protocol.DiagnosticResponse, error,
) {
	if replicaName == enforcement.LocalReplica {
		return r.reconciler.QuerySwitch(ctx, hostID, proto.CloneOf(request))
	}
	return r.forwardQuery(ctx, replicaName, hostID, request)
}

// forwardQuery sends the host id as a varint, followed by the request.
func (r *Replica) forwardQuery(ctx context.Context, replicaName string, hostID uint64, request *protocol.DiagnosticRequest) (
	*protocol.DiagnosticResponse, error,
) {
	encoded, err := request.MarshalVT()
	if err != nil {
		return nil, err
	}
	member, isMember := r.node.GetMembership().FindByName(replicaName) // Relays are not each other's peers.
	if !isMember {
		return nil, fmt.Errorf("%w: replica %q is not a member", reconciler.ErrNotConnected, replicaName)
	}
	call := transport.Request{
		Name: replicaName, Address: member.PeerAddress, Kind: transport.KindDiagnostics, Body: append(binary.AppendUvarint(nil, hostID), encoded...),
	}
	var reply bytes.Buffer
	if err := r.transport.CallTransfer(ctx, call, &reply); err != nil {
		return nil, err
	}
	response := new(protocol.DiagnosticResponse)
	return response, response.UnmarshalVT(reply.Bytes())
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
	var response *protocol.DiagnosticResponse
	results := make(chan error, 1)
	go func() {
		var err error
		response, err = r.reconciler.QuerySwitch(ctx, hostID, request)
		results <- err
	}()
	for ticks := time.Tick(CallTimeout); err == nil; {
		select {
		case <-ticks:
			_, err = writer.Write(keepaliveField)
		case err := <-results:
			if err != nil {
				return err
			}
			if encoded, err = response.MarshalVT(); err == nil {
				_, err = writer.Write(encoded)
			}
			return err
		}
	}
	return err
}
