package vswitch

import (
	"encoding/pem"
	"os"
	"path/filepath"

	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/wire/pki"
)

// identityProofFileName is in the state directory, so that the table's owner can be proved without the credentials directory.
const identityProofFileName = "identity-proof.pem"

// saveIdentityProof does nothing for damaged or copied credentials.
func saveIdentityProof(config Config, enrolled *enrollment) error {
	if enrolled.credentials == nil || enrolled.isCopy() {
		return nil
	}
	proofPEM, err := enrolled.credentials.SignAddressProof(config.Datapath.TunnelAddress.String())
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(config.StateDirectory, identityProofFileName), proofPEM, 0o600)
}

// newEnrollmentSigningRequest proves the identity that the machine had at config.TunnelAddress, which a restore may have lost.
func newEnrollmentSigningRequest(config EnrollConfig) (keyPEM, requestPEM []byte, err error) {
	keyPEM, requestPEM, err = pki.NewSigningRequest()
	switch former := readEnrollment(config.CredentialsDirectory); {
	case err != nil || former.isCopy():
	case former.credentials != nil && former.addresses.TunnelAddress == config.TunnelAddress:
		requestPEM, err = former.credentials.AppendIdentityProof(requestPEM)
	default:
		stored, _ := os.ReadFile(filepath.Join(config.StateDirectory, identityProofFileName))
		if block, _ := pem.Decode(stored); block != nil { // A missing or damaged file must not fail the enrollment.
			requestPEM = append(requestPEM, pem.EncodeToMemory(block)...)
		}
	}
	return keyPEM, requestPEM, err
}
