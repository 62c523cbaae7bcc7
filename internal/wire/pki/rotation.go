package pki

import (
	"bytes"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"slices"
)

// A Phase is the state of the replacement of a cluster's CA. Any two nodes in adjacent phases accept each other
// (docs/development/authority.md).
type Phase string

// The phases, in the order of a rotation, which ends in PhaseSteady.
const (
	PhaseSteady Phase = "steady"
	// PhasePrepared also trusts the next CA, which signs nothing yet.
	PhasePrepared Phase = "prepared"
	// PhaseReissued signs with the new CA. What a node or client without it must verify is still signed by the former one.
	PhaseReissued Phase = "reissued"
)

// rotationBlockType is the PEM block of a rotationRecord. It follows the key, so one rename, a join and a backup carry all of a step.
const rotationBlockType = "FABRIC AUTHORITY ROTATION"

// A rotationRecord is what a keyring has beside the signer's key and the cluster id. It is absent before the first step.
type rotationRecord struct {
	Step  uint64 `json:"step"`
	Phase Phase  `json:"phase"`
	// These two keep the values that derived from the first CA.
	HostKeyID []byte `json:"host_key_id"`
	PublicID  []byte `json:"public_id"`

	CertificatePEM      string `json:"certificate"`
	OtherCertificatePEM string `json:"other_certificate,omitempty"`
	OtherKeyPEM         string `json:"other_key,omitempty"`
}

// A keyring is the immutable content of an Authority at one step.
type keyring struct {
	*issuer // It signs the certificates of nodes.
	// other is the next CA in PhasePrepared, the former one in PhaseReissued, and otherwise nil.
	other *issuer
	step  uint64
	phase Phase

	clusterID string
	// hostKeyID is the authority key identifier of host certificates. Switches of every release derive the owner of their devices
	// and their tunnel tag from it.
	hostKeyID []byte
	publicID  []byte
	trustPEM  []byte // The certificates of the issuer, and then of other.
	keyPEM    []byte
}

// parseKeyring takes the content of AuthorityFileName and AuthorityKeyFileName. After a rotation, the former may be a step behind.
func parseKeyring(certificatePEM, keyPEM []byte) (_ *keyring, err error) {
	k := &keyring{phase: PhaseSteady, clusterID: string(findBlock(keyPEM, clusterBlockType)), keyPEM: keyPEM}
	encoded := findBlock(keyPEM, rotationBlockType)
	if encoded == nil {
		if k.issuer, err = parseIssuer(certificatePEM, keyPEM); err != nil {
			return nil, err
		}
		k.hostKeyID, k.publicID, k.trustPEM = k.certificate.SubjectKeyId, k.deriveSecret("public cluster id" + k.clusterID)[:16], k.certificatePEM
		if k.clusterID != "" {
			k.hostKeyID = []byte(k.clusterID)
		}
		return k, nil
	}
	var record rotationRecord
	if err := json.Unmarshal(encoded, &record); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", AuthorityKeyFileName, err)
	}
	k.step, k.phase, k.hostKeyID, k.publicID = record.Step, record.Phase, record.HostKeyID, record.PublicID
	if k.issuer, err = parseIssuer([]byte(record.CertificatePEM), keyPEM); err != nil {
		return nil, err
	}
	if renewed, err := parseIssuer(certificatePEM, keyPEM); err == nil && renewed.certificate.NotAfter.After(k.certificate.NotAfter) {
		k.issuer = renewed // An operator has extended the CA's certificate.
	}
	k.trustPEM = k.certificatePEM
	if k.phase != PhaseSteady {
		if k.other, err = parseIssuer([]byte(record.OtherCertificatePEM), []byte(record.OtherKeyPEM)); err != nil {
			return nil, err
		}
		k.trustPEM = slices.Concat(k.certificatePEM, k.other.certificatePEM)
	}
	return k, nil
}

func findBlock(content []byte, blockType string) []byte {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == blockType {
			return block.Bytes
		}
	}
	return nil
}

// listIssuers returns the signer, and then the other CA if there is one.
func (k *keyring) listIssuers() []*issuer {
	if k.other == nil {
		return []*issuer{k.issuer}
	}
	return []*issuer{k.issuer, k.other}
}

// getPublicIssuer returns the CA that every host and API client trusts.
func (k *keyring) getPublicIssuer() *issuer {
	if k.phase == PhaseReissued {
		return k.other
	}
	return k.issuer
}

// encodeNextStep returns the key file of the step after k.
func (k *keyring) encodeNextStep(phase Phase, signer, other *issuer) ([]byte, error) {
	record := rotationRecord{Step: k.step + 1, Phase: phase, HostKeyID: k.hostKeyID, PublicID: k.publicID, CertificatePEM: string(signer.certificatePEM)}
	if other != nil {
		record.OtherCertificatePEM, record.OtherKeyPEM = string(other.certificatePEM), string(other.plainKeyPEM)
	}
	encoded, err := json.Marshal(record)
	keyPEM := signer.plainKeyPEM
	if k.clusterID != "" {
		keyPEM = slices.Concat(keyPEM, encodePEM(clusterBlockType, []byte(k.clusterID)))
	}
	return slices.Concat(keyPEM, encodePEM(rotationBlockType, encoded)), err
}

// GetStep returns the number of steps that rotations have taken, and the phase after the last.
func (authority *Authority) GetStep() (step uint64, phase Phase) {
	k := authority.keyring.Load()
	return k.step, k.phase
}

// ListCertificates returns the certificate of the CA that signs, and then that of the next or the former one, if any.
func (authority *Authority) ListCertificates() (certificates []*x509.Certificate) {
	for _, listed := range authority.keyring.Load().listIssuers() {
		certificates = append(certificates, listed.certificate)
	}
	return certificates
}

// BuildNextStep returns the argument of Advance that enters phase. It changes nothing. PhasePrepared takes the next CA, or nil to generate
// one, and may be repeated with another.
func (authority *Authority) BuildNextStep(phase Phase, next *Authority) (keyPEM []byte, err error) {
	switch k := authority.keyring.Load(); {
	case phase == PhasePrepared && k.phase != PhaseReissued:
		if next == nil {
			if next, err = NewNamedAuthority(fmt.Sprintf("%s %d", generatedName, k.step+1)); err != nil {
				return nil, err
			}
		}
		other := next.keyring.Load().issuer
		if other.key.Equal(k.key) || bytes.Equal(other.certificate.RawSubject, k.certificate.RawSubject) {
			return nil, fmt.Errorf("the next CA needs another key and another subject than the current one, %q", k.certificate.Subject)
		}
		return k.encodeNextStep(phase, k.issuer, other)
	case phase == PhaseReissued && k.phase == PhasePrepared:
		return k.encodeNextStep(phase, k.other, k.issuer)
	case phase == PhaseSteady && k.phase == PhaseReissued:
		return k.encodeNextStep(phase, k.issuer, nil)
	default:
		return nil, fmt.Errorf("the phase %s cannot follow the phase %s", phase, k.phase)
	}
}

// Advance makes the authority continue with a result of BuildNextStep, unless it has that step or a later one. It writes no file.
func (authority *Authority) Advance(keyPEM []byte) error {
	next, err := parseKeyring(nil, keyPEM)
	for current := authority.keyring.Load(); err == nil && current.step < next.step; current = authority.keyring.Load() {
		authority.keyring.CompareAndSwap(current, next)
	}
	return err
}

// CheckSuccessor returns an error unless successor is the authority of the same cluster, at the same step or a later one.
func (authority *Authority) CheckSuccessor(successor *Authority) error {
	k, next := authority.keyring.Load(), successor.keyring.Load()
	switch {
	case !bytes.Equal(k.publicID, next.publicID):
		return fmt.Errorf("it belongs to cluster %x, expected %x", next.publicID, k.publicID)
	case next.step < k.step:
		return fmt.Errorf("it has rotation step %d, expected at least %d", next.step, k.step)
	default:
		return nil
	}
}

// findIssuer returns the CA that certificate names, or else the signer.
func (k *keyring) findIssuer(certificate *x509.Certificate) *issuer {
	if k.other != nil && bytes.Equal(certificate.RawIssuer, k.other.certificate.RawSubject) {
		return k.other
	}
	return k.issuer
}
