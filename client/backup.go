package client

import (
	"cmp"
	"context"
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

	"norvale.example/fabric/client/internal/transport"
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

// getReleaseTimeout returns how long a replica may query switches before it proposes operations.
func getReleaseTimeout(operations []Operation) time.Duration {
	if slices.ContainsFunc(operations, Operation.IsRestoreRelease) {
		return restoreTimeout
	}
	return 0
}

// ErrDownloadInterrupted means that a replica failed after it had sent a part of a backup. Another call, with an empty
// destination, uses the next replica.
var ErrDownloadInterrupted = errors.New("the transfer was interrupted")

// DownloadSnapshot writes a backup of the cluster to destination. It contains the CA's private key.
func (c *Client) DownloadSnapshot(ctx context.Context, destination io.Writer, options SnapshotOptions) error {
	r := transport.Request{Path: transport.BuildPath("snapshot"), Streaming: true}
	r.SetParameter("stale", strconv.FormatBool(options.Stale))
	var proofErr error // A replica with a quorum needs no proof.
	if options.Stale {
		directory := cmp.Or(options.DataDirectory, os.Getenv("FABRIC_DATA_DIRECTORY"), "/var/lib/fabric-controller")
		var keyFile []byte
		if keyFile, proofErr = os.ReadFile(filepath.Join(directory, "ca-key.pem")); proofErr == nil {
			r.Header = http.Header{DirectoryProofHeader: {ComputeDirectoryProof(keyFile, strings.TrimSpace(c.sender.Config.Token))}}
		}
	}
	// A retry would append to the partial copy, so an error in the body is kept from send.
	var copyErr error
	err := c.sender.Send(ctx, r, func(body io.Reader) error {
		_, copyErr = io.Copy(destination, transport.ReaderFunc(func(buffer []byte) (int, error) {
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
	return transport.Call[RestoreReport](ctx, c.sender, transport.Request{Path: transport.BuildPath("restore"), Wait: restoreTimeout})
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
	target, err := c.sender.FindLatestCluster(ctx)
	if err != nil {
		return FenceResult{}, err
	}
	r := transport.Request{Method: http.MethodPost, Path: transport.BuildPath("restore", "fence"), Wait: restoreTimeout, Target: target}
	if options.Force {
		r.SetParameter("force", "true")
	}
	return transport.Call[FenceResult](ctx, c.sender, r)
}
