package vswitch

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/vswitch/agent"
	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/wire/pki"
)

// repairPollInterval separates the attempts to read a damaged credentials directory.
const repairPollInterval = time.Second

// unknownInstallationID binds unbound credentials that were found to be a copy. The original's id is not known.
const unknownInstallationID = 1

// enrollmentClockTolerance is how far a host's clock may have been ahead of the replica's when an earlier release enrolled it.
const enrollmentClockTolerance = time.Minute

var errNotAHost = errors.New("not a host certificate")

// An enrollment is the readable part of the credentials directory.
type enrollment struct {
	credentials    *pki.Credentials // nil if credentialsErr is set.
	credentialsErr error
	addresses      addressFile
	addressesErr   error
	installationID uint64 // 0 if the directory cannot be examined.
	boundID        uint64 // The installationID for which the credentials were issued, or 0.
}

func readEnrollment(directory string) *enrollment {
	e := new(enrollment)
	// Enroll writes the binding last, so this order never pairs a new binding with the former certificate.
	boundID, bindingErr := pki.ReadBinding(directory)
	e.credentials, e.credentialsErr = loadHostCredentials(directory)
	e.addresses, e.addressesErr = readAddressFile(directory)
	e.installationID, _ = durable.GetDirectoryID(directory)
	if e.credentialsErr == nil {
		if e.boundID, e.credentialsErr = boundID, bindingErr; e.credentialsErr != nil {
			e.credentials = nil
		}
	}
	return e
}

func (e *enrollment) isCopy() bool {
	return e.boundID != 0 && e.installationID != 0 && e.boundID != e.installationID
}

// loadHostCredentials verifies the certificate's signature. A flipped bit could otherwise name another owner, for
// which the table store would be discarded.
func loadHostCredentials(directory string) (*pki.Credentials, error) {
	credentials, err := pki.LoadCredentials(directory)
	if err != nil {
		return nil, err
	}
	if role := credentials.Identity().Role; role != pki.RoleHost {
		return nil, fmt.Errorf("%w: the certificate in %s has role %q, expected %q", errNotAHost, directory, role, pki.RoleHost)
	}
	if err := credentials.CheckIssuer(); err != nil {
		return nil, fmt.Errorf("verify %s with %s in %s: %w", pki.NodeFileName, pki.AuthorityFileName, directory, err)
	}
	return credentials, nil
}

// resolveOwner returns the owner in the certificate or, if that is unusable, in the table store.
func (e *enrollment) resolveOwner(stateDirectory string) (tablestore.Owner, error) {
	if e.credentials != nil {
		return getOwner(e.credentials), nil
	}
	owner, err := tablestore.ReadOwner(stateDirectory)
	if err != nil || errors.Is(e.credentialsErr, errNotAHost) {
		return owner, fmt.Errorf("%w (fabric-switch enroll creates the credentials)", e.credentialsErr)
	}
	return owner, nil
}

func getOwner(credentials *pki.Credentials) tablestore.Owner {
	return newOwner(credentials.GetCertificate(), credentials.Identity().ID)
}

func newOwner(certificate *x509.Certificate, hostID uint64) tablestore.Owner {
	return tablestore.Owner{ClusterID: pki.GetClusterHash(certificate), HostID: hostID}
}

// An enrollmentMonitor reads a damaged credentials directory until it is repaired. It is safe for concurrent use.
type enrollmentMonitor struct {
	directory            string
	stateDirectory       string
	owner                tablestore.Owner
	logger               *slog.Logger
	usesEnrolledReplicas bool
	latest               atomic.Pointer[enrollment]
	// hasStoredTable and hasCopiedStore describe the table store at the start.
	hasStoredTable, hasCopiedStore bool
}

func newEnrollmentMonitor(config Config, initial *enrollment, owner tablestore.Owner, loadErr error) *enrollmentMonitor {
	m := &enrollmentMonitor{directory: config.CredentialsDirectory, stateDirectory: config.StateDirectory, owner: owner, logger: config.Logger}
	m.usesEnrolledReplicas = len(config.ReplicaAddresses) == 0
	m.hasStoredTable = config.Datapath.HasStoredTable
	m.hasCopiedStore = errors.Is(loadErr, tablestore.ErrCopied) && !errors.Is(loadErr, tablestore.ErrOwnerChanged)
	m.detectUnboundCopy(initial)
	m.latest.Store(initial)
	return m
}

// detectUnboundCopy marks credentials without a binding that are older than their directory. An intact store exempts
// them: an earlier release, which allowed a restored directory, has run here as the host. An empty file beside the store keeps
// the copy's own store from exempting it, in case the binding cannot be written.
func (m *enrollmentMonitor) detectUnboundCopy(e *enrollment) {
	tolerance := enrollmentClockTolerance
	if m.hasCopiedStore {
		tolerance = 0
	}
	markerPath := filepath.Join(m.stateDirectory, fmt.Sprintf("copied-credentials-%016x", e.installationID))
	switch _, err := os.Stat(markerPath); {
	case e.credentials == nil:
	case e.boundID != 0:
		os.Remove(markerPath)
	case err == nil:
		e.boundID = unknownInstallationID
	case !m.hasStoredTable && e.credentials.PredatesDirectory(tolerance):
		e.boundID = unknownInstallationID
		if err := durable.WriteFile(markerPath, nil, 0o600); err != nil {
			m.logger.Warn("cannot record that the credentials directory is a copy", "error", err)
		}
	}
}

func (m *enrollmentMonitor) getCredentials() (*pki.Credentials, error) {
	latest := m.latest.Load()
	return latest.credentials, latest.credentialsErr
}

func (m *enrollmentMonitor) newTLSConfig() (*tls.Config, error) {
	credentials, err := m.getCredentials()
	if err != nil {
		return nil, err
	}
	return credentials.NewClientConfig(), nil
}

func (m *enrollmentMonitor) getInstallationID() uint64 { return m.latest.Load().installationID }

// isCopy reads a copied directory again, because an enrollment in it must not be followed by another verdict.
// It waits for an enrollment in progress.
func (m *enrollmentMonitor) isCopy(ctx context.Context) bool {
	if !m.latest.Load().isCopy() {
		return false
	}
	var current *enrollment
	err := durable.RunExclusively(ctx, m.directory, func() error {
		current = readEnrollment(m.directory)
		return nil
	})
	return err != nil || current.boundID == 0 || current.isCopy() || m.checkOwner(current) != nil
}

// checkOwner fails if e has the certificate of another owner, which needs a new process.
func (m *enrollmentMonitor) checkOwner(e *enrollment) error {
	if e.credentials != nil && getOwner(e.credentials) != m.owner {
		return fmt.Errorf("%s now has the certificate of another host or cluster: restart the switch", m.directory)
	}
	return nil
}

// addMissingBinding binds the credentials of an earlier release, and those whose binding is damaged.
func (m *enrollmentMonitor) addMissingBinding() error {
	latest := m.latest.Load()
	if boundID, err := pki.ReadBinding(m.directory); boundID != 0 || err != nil {
		return err
	}
	if latest.isCopy() {
		return writeBinding(m.directory, latest.boundID)
	}
	return bindCredentials(m.directory)
}

func (m *enrollmentMonitor) checkFiles(context.Context) error {
	latest := m.latest.Load()
	return errors.Join(latest.credentialsErr, m.checkAddresses(latest))
}

// checkAddresses accepts a missing address file only if a flag names the replicas.
func (m *enrollmentMonitor) checkAddresses(e *enrollment) error {
	if e.addressesErr == nil && m.usesEnrolledReplicas && len(e.addresses.Controllers) == 0 {
		return fmt.Errorf("%s in %s is missing or names no replica", addressFileName, m.directory)
	}
	return e.addressesErr
}

// waitForRepair returns once isRepaired accepts the directory or ctx ends. It fails as checkOwner does.
func (m *enrollmentMonitor) waitForRepair(ctx context.Context, isRepaired func(*enrollment) bool) error {
	for !isRepaired(m.latest.Load()) {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(repairPollInterval):
		}
		next := readEnrollment(m.directory)
		if loaded := m.latest.Load().credentials; loaded != nil { // Renewal updates the loaded credentials.
			next.credentials, next.credentialsErr = loaded, nil
			next.boundID = cmp.Or(next.boundID, m.latest.Load().boundID)
		} else {
			m.detectUnboundCopy(next)
		}
		if err := m.checkOwner(next); err != nil {
			return err
		}
		m.latest.Store(next)
		if m.checkFiles(ctx) == nil {
			m.logger.Info("the credentials directory is repaired")
		}
	}
	return nil
}

// reconnectAfterEnrollment ends the streams of a copy, whose acknowledgments never count, once it has enrolled again.
// It fails as checkOwner does.
func (m *enrollmentMonitor) reconnectAfterEnrollment(ctx context.Context, controlAgent *agent.Agent) error {
	for m.isCopy(ctx) {
		if err := m.checkOwner(readEnrollment(m.directory)); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(repairPollInterval):
		}
	}
	controlAgent.Reconnect()
	return nil
}

// run renews the certificate from the time that the credentials are usable, until ctx ends.
func (m *enrollmentMonitor) run(ctx context.Context, controlAgent *agent.Agent) error {
	if err := m.checkFiles(ctx); err != nil {
		m.logger.Error("the credentials directory is damaged; repair it or enroll again", "error", err)
	}
	lacksReplicas := m.usesEnrolledReplicas && m.checkAddresses(m.latest.Load()) != nil
	err := m.waitForRepair(ctx, func(e *enrollment) bool { return e.credentialsErr == nil })
	if err != nil || ctx.Err() != nil {
		return err
	}
	m.latest.Load().credentials.RemoveExposedKey(ctx, m.logger)
	if err := durable.RunExclusively(ctx, m.directory, m.addMissingBinding); err != nil {
		m.logger.Warn("cannot bind the credentials to their directory, so a copy of them may go undetected", "error", err)
	}
	group, ctx := errgroup.WithContext(ctx)
	if m.latest.Load().isCopy() {
		m.logger.Error("the credentials directory is a copy; the host stays pending until it enrolls again")
		group.Go(func() error { return m.reconnectAfterEnrollment(ctx, controlAgent) })
	}
	group.Go(func() error {
		m.latest.Load().credentials.RunRenewal(ctx, m.logger, controlAgent.SignCertificate)
		return nil
	})
	group.Go(func() error {
		err := m.waitForRepair(ctx, func(e *enrollment) bool { return m.checkAddresses(e) == nil })
		if lacksReplicas && ctx.Err() == nil {
			controlAgent.AddReplicas(m.latest.Load().addresses.Controllers)
		}
		return err
	})
	return group.Wait()
}
