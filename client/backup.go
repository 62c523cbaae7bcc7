package client

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// restoreTimeout extends the attempts of requests that contact every switch or former replica.
const restoreTimeout = time.Minute

// SnapshotOptions configure DownloadSnapshot.
type SnapshotOptions struct {
	// Stale accepts the state of a replica that has no quorum. It may lack the latest versions.
	// The client must run on that replica's machine.
	Stale bool
	// DataDirectory is that replica's data directory, which the client must be able to read for Stale.
	// Empty means $FABRIC_DATA_DIRECTORY, or else /var/lib/fabric-controller.
	DataDirectory string
}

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

// IsRestoreRelease reports whether the operation releases a restore, under either of its names.
func (o Operation) IsRestoreRelease() bool {
	return o.Type == OperationRestoreRelease || o.Type == OperationRestoreConfirm
}

// getReleaseTimeout returns how long a replica may query switches before it proposes operations.
func getReleaseTimeout(operations []Operation) time.Duration {
	if slices.ContainsFunc(operations, Operation.IsRestoreRelease) {
		return restoreTimeout
	}
	return 0
}

// A FenceResult lists the replicas of the backed-up cluster that did not confirm that they have stopped.
type FenceResult struct {
	Unreachable []Replica `json:"unreachable"`
	// Skipped is the part of Unreachable that runs and was not asked to stop: no switch has dialed the restored cluster, so
	// it may be a rehearsal. FenceOptions.Force stops them.
	Skipped []Replica `json:"skipped,omitzero"`
}

// ErrDownloadInterrupted means that a replica failed after it had sent a part of a backup. Another call, with an empty
// destination, uses the next replica.
var ErrDownloadInterrupted = errors.New("the transfer was interrupted")

// DownloadSnapshot writes a backup of the cluster to destination. It contains the CA's private key.
func (c *Client) DownloadSnapshot(ctx context.Context, destination io.Writer, options SnapshotOptions) error {
	r := request{path: buildPath("snapshot"), streaming: true}
	r.setParameter("stale", strconv.FormatBool(options.Stale))
	var proofErr error // A replica with a quorum needs no proof.
	if options.Stale {
		directory := cmp.Or(options.DataDirectory, os.Getenv("FABRIC_DATA_DIRECTORY"), "/var/lib/fabric-controller")
		var keyFile []byte
		if keyFile, proofErr = os.ReadFile(filepath.Join(directory, "ca-key.pem")); proofErr == nil {
			r.header = http.Header{DirectoryProofHeader: {ComputeDirectoryProof(keyFile, strings.TrimSpace(c.config.Token))}}
		}
	}
	// A retry would append to the partial copy, so an error in the body is kept from send.
	var copyErr error
	err := c.send(ctx, r, func(body io.Reader) error {
		_, copyErr = io.Copy(destination, readerFunc(func(buffer []byte) (int, error) {
			size, err := body.Read(buffer)
			if err != nil && !errors.Is(err, io.EOF) {
				err = fmt.Errorf("%w: %w", ErrDownloadInterrupted, err)
			}
			return size, err
		}))
		return nil
	})
	if copyErr != nil {
		return fmt.Errorf("download snapshot: %w", copyErr)
	}
	if proofErr != nil && HasStatus(err, http.StatusForbidden) {
		return fmt.Errorf("%w; %w", err, proofErr)
	}
	return err
}

// GetRestoreReport returns what releasing the latest restore would change.
func (c *Client) GetRestoreReport(ctx context.Context) (RestoreReport, error) {
	return call[RestoreReport](ctx, c, request{path: buildPath("restore"), wait: restoreTimeout})
}

// FenceFormerReplicas permanently stops the replicas of the cluster whose backup was restored.
// It fails with status 409, and stops none, if that cluster has a quorum.
func (c *Client) FenceFormerReplicas(ctx context.Context) (FenceResult, error) {
	return c.FenceFormerReplicasWithOptions(ctx, FenceOptions{})
}

// FenceOptions configure FenceFormerReplicasWithOptions.
type FenceOptions struct {
	// Force also stops a former cluster that has a quorum, or whose switches have not dialed the restored one. That
	// discards its changes since the backup.
	Force bool
}

// FenceFormerReplicasWithOptions is FenceFormerReplicas with options.
func (c *Client) FenceFormerReplicasWithOptions(ctx context.Context, options FenceOptions) (FenceResult, error) {
	target, err := c.findLatestCluster(ctx)
	if err != nil {
		return FenceResult{}, err
	}
	r := request{method: http.MethodPost, path: buildPath("restore", "fence"), wait: restoreTimeout, target: target}
	if options.Force {
		r.setParameter("force", "true")
	}
	return call[FenceResult](ctx, c, r)
}
