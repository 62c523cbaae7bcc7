package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

// restoreTimeout extends the attempts of requests that contact every switch or former replica.
const restoreTimeout = time.Minute

// SnapshotOptions configure DownloadSnapshot.
type SnapshotOptions struct {
	// Stale accepts the state of a replica that has no quorum. It may lack the latest versions.
	// The client must run on that replica's machine.
	Stale bool
}

// A RestoreReport describes the latest restore from a backup.
type RestoreReport struct {
	BackupVersion uint64       `json:"backup_version" doc:"The last version in the backup. Later versions below version were discarded."`
	Version       uint64       `json:"version" doc:"The first version of the restored cluster."`
	Held          bool         `json:"held" doc:"No switch is reconciled until the operation restore_confirm is committed."`
	Hosts         []HostImpact `json:"hosts" doc:"Every host whose certificate is valid, and what reconciling it now would change."`
	Tokens        []Token      `json:"tokens" doc:"Every token. One that was revoked after the backup is valid again."`
}

// A FenceResult lists the replicas of the backed-up cluster that did not confirm that they have stopped.
type FenceResult struct {
	Unreachable []Replica `json:"unreachable"`
}

// DownloadSnapshot writes a backup of the cluster to destination. It contains the CA's private key.
func (c *Client) DownloadSnapshot(ctx context.Context, destination io.Writer, options SnapshotOptions) error {
	r := request{path: buildPath("snapshot"), streaming: true}
	r.setParameter("stale", strconv.FormatBool(options.Stale))
	// A retry would append to the partial copy, so an error in the body is kept from send.
	var copyErr error
	err := c.send(ctx, r, func(body io.Reader) error {
		_, copyErr = io.Copy(destination, body)
		return nil
	})
	if copyErr != nil {
		return fmt.Errorf("download snapshot: %w", copyErr)
	}
	return err
}

// GetRestoreReport returns what confirming the latest restore would change.
func (c *Client) GetRestoreReport(ctx context.Context) (RestoreReport, error) {
	return call[RestoreReport](ctx, c, request{path: buildPath("restore"), wait: restoreTimeout})
}

// FenceFormerReplicas permanently stops the replicas of the cluster whose backup was restored.
func (c *Client) FenceFormerReplicas(ctx context.Context) (FenceResult, error) {
	return call[FenceResult](ctx, c, request{method: http.MethodPost, path: buildPath("restore", "fence"), wait: restoreTimeout})
}
