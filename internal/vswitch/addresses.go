package vswitch

import (
	"errors"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"norvale.example/fabric/internal/platform/durable"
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
	file, err := durable.ReadJSON[addressFile](filepath.Join(directory, addressFileName), addressFileFormatVersion)
	if errors.Is(err, os.ErrNotExist) {
		return addressFile{}, nil
	}
	return file, err
}

func writeAddressFile(directory string, file addressFile) error {
	file.FormatVersion = addressFileFormatVersion
	return durable.WriteJSON(filepath.Join(directory, addressFileName), file, 0o644)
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
