package reconciler

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/protocol"
)

const querySilenceTimeout = 3 * time.Second

// ErrNotConnected means that the host has no stream to this replica.
var ErrNotConnected = errors.New("the switch is not connected")

// A diagnosticTable matches the responses of one switch with their requests. Id 0 is that of a liveness probe.
type diagnosticTable struct {
	lastID    atomic.Uint64
	responses sync.Map // Request id to chan *protocol.DiagnosticResponse.
}

func (t *diagnosticTable) deliverResponse(response *protocol.DiagnosticResponse) {
	if channel, isAwaited := t.responses.LoadAndDelete(response.Id); isAwaited {
		channel.(chan *protocol.DiagnosticResponse) <- response
	}
}

// QuerySwitch sends request, whose Id it sets, to a switch that is connected to this replica.
func (r *Reconciler) QuerySwitch(ctx context.Context, hostID uint64, request *protocol.DiagnosticRequest) (
	*protocol.DiagnosticResponse, error,
) {
	d := r.getShard(hostID)
	d.mutex.Lock()
	s := d.attached[hostID]
	if request.TunnelAddress != "" && (s == nil || s.tunnelAddress.String() != request.TunnelAddress) {
		address, _ := netip.ParseAddrPort(request.TunnelAddress) // An invalid address matches no stream.
		s = d.forgotten[intent.Machine{HostID: hostID, TunnelAddress: address}]
	}
	d.mutex.Unlock()
	if s == nil {
		return nil, ErrNotConnected
	}
	if request.TunnelAddress != "" { // The caller has no stream state that shows silence.
		var cancel context.CancelCauseFunc
		ctx, cancel = context.WithCancelCause(ctx)
		defer cancel(nil)
		go s.cancelOnSilence(ctx, cancel)
	}
	return s.querySwitch(ctx, request)
}

// cancelOnSilence calls cancel once the stream has been idle for querySilenceTimeout since the call.
func (s *session) cancelOnSilence(ctx context.Context, cancel context.CancelCauseFunc) {
	for delay := querySilenceTimeout; delay > 0; delay = querySilenceTimeout - s.socket.getIdleDuration(time.Now()) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
	cancel(context.DeadlineExceeded)
}

func (s *session) querySwitch(ctx context.Context, request *protocol.DiagnosticRequest) (*protocol.DiagnosticResponse, error) {
	request.Id = s.diagnostics.lastID.Add(1)
	responses := make(chan *protocol.DiagnosticResponse, 1)
	s.diagnostics.responses.Store(request.Id, responses)
	defer s.diagnostics.responses.Delete(request.Id)
	s.send(&protocol.ReplicaMessage{DiagnosticRequest: request})
	select {
	case response := <-responses:
		return response, nil
	case <-s.ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrNotConnected, context.Cause(s.ctx))
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
