package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"net/netip"
)

const grantVersionSize = 8

// A Grant is the authority's statement that a port was bound to an unfenced host at some version. It consists of
// that version in big-endian order, and a signature. It omits the port id and the host's tunnel address, which the verifier knows.
type Grant []byte

// GetVersion returns the version that g claims, or 0 if g is too short.
func (g Grant) GetVersion() uint64 {
	if len(g) < grantVersionSize {
		return 0
	}
	return binary.BigEndian.Uint64(g)
}

// formatGrantText returns a text that is no DER sequence, so that its signature is invalid for any certificate.
func formatGrantText(clusterID string, portID uint64, tunnelAddress netip.AddrPort, version uint64) []byte {
	return fmt.Appendf(nil, "fabric grant 1: cluster %q, port %d, at %s, version %d", clusterID, portID, tunnelAddress, version)
}

// SignGrant states that portID is bound to the host at tunnelAddress in version.
func (authority *Authority) SignGrant(portID uint64, tunnelAddress netip.AddrPort, version uint64) (Grant, error) {
	k := authority.keyring.Load()
	text := formatGrantText(k.clusterID, portID, tunnelAddress, version)
	value, err := crypto.SignMessage(k.getPublicIssuer().key, rand.Reader, text, crypto.SHA256)
	if err != nil {
		return nil, fmt.Errorf("sign grant of port_id=%d: %w", portID, err)
	}
	return append(binary.BigEndian.AppendUint64(nil, version), value...), nil
}

// VerifyGrant returns an error unless grant is a result of SignGrant for portID and tunnelAddress in the node's cluster.
func (credentials *Credentials) VerifyGrant(grant Grant, portID uint64, tunnelAddress netip.AddrPort) error {
	if len(grant) < grantVersionSize {
		return fmt.Errorf("grant has size=%d, expected at least %d", len(grant), grantVersionSize)
	}
	text := formatGrantText(credentials.clusterID, portID, tunnelAddress, grant.GetVersion())
	var err error
	for _, authority := range credentials.trust.Load().certificates {
		if err = authority.CheckSignature(x509.ECDSAWithSHA256, text, grant[grantVersionSize:]); err == nil {
			break
		}
	}
	return err
}
