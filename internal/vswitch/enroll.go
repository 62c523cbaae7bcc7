package vswitch

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/wire/pki"
)

// serviceDirectory is the StateDirectory of the packaged systemd unit.
const serviceDirectory = "/var/lib/fabric-switch"

// EnrollConfig describes a host that joins the fabric.
type EnrollConfig struct {
	Name, Rack           string
	TunnelAddress        netip.AddrPort
	CredentialsDirectory string
	// KeepTunnelSocket, if set, gets a socket that has been bound to TunnelAddress since before the registration. It must duplicate fd.
	KeepTunnelSocket func(fd int)
}

// Enroll registers a host and saves everything that Run needs. The private key
// never leaves the host. It returns the host's id.
func Enroll(ctx context.Context, api *client.Client, config EnrollConfig) (hostID uint64, err error) {
	// A join token may enroll a name only once, so an unwritable directory must fail first.
	directory, err := durable.LockDirectory(config.CredentialsDirectory)
	if err != nil {
		return 0, err
	}
	defer directory.Close()
	// A running switch must not act on the former files once the enrollment is committed.
	err = durable.RunExclusively(ctx, config.CredentialsDirectory, func() error {
		return bindDuringEnrollment(config, func() (err error) {
			hostID, err = registerHost(ctx, api, config)
			return err
		})
	})
	return hostID, err
}

func registerHost(ctx context.Context, api *client.Client, config EnrollConfig) (hostID uint64, err error) {
	keyPEM, requestPEM, err := newEnrollmentSigningRequest(config)
	if err != nil {
		return 0, err
	}
	// A running switch advances the mark, so it is read before the enrollment gets its version.
	markPath := filepath.Join(config.CredentialsDirectory, tablestore.MarkFileName)
	mark, _ := os.ReadFile(markPath)
	enrollment, err := api.Enroll(ctx, client.EnrollmentRequest{
		Name: config.Name, Rack: config.Rack, TunnelAddress: config.TunnelAddress.String(), SigningRequest: string(requestPEM),
	})
	if err != nil {
		return 0, fmt.Errorf("enroll host %q: %w", config.Name, err)
	}
	if err := updateMark(config.CredentialsDirectory, mark, enrollment, keyPEM); err != nil {
		return 0, fmt.Errorf("host %q keeps its former credentials: %s: %w", config.Name, markPath, err)
	}
	addresses := addressFile{TunnelAddress: config.TunnelAddress, Controllers: enrollment.SwitchAddresses, EnrollmentID: rand.Text()}
	if err := writeAddressFile(config.CredentialsDirectory, addresses); err != nil {
		return 0, err
	}
	bundle := pki.Bundle{AuthorityPEM: []byte(enrollment.Authority), CertificatePEM: []byte(enrollment.Certificate), KeyPEM: keyPEM}
	if err := bundle.Save(config.CredentialsDirectory); err != nil {
		return enrollment.HostID, errors.Join(err, assignToDirectoryOwner(config.CredentialsDirectory))
	}
	return enrollment.HostID, bindCredentials(config.CredentialsDirectory)
}

// newEnrollmentSigningRequest proves the identity that the machine had at config.TunnelAddress, which a restore may have lost.
func newEnrollmentSigningRequest(config EnrollConfig) (keyPEM, requestPEM []byte, err error) {
	keyPEM, requestPEM, err = pki.NewSigningRequest()
	former := readEnrollment(config.CredentialsDirectory)
	if err == nil && former.credentials != nil && !former.isCopy() && former.addresses.TunnelAddress == config.TunnelAddress {
		requestPEM, err = former.credentials.AppendIdentityProof(requestPEM)
	}
	return keyPEM, requestPEM, err
}

// updateMark outdates a table that precedes enrollment.MinTableVersion. It refuses a cluster that is behind the host's table, because
// the switch's first message would supersede it. A replica of an earlier release sends no versions.
func updateMark(directory string, mark []byte, enrollment client.Enrollment, keyPEM []byte) error {
	pair, err := tls.X509KeyPair([]byte(enrollment.Certificate), keyPEM)
	if err != nil || enrollment.Version == 0 {
		return err
	}
	owner := newOwner(pair.Leaf, enrollment.HostID)
	if version := tablestore.DecodeMarkVersion(mark, owner); version > enrollment.Version {
		return fmt.Errorf("the host has version %d, but the cluster only %d: if the host was in a rehearsal of a restore, "+
			"stop its switch, delete this file and the state directory, and enroll with a new token", version, enrollment.Version)
	}
	return tablestore.RaiseMarkVersion(directory, owner, enrollment.MinTableVersion)
}

// bindCredentials makes directory the original of its credentials. The caller is in durable.RunExclusively.
func bindCredentials(directory string) error {
	installationID, _ := durable.GetDirectoryID(directory) // 0 binds them to no directory.
	return writeBinding(directory, installationID)
}

func writeBinding(directory string, installationID uint64) error {
	return errors.Join(pki.WriteBinding(directory, installationID), assignToDirectoryOwner(directory))
}

// assignToDirectoryOwner gives the files that root has written to the owner of the credentials directory or, if that is in the packaged
// service's directory, to the service. systemd changes owners only if the latter has another one.
func assignToDirectoryOwner(directory string) error {
	ownedPath := directory
	if parent := directory + "/.."; durable.IsSameFile(parent, serviceDirectory) {
		ownedPath = parent
	}
	var status syscall.Stat_t
	if err := syscall.Stat(ownedPath, &status); err != nil || os.Geteuid() != 0 || status.Uid == 0 {
		return err
	}
	return durable.ChangeOwner(directory, int(status.Uid), int(status.Gid))
}
