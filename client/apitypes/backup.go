package apitypes

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// DirectoryProofHeader carries the result of ComputeDirectoryProof in a request for a stale backup.
const DirectoryProofHeader = "Fabric-Directory-Proof"

// ComputeDirectoryProof shows that the holder of token can read ca-key.pem, whose content is authorityKeyFile.
func ComputeDirectoryProof(authorityKeyFile []byte, token string) string {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write(authorityKeyFile)
	return hex.EncodeToString(mac.Sum(nil))
}

// A RestoreReport describes the latest restore from a backup.
type RestoreReport struct {
	BackupVersion     uint64             `json:"backup_version" doc:"The last version in the backup. Later versions below version were discarded."`
	Version           uint64             `json:"version" doc:"The first version of the restored cluster."`
	Held              bool               `json:"held" doc:"No switch is reconciled until the operation restore_release is committed."`
	Hosts             []HostImpact       `json:"hosts" doc:"Every host whose certificate is valid, and what reconciling it now would change."`
	DisconnectedPorts []DisconnectedPort `json:"disconnected_ports" doc:"The ports whose guests would lose their network, on the switches that answered."`
	RevivedPorts      []RevivedPort      `json:"revived_ports,omitzero" doc:"The ports that are disabled, fenced, unbound or deleted on a switch that answered, but not in the restored state. They do not block the release."`
	AddedRules        []string           `json:"added_rules,omitzero" doc:"While held: each rule of a network that no answering switch holds, as tenant/network/rule. It may have been revoked after the backup."`
	Tokens            []Token            `json:"tokens" doc:"Every token. One that was revoked after the backup is valid again."`

	DisabledPublicIPs []RestoredAddress `json:"disabled_public_ips,omitzero" doc:"The public IPs that are disabled, or that the release disables because no gateway's table confirms them. They do not block the release."`
	LostPublicIPs     []RestoredAddress `json:"lost_public_ips,omitzero" doc:"While held: the allocations that a gateway has, and the restored state lacks."`
}

// A RestoredAddress is a public IP in which a restored state differs from the gateways.
type RestoredAddress struct {
	Address string `json:"address"`
	Tenant  string `json:"tenant,omitzero" doc:"Absent if the restored state lacks the tenant."`
	Name    string `json:"name,omitzero" doc:"Absent if the restored state lacks the public IP."`
}

// Values of DisconnectedPort.Change.
const (
	PortChangeRemoved     = "removed"
	PortChangeMoved       = "moved"
	PortChangeUnbound     = "unbound"
	PortChangeReaddressed = "readdressed" // The MAC differs, or an IP address is lost.
	PortChangeDisabled    = "disabled"
	PortChangeFenced      = "fenced"
)

// A DisconnectedPort is a port that works on a switch now, and would not work there in the restored state.
type DisconnectedPort struct {
	ID           uint64 `json:"id"`
	Name         string `json:"name,omitzero" doc:"tenant/port. Absent if the restored state lacks the port, because switches store no port names."`
	Network      string `json:"network,omitzero" doc:"tenant/network. Absent if the restored state lacks the network."`
	MAC          string `json:"mac"`
	IP           string `json:"ip"`
	Host         string `json:"host" doc:"The host whose switch has the port now."`
	Change       string `json:"change" enum:"removed,moved,unbound,readdressed,disabled,fenced"`
	RestoredHost string `json:"restored_host,omitzero" doc:"The port's host in the restored state."`
}

// String identifies the port and its change.
func (p DisconnectedPort) String() string {
	text := fmt.Sprintf("%s (%s, %s) on %s: %s", cmp.Or(p.Name, fmt.Sprint("id ", p.ID)), p.IP, p.MAC, p.Host, p.Change)
	if p.Change == PortChangeMoved {
		text += " to " + p.RestoredHost
	} else if p.Change == PortChangeRemoved && p.Network != "" {
		text += " from " + p.Network
	}
	return text
}

// Values of RevivedPort.Change.
const (
	PortChangeEnabled  = "enabled"
	PortChangeUnfenced = "unfenced"
	PortChangeBound    = "bound" // The port was unbound or deleted.
)

// A RevivedPort is a port that the release of a restore would enable or bind, or whose host it would unfence.
type RevivedPort struct {
	Name   string `json:"name" doc:"tenant/port."`
	Change string `json:"change" enum:"enabled,unfenced,bound"`
	Host   string `json:"host,omitzero" doc:"If change is unfenced or bound: the host that would lose its fence, or get the port."`
}

// String identifies the port and its change.
func (p RevivedPort) String() string {
	if p.Host == "" {
		return p.Name + ": " + p.Change
	}
	return fmt.Sprintf("%s on %s: %s", p.Name, p.Host, p.Change)
}

// A FenceResult lists the replicas of the backed-up cluster that did not confirm that they have stopped.
type FenceResult struct {
	Unreachable []Replica `json:"unreachable"`
	// Skipped is the part of Unreachable that runs and was not asked to stop: no switch has dialed the restored cluster, so
	// it may be a rehearsal. FenceOptions.Force stops them.
	Skipped []Replica `json:"skipped,omitzero"`
}
