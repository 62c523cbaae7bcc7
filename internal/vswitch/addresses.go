package vswitch

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	// In the credentials directory the address file holds the result of enrollment.
	// In the state directory it holds a copy of that, with the latest list of replicas.
	addressFileName          = "addresses.json"
	addressFileFormatVersion = 1
	addressFileRetryInterval = time.Second
)

type addressFile struct {
	FormatVersion int            `json:"format_version"`
	TunnelAddress netip.AddrPort `json:"tunnel_address,omitzero"`
	Controllers   []string       `json:"controllers"`
	// FallbackControllers are the voters of a cluster with relays.
	FallbackControllers []string `json:"fallback_controllers,omitempty"`
	// TunnelAddressChecksum is optional. It detects damage that leaves a well-formed address.
	TunnelAddressChecksum uint32 `json:"tunnel_address_checksum,omitzero"`
	// EnrollmentID is random. It is empty if an earlier release enrolled the host.
	EnrollmentID string `json:"enrollment_id,omitzero"`
}

func (f *addressFile) computeChecksum() uint32 {
	text, _ := f.TunnelAddress.MarshalText() // Never fails, and is empty without an address.
	return crc32.ChecksumIEEE(text)
}

func (f *addressFile) validate() error {
	if stored := f.TunnelAddressChecksum; stored != 0 && stored != f.computeChecksum() {
		return fmt.Errorf("tunnel_address=%s does not match tunnel_address_checksum=%d", f.TunnelAddress, stored)
	}
	return validateReplicaAddresses(f.Controllers)
}

func validateReplicaAddresses(addresses []string) error {
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return err
		}
	}
	return nil
}

// readAddressFile returns the zero value if directory has no address file, and with an error.
func readAddressFile(directory string) (addressFile, error) {
	path := filepath.Join(directory, addressFileName)
	file, err := durable.ReadJSON[addressFile](path, addressFileFormatVersion)
	if errors.Is(err, os.ErrNotExist) {
		return addressFile{}, nil
	}
	if err != nil {
		return addressFile{}, err
	}
	if err := file.validate(); err != nil {
		return addressFile{}, fmt.Errorf("parse %s: %w", path, err)
	}
	return file, nil
}

func writeAddressFile(directory string, file addressFile) error {
	file.FormatVersion, file.TunnelAddressChecksum = addressFileFormatVersion, file.computeChecksum()
	return durable.WriteJSON(filepath.Join(directory, addressFileName), file, 0o644)
}

// An addressSet holds the addresses with which a switch runs. It saves those that no flag states, so that a restart
// succeeds even when every enrolled replica has been replaced, or the enrolled address file is damaged.
type addressSet struct {
	tunnelAddress netip.AddrPort
	replicas      []string
	// formerReplicas are those of replicas that only the enrollment names.
	formerReplicas []string

	config      Config
	saved       addressFile // The intended content of the file in the state directory.
	failureTime time.Time   // Of the last write of that file, or zero if it succeeded.
}

// loadAddresses takes each address from the flags, the enrollment, the state directory or table, in that order.
func loadAddresses(config Config, enrolled *enrollment, table *flowtable.Table) (*addressSet, error) {
	if err := validateReplicaAddresses(config.ReplicaAddresses); err != nil {
		return nil, fmt.Errorf("--controllers: %w", err)
	}
	saved, err := readAddressFile(config.StateDirectory)
	if err != nil {
		config.Logger.Warn("ignoring the saved addresses", "error", err)
	}
	// The former enrollment may have been in another cluster with the same authority, which a Hello can supersede.
	if enrollmentID := enrolled.addresses.EnrollmentID; enrollmentID != "" && enrollmentID != saved.EnrollmentID {
		if saved.EnrollmentID != "" || !isSavedAfterEnrollment(config) { // An earlier release saves no id.
			saved = addressFile{}
		}
		saved.EnrollmentID = enrollmentID
	}
	set := &addressSet{config: config, saved: saved, replicas: config.ReplicaAddresses}
	set.tunnelAddress = cmp.Or(config.Datapath.TunnelAddress, enrolled.addresses.TunnelAddress, saved.TunnelAddress)
	if !set.tunnelAddress.IsValid() {
		set.tunnelAddress = findTunnelAddress(table)
	}
	if len(set.replicas) == 0 {
		set.replicas = enrolled.addresses.Controllers
	}
	if !config.UseStaticReplicas {
		if len(saved.Controllers) > 0 && len(config.ReplicaAddresses) == 0 {
			isMember := func(address string) bool { return slices.Contains(saved.Controllers, address) }
			set.formerReplicas = slices.DeleteFunc(slices.Clone(set.replicas), isMember)
		}
		set.replicas = slices.Concat(set.replicas, saved.Controllers)
	}
	if !set.tunnelAddress.IsValid() || len(set.replicas) == 0 && table.Version() == 0 {
		missing := errors.New("--controllers and --tunnel-address are required unless enrollment saved them")
		return nil, errors.Join(enrolled.addressesErr, missing)
	}
	if len(set.replicas) == 0 {
		config.Logger.Error("no replica address is known; restore addresses.json, restart with --controllers or enroll again")
	}
	return set, nil
}

func isSavedAfterEnrollment(config Config) bool {
	saved, savedErr := os.Stat(filepath.Join(config.StateDirectory, addressFileName))
	enrolled, enrolledErr := os.Stat(filepath.Join(config.CredentialsDirectory, addressFileName))
	return savedErr == nil && enrolledErr == nil && saved.ModTime().After(enrolled.ModTime())
}

// findTunnelAddress returns the address in the binding of a local port. It is invalid if there is none.
func findTunnelAddress(table *flowtable.Table) netip.AddrPort {
	for _, portID := range table.ListChangedLocalPorts(flowtable.NewTable(table.HostID())) {
		endpoint, _ := table.GetLocalEndpoint(portID)
		for _, binding := range endpoint.Bindings[:endpoint.BindingCount] {
			if binding.HostID == table.HostID() {
				return binding.TunnelAddress
			}
		}
	}
	return netip.AddrPort{}
}

func (s *addressSet) saveReplicas(addresses, fallbackAddresses []string) {
	isNew := func(address string) bool {
		return !slices.Contains(s.config.ReplicaAddresses, address) && !slices.Contains(s.saved.Controllers, address)
	}
	isRemoved := func(address string) bool { return !slices.Contains(addresses, address) }
	isUnchanged := !slices.ContainsFunc(addresses, isNew) && !slices.ContainsFunc(s.saved.Controllers, isRemoved) &&
		slices.Equal(fallbackAddresses, s.saved.FallbackControllers)
	s.saved.FallbackControllers = fallbackAddresses
	if !isUnchanged || cmp.Or(s.config.Datapath.TunnelAddress, s.saved.TunnelAddress) != s.tunnelAddress {
		s.saveFile(addresses)
	}
}

func (s *addressSet) saveFile(addresses []string) {
	// The host may have enrolled again in this cluster since the start.
	enrolled, _ := readAddressFile(s.config.CredentialsDirectory)
	members := slices.Concat(s.saved.Controllers, addresses)
	if slices.ContainsFunc(enrolled.Controllers, func(address string) bool { return slices.Contains(members, address) }) {
		s.saved.EnrollmentID = enrolled.EnrollmentID
	}
	s.saved.TunnelAddress, s.saved.Controllers = s.tunnelAddress, addresses
	s.writeFile()
}

func (s *addressSet) writeFile() {
	s.saved.EnrollmentID = cmp.Or(s.saved.EnrollmentID, "unknown") // Only an earlier release saves none.
	err := writeAddressFile(s.config.StateDirectory, s.saved)
	if err == nil {
		s.failureTime = time.Time{}
		return
	}
	if s.failureTime.IsZero() {
		s.config.Logger.Warn("cannot save the replica addresses", "error", err)
	}
	s.failureTime = time.Now()
}

// repairFile writes the file again if it was removed, or if its last write failed at least retryInterval ago.
func (s *addressSet) repairFile(retryInterval time.Duration) {
	isDue := time.Since(s.failureTime) >= retryInterval
	if s.failureTime.IsZero() {
		_, err := os.Stat(filepath.Join(s.config.StateDirectory, addressFileName))
		isDue = err != nil && s.saved.TunnelAddress.IsValid()
	}
	if isDue {
		s.writeFile()
	}
}

// An addressRepairingStore follows each write of the table, which recreates the state directory, with a repair of the address file.
type addressRepairingStore struct {
	*tablestore.Store
	addresses *addressSet
}

func (s addressRepairingStore) Save(state tablestore.State, delta *flowtable.Delta) error {
	defer s.addresses.repairFile(addressFileRetryInterval)
	return s.Store.Save(state, delta)
}

func (s addressRepairingStore) Rewrite(state tablestore.State) error {
	defer s.addresses.repairFile(0)
	return s.Store.Rewrite(state)
}
