package pki

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	replicaSubject = Subject{Identity: Identity{Role: RoleReplica, Name: "replica-1"}, Addresses: []string{"192.0.2.1", "api.example"}}
	hostSubject    = Subject{Identity: Identity{Role: RoleHost, Name: "host-1", ID: 7}, Addresses: []string{ServerName}}
)

func createAuthority(t testing.TB) *Authority {
	authority, err := NewAuthority()
	require.NoError(t, err)
	return authority
}

func issueCredentials(t testing.TB, authority *Authority, subject Subject) *Credentials {
	bundle, err := authority.Issue(subject)
	require.NoError(t, err)
	return loadBundle(t, bundle)
}

func loadBundle(t testing.TB, bundle Bundle) *Credentials {
	directory := t.TempDir()
	require.NoError(t, bundle.Save(directory))
	credentials, err := LoadCredentials(directory)
	require.NoError(t, err)
	return credentials
}

// runHandshake returns the client's identity as the server sees it.
func runHandshake(t *testing.T, client, server *Credentials) (Identity, error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server.NewServerConfig(tls.RequireAndVerifyClientCert))
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if connection, err := tls.Dial("tcp", listener.Addr().String(), client.NewClientConfig()); err == nil {
			defer connection.Close()
			_, _ = io.Copy(io.Discard, connection)
		}
	}()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	connection := accepted.(*tls.Conn)
	defer connection.Close()
	if err := connection.Handshake(); err != nil {
		return Identity{}, err
	}
	return GetPeerIdentity(connection.ConnectionState())
}

func TestHandshakeAuthenticatesBothEnds(t *testing.T) {
	authority, otherAuthority := createAuthority(t), createAuthority(t)
	replica, host := issueCredentials(t, authority, replicaSubject), issueCredentials(t, authority, hostSubject)

	actual, err := runHandshake(t, host, replica)
	require.NoError(t, err)
	require.Equal(t, hostSubject.Identity, actual)
	for _, address := range replicaSubject.Addresses {
		require.NoError(t, replica.GetCertificate().VerifyHostname(address))
	}

	_, err = runHandshake(t, replica, host)
	require.Error(t, err, "a host certificate must not authenticate a server")

	foreignHost := issueCredentials(t, otherAuthority, hostSubject)
	foreignHost.trust.Store(host.trust.Load())
	_, err = runHandshake(t, foreignHost, replica)
	require.ErrorContains(t, err, "unknown authority")
}

func TestSavedAuthorityDerivesEqualSecrets(t *testing.T) {
	expected, directory := createAuthority(t), t.TempDir()
	require.NoError(t, expected.Save(directory))
	actual, err := LoadAuthority(directory)
	require.NoError(t, err)
	require.Equal(t, expected.DeriveSecrets("a"), actual.DeriveSecrets("a"))
	require.NotEqual(t, actual.DeriveSecrets("a"), actual.DeriveSecrets("b"))
	require.NotEqual(t, actual.DeriveSecrets("a"), createAuthority(t).DeriveSecrets("a"))

	keyFile, err := os.Stat(filepath.Join(directory, AuthorityKeyFileName))
	require.NoError(t, err)
	require.Zero(t, keyFile.Mode().Perm()&0o077)
}

func TestSignRequestRejectsMalformedRequest(t *testing.T) {
	for _, requestPEM := range [][]byte{nil, encodePEM(requestBlockType, []byte("invalid"))} {
		_, err := createAuthority(t).SignRequest(requestPEM, hostSubject)
		require.ErrorIs(t, err, ErrInvalidRequest)
	}
}

func TestRenewalRetriesUntilCertificateIsValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, otherAuthority := createAuthority(t), createAuthority(t)
		subject := Subject{Identity: hostSubject.Identity, Lifetime: time.Hour}
		credentials := issueCredentials(t, authority, subject)
		original := credentials.GetCertificate()
		attemptCount := 0
		go credentials.RunRenewal(t.Context(), slog.New(slog.DiscardHandler), func(_ context.Context, requestPEM []byte) ([]byte, error) {
			attemptCount++
			switch attemptCount {
			case 1:
				return nil, errors.New("no replica is reachable")
			case 2:
				return authority.SignRequest(requestPEM, replicaSubject)
			case 3:
				return otherAuthority.SignRequest(requestPEM, hostSubject)
			}
			return authority.SignRequest(requestPEM, hostSubject)
		})

		time.Sleep(subject.Lifetime/2 - time.Minute)
		require.Same(t, original, credentials.GetCertificate())

		time.Sleep(2 * time.Minute)
		synctest.Wait()
		require.Equal(t, 4, attemptCount)
		reloaded, err := LoadCredentials(credentials.directory)
		require.NoError(t, err)
		require.True(t, reloaded.GetCertificate().Equal(credentials.GetCertificate()))
		require.True(t, reloaded.GetCertificate().NotAfter.After(original.NotAfter))
	})
}

// issueWithClockOffset returns the credentials that an issuer with a wrong clock produces.
func issueWithClockOffset(t *testing.T, authority *Authority, subject Subject, offset time.Duration) *Credentials {
	key, keyPEM, err := generateKey()
	require.NoError(t, err)
	template := subject.buildTemplate()
	template.NotBefore, template.NotAfter = template.NotBefore.Add(offset), template.NotAfter.Add(offset)
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority.keyring.Load().certificate, key.Public(), authority.keyring.Load().key)
	require.NoError(t, err)
	return loadBundle(t, Bundle{
		AuthorityPEM: authority.CertificatePEM(), CertificatePEM: encodePEM("CERTIFICATE", certificate), KeyPEM: keyPEM,
	})
}

func TestServerAcceptsFutureCertificateButNoExpiredOne(t *testing.T) {
	authority := createAuthority(t)
	replica := issueCredentials(t, authority, replicaSubject)
	actual, err := runHandshake(t, issueWithClockOffset(t, authority, hostSubject, 2*DefaultLifetime), replica)
	require.NoError(t, err)
	require.Equal(t, hostSubject.Identity, actual)

	_, err = runHandshake(t, issueWithClockOffset(t, authority, hostSubject, -2*DefaultLifetime), replica)
	require.ErrorContains(t, err, "expired")

	anonymous := issueCredentials(t, authority, hostSubject)
	anonymous.current.Store(&tls.Certificate{})
	_, err = runHandshake(t, anonymous, replica)
	require.ErrorContains(t, err, "didn't provide a certificate")
}

func TestFutureCertificateIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := createAuthority(t)
		credentials := issueWithClockOffset(t, authority, replicaSubject, DefaultLifetime/2)
		go credentials.RunRenewal(t.Context(), slog.New(slog.DiscardHandler), func(_ context.Context, requestPEM []byte) ([]byte, error) {
			return authority.SignRequest(requestPEM, replicaSubject)
		})
		synctest.Wait()
		require.NoError(t, credentials.verifyReplacement(credentials.GetCertificate()))
	})
}

func FuzzParseIdentity(f *testing.F) {
	f.Add(hostSubject.formatURI().String())
	f.Add("fabric-v1://tenant/1/name")
	f.Fuzz(func(t *testing.T, text string) {
		uri, err := url.Parse(text)
		if err != nil {
			return
		}
		expected, err := parseIdentity(&x509.Certificate{URIs: []*url.URL{uri}})
		if err != nil {
			return
		}
		actual, err := parseIdentity(&x509.Certificate{URIs: []*url.URL{expected.formatURI()}})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
