package vswitch

import (
	"context"
	"fmt"
	"net/netip"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/wire/pki"
)

// EnrollConfig describes a host that joins the fabric.
type EnrollConfig struct {
	Name, Rack           string
	TunnelAddress        netip.AddrPort
	CredentialsDirectory string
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
	keyPEM, requestPEM, err := pki.NewSigningRequest()
	if err != nil {
		return 0, err
	}
	enrollment, err := api.Enroll(ctx, client.EnrollmentRequest{
		Name: config.Name, Rack: config.Rack, TunnelAddress: config.TunnelAddress.String(), SigningRequest: string(requestPEM),
	})
	if err != nil {
		return 0, fmt.Errorf("enroll host %q: %w", config.Name, err)
	}
	addresses := addressFile{TunnelAddress: config.TunnelAddress, Controllers: enrollment.SwitchAddresses}
	if err := writeAddressFile(config.CredentialsDirectory, addresses); err != nil {
		return 0, err
	}
	bundle := pki.Bundle{AuthorityPEM: []byte(enrollment.Authority), CertificatePEM: []byte(enrollment.Certificate), KeyPEM: keyPEM}
	return enrollment.HostID, bundle.Save(config.CredentialsDirectory)
}
