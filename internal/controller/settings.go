package controller

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"strings"
	"unicode"

	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/consensus/membership"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/wire/pki"
)

// The entries of a data directory, beside the credential files of package pki.
const (
	// SettingsFileName is written last, so its presence marks a complete data directory.
	SettingsFileName = "replica.json"
	// TokenFileName holds the first administrator token. The replica never reads it.
	TokenFileName = "admin-token"
	// ConsensusDirectoryName holds the Raft log and snapshots. A replica that loses it rejoins by itself.
	ConsensusDirectoryName = "raft"
	// HistoryDirectoryName holds the history. A replica that loses it fetches it from the others.
	HistoryDirectoryName = "history"
	// UsageDirectoryName holds the usage records. A voter that loses it fetches them from the others.
	UsageDirectoryName = "usage"
)

// The default TCP ports.
const (
	DefaultAPIPort    = 7443
	DefaultPeerPort   = 7444
	DefaultSwitchPort = 7445
)

const settingsFormatVersion = 1

var broadcastAddress = netip.MustParseAddr("255.255.255.255")

// Settings identify a replica. They are stored in its data directory.
type Settings struct {
	FormatVersion int        `json:"format_version"`
	Name          string     `json:"name"`
	Address       netip.Addr `json:"address"`
	APIPort       uint16     `json:"api_port"`
	PeerPort      uint16     `json:"peer_port"`
	SwitchPort    uint16     `json:"switch_port"`
	// SwitchIP, if set, replaces Address for the switch listener.
	SwitchIP netip.Addr `json:"switch_ip,omitzero"`
	// DNSNames are further names or addresses for which the API's certificate is valid.
	DNSNames []string `json:"dns_names"`
	// IsRelay marks a replica that serves switches and never votes.
	IsRelay bool `json:"relay,omitzero"`
	// Seeds are the peer addresses of the last known members, except relays.
	Seeds []string `json:"seeds"`
	// ExpectedReplicaCount, if above 1, makes the first replica refuse requests until the cluster has had that many voters.
	ExpectedReplicaCount int `json:"expected_replicas,omitzero"`
	// CompletionIndex is the log index at which it had them, or 0.
	CompletionIndex uint64 `json:"completion_index,omitzero"`
}

func loadSettings(directory string) (Settings, error) {
	settings, err := durable.ReadJSON[Settings](filepath.Join(directory, SettingsFileName), settingsFormatVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return Settings{}, fmt.Errorf("data directory %q has no %s: run `fabric-controller init` or `fabric-controller join` first",
			directory, SettingsFileName)
	} else if err != nil {
		return Settings{}, err
	}
	return settings, settings.validate()
}

func (s Settings) save(directory string) error {
	s.FormatVersion = settingsFormatVersion
	return durable.WriteJSON(filepath.Join(directory, SettingsFileName), s, 0o644)
}

func (s Settings) validate() error {
	switch {
	case s.Name == "":
		return errors.New("the replica's name is empty")
	case !s.Address.IsValid() || s.Address.IsUnspecified() || s.Address.IsMulticast() || (s.FormatVersion == 0 && s.Address == broadcastAddress):
		return fmt.Errorf("invalid replica address %s: expected the IP address at which replicas and switches reach this machine",
			s.Address)
	case s.FormatVersion == 0 && (s.Address.Is4In6() || s.SwitchIP.Is4In6()): // Stored settings must still open.
		return fmt.Errorf("invalid replica address %s or switch address %s: write an IPv4-mapped address as plain IPv4",
			s.Address, cmp.Or(s.SwitchIP, s.Address))
	case s.FormatVersion == 0 && (s.SwitchIP.IsUnspecified() || s.SwitchIP.IsMulticast() || s.SwitchIP == broadcastAddress):
		return fmt.Errorf("invalid switch address %s: expected the IP address at which switches reach this machine", s.SwitchIP)
	case s.FormatVersion == 0 && strings.ContainsFunc(strings.Join(s.DNSNames, ""), func(r rune) bool { return r > unicode.MaxASCII }):
		return fmt.Errorf("invalid DNS name in %q: expected ASCII, with an internationalized name in its xn-- form", s.DNSNames)
	case s.ExpectedReplicaCount < 0 || s.ExpectedReplicaCount > membership.MaxMemberCount:
		return fmt.Errorf("invalid expected replica count %d: expected at most %d, and not negative", s.ExpectedReplicaCount,
			membership.MaxMemberCount)
	case min(s.APIPort, s.PeerPort, s.SwitchPort) == 0 || s.APIPort == s.PeerPort || s.APIPort == s.SwitchPort ||
		s.PeerPort == s.SwitchPort:
		return fmt.Errorf("invalid API, peer and switch ports %d, %d and %d: expected three different non-zero ports",
			s.APIPort, s.PeerPort, s.SwitchPort)
	}
	return nil
}

func (s Settings) getMember() consensus.Member {
	return consensus.Member{
		Name:          s.Name,
		APIAddress:    netip.AddrPortFrom(s.Address, s.APIPort).String(),
		PeerAddress:   netip.AddrPortFrom(s.Address, s.PeerPort).String(),
		SwitchAddress: netip.AddrPortFrom(cmp.Or(s.SwitchIP, s.Address), s.SwitchPort).String(),
		Relay:         s.IsRelay,
	}
}

func (s Settings) getSubject() pki.Subject {
	return pki.Subject{
		Identity:  pki.Identity{Role: pki.RoleReplica, Name: s.Name},
		Addresses: append([]string{s.Address.String()}, s.DNSNames...),
	}
}
