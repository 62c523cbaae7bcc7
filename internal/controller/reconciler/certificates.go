package reconciler

import (
	"errors"
	"fmt"
	"time"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/flowtable"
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

// newRenewalDelta returns a delta that changes nothing, if the switch is so old that it requests a certificate only after a delta.
func newRenewalDelta(hello *protocol.Hello) *protocol.Delta {
	if hello.FeatureLevel >= intent.Level3 || hello.CheckFormats() != nil {
		return nil
	}
	var digest flowtable.Digest
	for _, segmentDigest := range protocol.IndexDigests(hello.Segments) {
		digest = digest.Add(segmentDigest)
	}
	return &protocol.Delta{BaseVersion: hello.Version, Version: hello.Version, DigestHigh: digest.High, DigestLow: digest.Low}
}

// needsRenewalDelta reports whether a rejected or held switch must renew its certificate, and cannot ask without s.renewalDelta.
func (s *session) needsRenewalDelta() bool {
	certificate := s.connection.ConnectionState().PeerCertificates[0]
	return s.renewalDelta != nil && certificate.NotAfter.Sub(wallclock.Now()) < certificate.NotAfter.Sub(certificate.NotBefore)/2
}

func (s *session) sendRenewalDeltaIfDue() {
	if s.needsRenewalDelta() {
		s.send(&protocol.ReplicaMessage{Delta: s.renewalDelta})
		s.renewalDelta = nil
	}
}

// serveRenewal answers one certificate request within responseTimeout. Every message is stale, so the switch does not count as
// synchronized and keeps dialing.
func (s *session) serveRenewal(rejection error) {
	r := s.reconciler
	r.mutex.Lock()
	r.removeSession(s, rejection)
	r.mutex.Unlock()
	defer time.AfterFunc(responseTimeout, func() { s.cancel(rejection) }).Stop()
	go s.repeatRejection()
	s.sendRenewalDeltaIfDue()
	for message, err := s.receiveMessage(); err == nil; message, err = s.receiveMessage() {
		if message.CertificateRequest != nil {
			s.renewCertificate(message.CertificateRequest)
			return
		}
	}
}

// repeatRejection keeps the host rejected until the stream ends, as the switch's attempts otherwise do.
func (s *session) repeatRejection() {
	r := s.reconciler
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-s.ctx.Done():
			return
		case <-ticks:
		}
		r.mutex.Lock()
		if _, isRejected := r.rejectionTimes[s.host.ID]; isRejected {
			r.rejectionTimes[s.host.ID] = time.Now()
		}
		r.mutex.Unlock()
	}
}
