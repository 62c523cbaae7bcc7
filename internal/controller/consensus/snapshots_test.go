package consensus

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller/consensus/raftstore"
	"norvale.example/fabric/internal/controller/consensus/transport"
	"norvale.example/fabric/internal/controller/consensus/transport/transporttest"
	"norvale.example/fabric/internal/testutil"
)

func TestEntryWithManyTransactionsCausesSnapshot(t *testing.T) {
	testutil.Simulate(t, testEntryWithManyTransactionsCausesSnapshot)
}

func testEntryWithManyTransactionsCausesSnapshot(t *testing.T) {
	command := bytes.Repeat([]byte("command-"), snapshotTransactionCount)
	registry := prometheus.NewRegistry()
	c := startCluster(t, 1, Config{})
	replica := c.getReplica(0)
	replica.list.lacksIncrements.Store(true) // As below feature level 4.
	registry.MustRegister(replica.metrics.snapshotDuration)
	// The second command arrives in the pause after the first snapshot, and no entry follows it.
	// The third arrives after a pause.
	for previousCount := range uint64(3) {
		time.Sleep(time.Duration(previousCount/2) * time.Second)
		c.retryRequest("a large command commits", func(ctx context.Context) error {
			_, err := replica.Propose(ctx, command)
			return err
		})
		testutil.WaitUntil(t, "a snapshot is saved", func() bool {
			families, err := registry.Gather()
			require.NoError(t, err)
			return families[0].GetMetric()[0].GetHistogram().GetSampleCount() > previousCount
		})
	}
}

func TestSnapshotTransferIsCompressed(t *testing.T) {
	testutil.Simulate(t, testSnapshotTransferIsCompressed)
}

func testSnapshotTransferIsCompressed(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.commandPadding = strings.Repeat(" ", 1<<20)
	c.commitCommands(0, 1)
	var response bytes.Buffer
	require.NoError(t, c.getReplica(0).serveSnapshot(t.Context(), "", []byte(compressionRequest), &response))
	require.Less(t, response.Len(), 1<<20)
	snapshot, err := raftstore.StageSnapshot(c.getReplica(0).directory, func(file io.Writer) error { return copyDecompressed(file, &response) })
	require.NoError(t, err)
	snapshot.Discard()
}

func TestSnapshotSourceDoesNotWaitForTheReceiversDisk(t *testing.T) {
	expected := make([]byte, 64<<20) // It exceeds the socket buffers.
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	c := transporttest.NewCluster(t)
	source, receiver := c.NewTransport(0), c.NewTransport(1)
	sendErrs := make(chan error, 1)
	source.HandleTransfer(transport.KindSnapshot, func(_ context.Context, _ string, _ []byte, response io.Writer) error {
		sendErrs <- writeCompressed(response, func(destination io.Writer) error {
			_, err := destination.Write(expected)
			return err
		})
		return nil
	})
	transporttest.Run(t, source)
	for _, isCanceled := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		stored, file := io.Pipe()
		go func() { file.CloseWithError(copySnapshot(ctx, t.Context(), receiver, c.GetAddress(0), file)) }()
		require.NoError(t, testutil.Receive(t, sendErrs))
		if isCanceled {
			cancel()
			_, err := io.Copy(io.Discard, stored)
			require.ErrorIs(t, err, context.Canceled)
		} else {
			actual, err := io.ReadAll(stored)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual))
		}
		cancel()
	}
}

func TestReplayDoesNotMakeAFailedSnapshotDueAgain(t *testing.T) {
	testutil.Simulate(t, testReplayDoesNotMakeAFailedSnapshotDueAgain)
}

func testReplayDoesNotMakeAFailedSnapshotDueAgain(t *testing.T) {
	const entryCount = 100
	c := startCluster(t, 1, Config{SnapshotEntryCount: entryCount})
	full := c.getReplica(0)
	full.list.isSnapshotFailing.Store(true)
	for first := full.engine.Load(); first.ctx.Err() == nil; {
		_ = c.proposeCommand(full)
	}
	c.commitCommands(0, 1)
	expected := full.engine.Load()
	c.commitCommands(0, entryCount/10)
	require.Same(t, expected, full.engine.Load())
}
