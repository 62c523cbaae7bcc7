package consensus

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	"norvale.example/fabric/internal/controller/consensus/transport"
)

// handleCall serves the calls of kind, whose request and response are JSON.
func handleCall[Request, Response any](n *Node, kind transport.Kind, serve func(context.Context, string, Request) (Response, error)) {
	n.config.Transport.HandleLongCall(kind, func(ctx context.Context, from string, body []byte) ([]byte, error) {
		var request Request
		if err := json.Unmarshal(body, &request); err != nil {
			return nil, fmt.Errorf("decode request: %w", err)
		}
		response, err := serve(ctx, from, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(response)
	})
}

// callReplica sends request as the body of call and decodes the reply into response.
func (n *Node) callReplica(ctx context.Context, call transport.Request, request, response any) (err error) {
	if call.Body, err = json.Marshal(request); err != nil {
		return err
	}
	var reply bytes.Buffer
	if err := n.config.Transport.CallTransfer(ctx, call, &reply); err != nil {
		return err
	}
	return json.Unmarshal(reply.Bytes(), response)
}
