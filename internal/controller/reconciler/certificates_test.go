package reconciler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/protocol"
)

func hasDeltaOrDisconnect(message *protocol.ReplicaMessage) bool {
	return message.Delta != nil || message.Disconnect != nil
}

func TestExpiredCertificateIsReportedAndDisplacesNoStream(t *testing.T) {
	testutil.Simulate(t, testExpiredCertificateIsReportedAndDisplacesNoStream)
}

func testExpiredCertificateIsReportedAndDisplacesNoStream(t *testing.T) {
	f := newFixture(t)
	expired := f.newSwitch(1)
	expired.ReplaceCertificate(f.authority, -time.Hour)
	expired.Connect(f.address)
	require.Contains(t, expired.ReceiveUntil(hasDeltaOrDisconnect).Disconnect.GetReason(), "expired")
	require.Contains(t, f.waitForState(1, enforcement.StreamState_REJECTED).Detail, "expired")

	valid := f.startSwitch(1)
	expired.Connect(f.address)
	require.Nil(t, expired.ReceiveUntil(hasDeltaOrDisconnect).Delta)
	f.waitForAppliedVersion(1, valid.Synchronize(f.putRules(1, 1, 1)).Version)
}

func TestStandbyAndStreamEndWithTheirCertificate(t *testing.T) {
	testutil.Simulate(t, testStandbyAndStreamEndWithTheirCertificate)
}

func testStandbyAndStreamEndWithTheirCertificate(t *testing.T) {
	f := newFixture(t)
	standby, attached := f.openStandby(1), f.startSwitch(2)
	f.reconciler.mutex.Lock()
	for _, s := range []*session{f.reconciler.standbys[1], f.getSession(2)} {
		s.expiryTime.Store(new(time.Now().Add(-time.Second)))
	}
	f.reconciler.mutex.Unlock()

	standby.SendHello()
	for message, err := standby.Receive(); err == nil; message, err = standby.Receive() {
		require.Nil(t, message.Delta)
	}
	attached.Send(&protocol.SwitchMessage{CertificateRequest: new(protocol.CertificateRequest)})
	for message, err := attached.Receive(); err == nil; message, err = attached.Receive() {
		require.Empty(t, message.CertificateResponse.GetCertificatePem())
	}
}

func TestRejectedSwitchRenewsItsCertificate(t *testing.T) {
	testutil.Simulate(t, testRejectedSwitchRenewsItsCertificate)
}

func testRejectedSwitchRenewsItsCertificate(t *testing.T) {
	f := newFixture(t)
	s := f.newSwitch(1)
	s.Connect(f.address, func(hello *protocol.Hello) {
		hello.Version, hello.CertificateRequest = 9, &protocol.CertificateRequest{SigningRequestPem: []byte("request")}
	})
	message := s.ReceiveUntil(func(message *protocol.ReplicaMessage) bool { return message.CertificateResponse != nil })
	require.Equal(t, "request for host-1", string(message.CertificateResponse.CertificatePem))
	require.Contains(t, f.waitForState(1, enforcement.StreamState_REJECTED).Detail, "its certificate expires at")
}
