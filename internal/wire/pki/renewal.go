package pki

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/platform/wallclock"
)

const (
	// The check intervals bound how long a step of the wall clock goes unnoticed. Only a replica is
	// unreachable while its certificate is not yet valid.
	replicaCheckInterval = time.Second
	hostCheckInterval    = 10 * time.Second
	firstRetryDelay      = time.Second
	minRenewalInterval   = 100 * time.Millisecond
	maxRenewalInterval   = time.Hour
	signingTimeout       = 30 * time.Second
)

// A SignFunc returns the node's new certificate for a signing request.
type SignFunc = func(ctx context.Context, requestPEM []byte) (certificatePEM []byte, err error)

// An unsavedRenewal is a certificate and key that are in use while the directory still has storedCertificate.
type unsavedRenewal struct {
	certificatePEM, keyPEM []byte
	storedCertificate      *x509.Certificate
}

// GetStoredCertificate returns the certificate with which the node would restart. It is the current one unless its write failed.
func (credentials *Credentials) GetStoredCertificate() *x509.Certificate {
	if unsaved := credentials.unsaved.Load(); unsaved != nil {
		return unsaved.storedCertificate
	}
	return credentials.GetCertificate()
}

// RunRenewal replaces the key and the certificate whenever half of the certificate's lifetime has
// passed, or it is not yet valid. It retries failures and returns when ctx is done.
func (credentials *Credentials) RunRenewal(ctx context.Context, logger *slog.Logger, sign SignFunc) {
	checkInterval := hostCheckInterval
	if credentials.identity.Role == RoleReplica {
		checkInterval = replicaCheckInterval
	}
	var retryDelay time.Duration
	for {
		certificate, now := credentials.GetCertificate(), wallclock.Now()
		lifetime := certificate.NotAfter.Sub(certificate.NotBefore) - maxClockSkew
		maxDelay := min(max(lifetime/32, minRenewalInterval), maxRenewalInterval)
		// The delay also grows after a success, because by a wrong clock the new certificate can be due at once.
		retryDelay = min(2*retryDelay+firstRetryDelay, maxDelay)
		if certificate.NotAfter.Sub(now) > lifetime/2 && !now.Before(certificate.NotBefore) {
			retryDelay = 0
			if unsaved := credentials.unsaved.Load(); unsaved != nil && credentials.retryWrite(ctx, unsaved) == nil {
				credentials.unsaved.CompareAndSwap(unsaved, nil)
				logger.Info("the credentials directory is up to date again")
			}
		} else if err := credentials.RenewCertificate(ctx, sign); err != nil {
			logger.Warn("certificate renewal failed", "not_before", certificate.NotBefore, "not_after", certificate.NotAfter, "error", err)
		} else {
			logger.Info("certificate renewed", "not_after", credentials.GetCertificate().NotAfter)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(cmp.Or(retryDelay, min(checkInterval, maxDelay))):
		}
	}
}

// HasAddresses reports whether the certificate is valid for exactly the addresses of subject.
func (credentials *Credentials) HasAddresses(subject Subject) bool {
	actual, expected := credentials.GetCertificate(), subject.buildTemplate()
	return slices.Equal(actual.DNSNames, expected.DNSNames) && slices.EqualFunc(actual.IPAddresses, expected.IPAddresses, net.IP.Equal)
}

// RenewCertificate replaces the key and the certificate now. If only their write fails, the node uses them
// despite the error, and RunRenewal repeats the write.
func (credentials *Credentials) RenewCertificate(ctx context.Context, sign SignFunc) error {
	credentials.renewalMutex.Lock()
	defer credentials.renewalMutex.Unlock()
	keyPEM, requestPEM, err := NewSigningRequest()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, signingTimeout)
	defer cancel()
	certificatePEM, err := sign(ctx, requestPEM)
	if err != nil {
		return err
	}
	pair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err == nil {
		err = credentials.verifyReplacement(pair.Leaf)
	}
	if err != nil {
		return fmt.Errorf("verify renewed certificate: %w", err)
	}
	return durable.RunExclusively(ctx, credentials.directory, func() error {
		if credentials.isReplaced() {
			return credentials.newReplacedError()
		}
		defer credentials.current.Store(&pair)
		if err := writeNodeFile(credentials.directory, certificatePEM, keyPEM); err != nil {
			credentials.unsaved.Store(&unsavedRenewal{certificatePEM, keyPEM, credentials.GetStoredCertificate()})
			return fmt.Errorf("the renewed certificate is only in memory: %w", err)
		}
		credentials.unsaved.Store(nil)
		return nil
	})
}

// retryWrite saves unsaved, unless the directory now belongs to another node or cluster.
func (credentials *Credentials) retryWrite(ctx context.Context, unsaved *unsavedRenewal) error {
	return durable.RunExclusively(ctx, credentials.directory, func() error {
		if credentials.isReplaced() || credentials.unsaved.Load() != unsaved {
			return nil
		}
		return writeNodeFile(credentials.directory, unsaved.certificatePEM, unsaved.keyPEM)
	})
}

// isReplaced reports whether the directory has intact credentials of another node or cluster.
func (credentials *Credentials) isReplaced() bool {
	stored, err := LoadCredentials(credentials.directory)
	if err != nil || stored.CheckIssuer() != nil {
		return false
	}
	certificate := stored.GetCertificate()
	// A rotation keeps the authority key identifier only for hosts.
	hasSameOwner := stored.identity.Role != RoleHost || GetClusterHash(certificate) == GetClusterHash(credentials.GetCertificate())
	return !hasSameOwner || !credentials.trust.Load().hasSigned(certificate) || stored.identity != credentials.identity ||
		stored.clusterID != credentials.clusterID
}

func (credentials *Credentials) newReplacedError() error {
	return fmt.Errorf("%s now has the certificate of another node or cluster: restart the process", credentials.directory)
}

// verifyReplacement rejects a certificate with which the node could no longer connect.
func (credentials *Credentials) verifyReplacement(certificate *x509.Certificate) error {
	identity, err := parseIdentity(certificate)
	if err != nil {
		return err
	}
	if identity != credentials.identity {
		return fmt.Errorf("identity is %+v, expected %+v", identity, credentials.identity)
	}
	return credentials.verifyCertificate(certificate, wallclock.Now())
}
