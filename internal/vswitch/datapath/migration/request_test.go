package migration

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/wire/pki"
)

func newAuthority(t testing.TB) *pki.Authority {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	return authority
}

func issueCredentials(t testing.TB, authority *pki.Authority) *pki.Credentials {
	identity := pki.Identity{Role: pki.RoleHost, Name: "host", ID: 1}
	bundle, err := authority.Issue(pki.Subject{Identity: identity})
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, bundle.Save(directory))
	credentials, err := pki.LoadCredentials(directory)
	require.NoError(t, err)
	return credentials
}

func newRequestMessage(grant pki.Grant) message {
	return message{kind: kindRequest, sequence: clusterID, tunnelPort: packet.GenevePort, tableVersion: 1 << 60, grant: grant}
}

func TestSynchronizedHostDefersRequestUntilPortHasLeft(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, _ *testHost) {
		second.takePort(clientPortID, first)
		time.Sleep(time.Minute)
		require.Zero(t, second.receivedCount.Load())
		first.bindPort(clientPortID, nil)
		time.Sleep(maxRetransmissionTimeout)
		synctest.Wait()
		require.Equal(t, entryCount, second.connections.Len())
		requireSessionsClosed(t, first, second)
	})
}

func TestConfirmedRequesterNeedsNoCredentials(t *testing.T) {
	runWithHosts(t, func(t *testing.T, first, second, _ *testHost) {
		first.config.Membership, second.config.Membership = nil, nil
		first.bindPort(clientPortID, first, second)
		redirected := newRequestMessage(nil)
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
		sent := newRequestMessage(third.signGrant(t, clientPortID, 1<<60))
		first.receiveMessage(third, clientPortID, sent.encode())
		first.receiveMessage(third, clientPortID, sent.encode())
		synctest.Wait()
		require.Len(t, first.unverifiedRequests, 1, "a repetition is not queued")
		for range 2 * maxUnverifiedRequestCount {
			sent = newRequestMessage(third.signGrant(t, clientPortID, 1<<60)) // Each grant has another signature.
			first.receiveMessage(third, clientPortID, sent.encode())
		}
		synctest.Wait()
		require.Len(t, first.unverifiedRequests, maxUnverifiedRequestCount)
		first.bindPort(clientPortID, first, second)
		second.bindPort(clientPortID, first, second)
		require.Equal(t, entryCount, second.connections.Len())
	})
}
