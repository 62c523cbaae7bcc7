package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

func (a *Agent) answerDiagnosticRequest(table *flowtable.Table, request *protocol.DiagnosticRequest) *protocol.DiagnosticResponse {
	response := &protocol.DiagnosticResponse{Id: request.Id}
	var err error
	switch request.Kind {
	case protocol.DiagnosticKind_DIAGNOSTIC_KIND_TABLE:
		return protocol.AnswerTableRequest(table, request)
	case protocol.DiagnosticKind_DIAGNOSTIC_KIND_TRACE:
		return protocol.AnswerTraceRequest(table, request)
	case protocol.DiagnosticKind_DIAGNOSTIC_KIND_CONNECTIONS:
		response.Body, err = json.Marshal(a.config.Forwarder.ListConnections())
	case protocol.DiagnosticKind_DIAGNOSTIC_KIND_COUNTERS:
		counters, merged := a.config.Forwarder.GetCounters(), a.GetCounters()
		maps.Copy(merged, counters.Counters)
		counters.Counters = merged
		response.Body, err = json.Marshal(counters)
	case protocol.DiagnosticKind_DIAGNOSTIC_KIND_PROCESS:
		response.ProcessId = a.processID
	default:
		err = fmt.Errorf("unsupported diagnostic kind %d", request.Kind)
	}
	if err != nil {
		response.Error = err.Error()
	}
	return response
}

// SignCertificate is a pki.SignFunc that asks the connected replica. Calls must not overlap.
func (a *Agent) SignCertificate(ctx context.Context, requestPEM []byte) (certificatePEM []byte, err error) {
	a.mutex.Lock()
	s := a.replicas.findStream(func(candidate *stream) bool { return candidate.isSynchronized || candidate.isHeld })
	a.mutex.Unlock()
	if s == nil {
		return nil, errors.New("no replica is connected")
	}
	select {
	case <-s.certificates: // The late response to an earlier request.
	default:
	}
	request := &protocol.CertificateRequest{SigningRequestPem: requestPEM}
	if err := s.sendMessage(&protocol.SwitchMessage{CertificateRequest: request}); err != nil {
		return nil, err
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-s.ctx.Done():
		return nil, context.Cause(s.ctx)
	case response := <-s.certificates:
		if response.Error != "" {
			return nil, fmt.Errorf("replica %s refused to sign: %s", s.replica.address, response.Error)
		}
		return response.CertificatePem, nil
	}
}
