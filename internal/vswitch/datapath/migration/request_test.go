package migration

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/wire/pki"
)

func newAuthority(t testing.TB) *pki.Authority {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	return authority
}

// issueCredentials uses a long host name, so that the tests also check the size of a request.
func issueCredentials(t testing.TB, authority *pki.Authority) *pki.Credentials {
	identity := pki.Identity{Role: pki.RoleHost, Name: strings.Repeat("h", 253), ID: 1 << 63}
	bundle, err := authority.Issue(pki.Subject{Identity: identity})
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, bundle.Save(directory))
	credentials, err := pki.LoadCredentials(directory)
	require.NoError(t, err)
	return credentials
}

func TestRequestWithoutValidSignatureGetsNoAnswer(t *testing.T) {
	for name, prepareHost := range map[string]func(*testHost){
		"local port":    func(*testHost) {},
		"cut off host":  func(host *testHost) { host.isCutOff.Store(true) },
		"departed port": func(host *testHost) { host.bindPort(clientPortID, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithHosts(t, func(t *testing.T, host, requester, third *testHost) {
				address := host.config.TunnelAddress
				expired := requester.buildRequest(clientPortID, address)
				time.Sleep(2 * pki.DefaultLifetime)
				for _, renewed := range []*testHost{host, requester, third} {
					renewed.credentials = issueCredentials(t, host.authority)
				}
				prepareHost(host)
				unsigned := requester.buildRequest(clientPortID, address)
				unsigned.signature = nil
				requests := map[string]message{
					"unsigned":            unsigned,
					"another requester":   third.buildRequest(clientPortID, address),
					"another receiver":    requester.buildRequest(clientPortID, third.config.TunnelAddress),
					"another port":        requester.buildRequest(serverPortID, address),
					"expired certificate": expired,
				}
				requester.credentials = issueCredentials(t, newAuthority(t))
				requests["another authority"] = requester.buildRequest(clientPortID, address)
				requireNoAnswer := func(name string, sent message) {
					host.receiveMessage(requester, clientPortID, sent.encode())
					synctest.Wait()
					require.Zero(t, requester.receivedCount.Load(), name)
					require.Empty(t, host.sessions, name)
					require.Equal(t, entryCount, host.connections.Len(), name)
				}
				for name, sent := range requests {
					requireNoAnswer(name, sent)
				}
			})
		})
	}
}

func TestSynchronizedHostDefersRequestUntilPortHasLeft(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, _ *testHost) {
		second.bindPort(clientPortID, first, second)
		time.Sleep(time.Minute)
		require.Zero(t, second.receivedCount.Load())
		first.bindPort(clientPortID, nil)
		time.Sleep(maxRetransmissionTimeout)
		synctest.Wait()
		require.Equal(t, entryCount, second.connections.Len())
		requireQuietEnd(t, first, second)
	})
}

func TestConfirmedRequesterNeedsNoCredentials(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, _ *testHost) {
		first.config.Membership, second.config.Membership = nil, nil
		first.bindPort(clientPortID, first, second)
		redirected := second.buildRequest(clientPortID, first.config.TunnelAddress)
		require.ErrorIs(t, first.HandleMessage(Source{IP: second.getSource().IP}, clientPortID, redirected.encode()), ErrUnprivileged)
		redirected.tunnelPort++
		require.ErrorIs(t, first.HandleMessage(second.getSource(), clientPortID, redirected.encode()), ErrUnexpected)
		second.bindPort(clientPortID, first, second)
		require.Equal(t, entryCount, second.connections.Len())
	})
}

func TestUnverifiedRequestsAreBoundedAndDelayNoConfirmedRequester(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, third *testHost) {
		resumed := make(chan struct{})
		defer close(resumed)
		first.config.Membership.IsSynchronized = func() bool {
			<-resumed
			return true
		}
		sent := third.buildRequest(clientPortID, second.config.TunnelAddress)
		first.receiveMessage(third, clientPortID, sent.encode())
		first.receiveMessage(third, clientPortID, sent.encode())
		synctest.Wait()
		require.Len(t, first.unverifiedRequests, 1, "a repetition is not queued")
		for range 2 * maxUnverifiedRequestCount {
			sent = third.buildRequest(clientPortID, second.config.TunnelAddress) // Each signature is different.
			first.receiveMessage(third, clientPortID, sent.encode())
		}
		synctest.Wait()
		require.Len(t, first.unverifiedRequests, maxUnverifiedRequestCount)
		first.bindPort(clientPortID, first, second)
		second.bindPort(clientPortID, first, second)
		require.Equal(t, entryCount, second.connections.Len())
	})
}

func FuzzVerifySignature(f *testing.F) {
	credentials := issueCredentials(f, newAuthority(f))
	signature, err := credentials.SignMessage([]byte("signed text"))
	require.NoError(f, err)
	require.NoError(f, credentials.VerifyMessage([]byte("signed text"), signature))
	f.Add(signature)
	f.Fuzz(func(t *testing.T, data []byte) {
		require.Error(t, credentials.VerifyMessage([]byte("other text"), data))
	})
}
