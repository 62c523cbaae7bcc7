package reconciler

import (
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
)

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
	} else if expiryTime, err := pki.ParseExpiryTime(response.CertificatePem); err == nil {
		s.expiryTime.Store(&expiryTime)
	}
	s.isRenewing.Store(false)
	s.send(&protocol.ReplicaMessage{CertificateResponse: response})
}
