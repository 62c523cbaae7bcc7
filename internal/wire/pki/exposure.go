package pki

import (
	"bytes"
	"context"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"norvale.example/fabric/internal/platform/durable"
)

// extractCertificates returns the certificates of a PEM file without its other blocks and text.
func extractCertificates(content []byte) (certificatesPEM []byte) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			certificatesPEM = append(certificatesPEM, pem.EncodeToMemory(block)...)
		}
	}
	return certificatesPEM
}

// RemoveExposedKey reports and removes a private key in the node's AuthorityFileName, which is public.
// Earlier releases copied an operator's combined PEM file to every node.
func (credentials *Credentials) RemoveExposedKey(ctx context.Context, logger *slog.Logger) {
	if !bytes.Contains(credentials.GetAuthorityPEM(), []byte("PRIVATE KEY-----")) {
		return
	}
	directory := credentials.directory
	path := filepath.Join(directory, AuthorityFileName)
	logger.Error("the CA certificate file has a private key, as may its copies on hosts and clients; rotate the CA", "path", path)
	if err := durable.RunExclusively(ctx, directory, func() error {
		if durable.IsSameFile(path, filepath.Join(directory, AuthorityKeyFileName)) {
			return fmt.Errorf("%s is a link to the same file", AuthorityKeyFileName)
		}
		content, err := os.ReadFile(path) // An enrollment may have replaced the loaded file.
		if err != nil {
			return err
		}
		return writeFile(directory, AuthorityFileName, extractCertificates(content), 0o644)
	}); err != nil {
		logger.Error("cannot remove the private key", "path", path, "error", err)
	}
}
