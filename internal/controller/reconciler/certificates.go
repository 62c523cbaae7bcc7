package reconciler

import (
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
)

// An expired certificate still identifies a machine that may forward by an old table. So its Hello is judged like any
// other, but it gets no entry, no standby and no renewal, and never becomes its host's session.

var (
	errCertificateExpired = errors.New("the host's certificate has expired")
	// errStreamExpired is no rejection, because the switch may have renewed its certificate on another stream.
	errStreamExpired = fmt.Errorf("%w: the certificate of this stream has expired", errResyncRequired)
	errStreamRetired = fmt.Errorf("%w: the CA of this stream's certificate was retired", errResyncRequired)
)

// adoptCertificate makes the connection last until certificate expires, or its CA is retired.
func (s *session) adoptCertificate(certificate *x509.Certificate) {
	s.expiryTime.Store(new(certificate.NotAfter))
	s.replaceRetirementHook(new(s.reconciler.config.Credentials.AfterRetirement(certificate, func() { s.cancel(errStreamRetired) })))
	if s.ctx.Err() != nil { // A renewal can outlast its connection.
		s.replaceRetirementHook(nil)
	}
}

func (s *session) replaceRetirementHook(stop *func() bool) {
	if previous := s.stopRetirementHook.Swap(stop); previous != nil {
		(*previous)()
	}
}

func (s *session) checkCertificate(now time.Time) error {
	if expiryTime := *s.expiryTime.Load(); now.After(expiryTime) {
		return fmt.Errorf("%w at %s: enroll the host again", errCertificateExpired, expiryTime.Format(time.RFC3339))
	}
	return nil
}

func (s *session) renewCertificate(request *protocol.CertificateRequest) {
	response := new(protocol.CertificateResponse)
	err := s.checkCertificate(wallclock.Now())
	if isForgotten := s.hello != nil; isForgotten {
		err = errNotRegistered
	}
	if err == nil {
		response.CertificatePem, err = s.reconciler.config.Source.RenewCertificate(s.ctx, s.host, request.SigningRequestPem)
	}
	if err != nil {
		response.Error = err.Error()
	} else if certificate, err := pki.ParseCertificate(response.CertificatePem); err == nil {
		s.adoptCertificate(certificate)
	}
	s.isRenewing.Store(false)
	s.send(&protocol.ReplicaMessage{CertificateResponse: response})
}
