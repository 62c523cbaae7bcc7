package vswitch

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"norvale.example/fabric/internal/durable"
)

const (
	// In the credentials directory the address file holds the result of enrollment.
	// In the state directory it holds the latest list of replicas.
	addressFileName          = "addresses.json"
	addressFileFormatVersion = 1
)

type addressFile struct {
	FormatVersion int            `json:"format_version"`
	TunnelAddress netip.AddrPort `json:"tunnel_address,omitzero"`
	Controllers   []string       `json:"controllers"`
}

// readAddressFile returns the zero value if directory has no address file.
func readAddressFile(directory string) (addressFile, error) {
	var file addressFile
	path := filepath.Join(directory, addressFileName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &file)
	}
	switch {
	case errors.Is(err, os.ErrNotExist):
		return addressFile{}, nil
	case err != nil:
		return addressFile{}, fmt.Errorf("read %s: %w", path, err)
	case file.FormatVersion != addressFileFormatVersion:
		return addressFile{}, fmt.Errorf("read %s: format_version=%d, expected %d", path, file.FormatVersion, addressFileFormatVersion)
	default:
		return file, nil
	}
}

func writeAddressFile(directory string, file addressFile) error {
	file.FormatVersion = addressFileFormatVersion
	content, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(directory, addressFileName), append(content, '\n'), 0o644)
}

// A memberList remembers replicas that joined after the switch was configured,
// so that a restart succeeds even when every configured replica has been replaced.
type memberList struct {
	stateDirectory string
	configured     []string
	// known holds the configured and the saved addresses.
	known  []string
	logger *slog.Logger
}

func loadMemberList(config Config) *memberList {
	if config.UseStaticReplicas {
		return &memberList{known: config.ReplicaAddresses}
	}
	saved, err := readAddressFile(config.StateDirectory)
	if err != nil {
		config.Logger.Warn("ignoring the saved replica addresses", "error", err)
	}
	return &memberList{config.StateDirectory, config.ReplicaAddresses, slices.Concat(config.ReplicaAddresses, saved.Controllers), config.Logger}
}

func (m *memberList) saveAddresses(addresses []string) {
	if !slices.ContainsFunc(addresses, func(address string) bool { return !slices.Contains(m.known, address) }) {
		return
	}
	if err := writeAddressFile(m.stateDirectory, addressFile{Controllers: addresses}); err != nil {
		m.logger.Warn("cannot save the replica addresses", "error", err)
		return
	}
	m.known = slices.Concat(m.configured, addresses)
}
