package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"time"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

func (a *Agent) answerDiagnosticRequest(table *flowtable.Table, commitProof []byte, request *protocol.DiagnosticRequest) *protocol.DiagnosticResponse {
	response := &protocol.DiagnosticResponse{Id: request.Id}
	var err error
	switch request.Kind {
	case protocol.DiagnosticKind_DIAGNOSTIC_KIND_TABLE:
		response = protocol.AnswerTableRequest(table, request)
		response.CommitProof = commitProof
		response.HasTapDevices = table.Version() == 0 && a.config.HasTAPDevices != nil && a.config.HasTAPDevices()
	case protocol.DiagnosticKind_DIAGNOSTIC_KIND_TRACE:
		return protocol.AnswerTraceRequest(table, request, a.config.Prober)
	case protocol.DiagnosticKind_DIAGNOSTIC_KIND_CONNECTIONS:
		response.Body, err = json.Marshal(a.config.Forwarder.ListConnections())
	case protocol.DiagnosticKind_DIAGNOSTIC_KIND_COUNTERS:
		counters, merged := a.config.Forwarder.GetCounters(), a.GetCounters()
		maps.Copy(merged, counters.Counters)
		counters.Counters = merged
		response.Body, err = json.Marshal(counters)
	case protocol.DiagnosticKind_DIAGNOSTIC_KIND_USAGE, protocol.DiagnosticKind_DIAGNOSTIC_KIND_PORT, protocol.DiagnosticKind_DIAGNOSTIC_KIND_RULE_HITS:
		response.Body, err = protocol.AnswerAccountingRequest(table, request, a.config.Accountant)
	case protocol.DiagnosticKind_DIAGNOSTIC_KIND_PROCESS:
		response.ProcessId, response.SequenceNumber = a.processID, a.processResponseCount.Add(1)
	case protocol.DiagnosticKind_DIAGNOSTIC_KIND_AUTHORITY:
		if err = errors.ErrUnsupported; a.config.FollowAuthority != nil {
			err = a.config.FollowAuthority(request.SubjectId, request.AuthorityPem, a.SignCertificate)
		}
	default:
		err = fmt.Errorf("unsupported diagnostic kind %d", request.Kind)
	}
	if err != nil {
		response.Error = err.Error()
	}
	return response
}

// A renewal is one request for a certificate.
type renewal struct {
	request   *protocol.CertificateRequest
	responses chan *protocol.CertificateResponse
}

// SignCertificate is a pki.SignFunc that asks the connected replica, or those that refuse the switch. Calls must not overlap.
func (a *Agent) SignCertificate(ctx context.Context, requestPEM []byte) (certificatePEM []byte, err error) {
	pending := &renewal{&protocol.CertificateRequest{SigningRequestPem: requestPEM}, make(chan *protocol.CertificateResponse, 1)}
	defer a.endRenewal()
	streamCtx := ctx
	switch s, isRefused := a.beginRenewal(pending); {
	case s != nil:
		if err := s.sendMessage(&protocol.SwitchMessage{CertificateRequest: pending.request}); err != nil {
			return nil, err
		}
		streamCtx = s.ctx
	case !isRefused:
		return nil, errors.New("no replica is connected")
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-streamCtx.Done():
		return nil, context.Cause(streamCtx)
	case response := <-pending.responses:
		if response.Error != "" {
			return nil, fmt.Errorf("the replica refused to sign: %s", response.Error)
		}
		return response.CertificatePem, nil
	}
}

// beginRenewal returns the stream on which to send pending. If there is none, the next Hellos carry it.
func (a *Agent) beginRenewal(pending *renewal) (_ *stream, isRefused bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if s := a.replicas.findStream(func(candidate *stream) bool { return candidate.isSynchronized || candidate.isHeld }); s != nil {
		s.renewal = pending
		return s, false
	}
	a.helloRenewal = pending
	return nil, time.Since(a.refusalTime) < outageThreshold
}

func (a *Agent) endRenewal() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.helloRenewal = nil
}
