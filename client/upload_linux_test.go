package client

import (
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

func getQueuedSize(connection net.Conn) uint64 {
	acknowledgedOffset, writtenOffset := readSendOffsets(connection.(syscall.Conn))
	return writtenOffset - acknowledgedOffset
}

// newCongestedConnection returns a TCP connection whose sender has unacknowledged bytes until receiver is read.
func newCongestedConnection(t *testing.T) (sender, receiver net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { sender.Close() })
	receiver, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { receiver.Close() })
	testutil.WaitUntil(t, "the socket buffers are full", func() bool {
		require.NoError(t, sender.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		size, _ := sender.Write(make([]byte, 16<<20))
		return size == 0 && getQueuedSize(sender) > 128<<10
	})
	return sender, receiver
}

func TestUploadMonitorCountsOnlyAcknowledgmentsOfItsBody(t *testing.T) {
	sender, receiver := newCongestedConnection(t)
	var monitor uploadMonitor
	monitor.setConnection(sender)
	monitor.recordWrite()
	monitor.checkProgress()
	go func() { _, _ = io.Copy(io.Discard, receiver) }()
	for _, isProgressExpected := range []bool{true, false} {
		require.NoError(t, sender.SetWriteDeadline(time.Time{}))
		_, err := sender.Write(make([]byte, 16<<20)) // Of another request.
		require.NoError(t, err)
		testutil.WaitUntil(t, "all bytes are acknowledged", func() bool { return getQueuedSize(sender) == 0 })
		require.Equal(t, isProgressExpected, monitor.checkProgress())
	}
}

func TestRequestIsNotHedgedDuringItsUpload(t *testing.T) {
	sender, _ := newCongestedConnection(t)
	runOnVirtualClock(t, func(t *testing.T) {
		startTime, cluster := time.Now(), newPausedCluster(0)
		c := newVirtualClient(t, 2, func(r *http.Request) *http.Response {
			httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{Conn: sender})
			return cluster.respond(r)
		})
		_, err := c.CommitBatch(t.Context(), Batch{Session: strings.Repeat("s", uploadChunkSize), Transactions: make([]Transaction, 1)}, 0)
		require.NoError(t, err)
		// The hedge waits until the unacknowledged bytes have made no progress.
		require.WithinRange(t, time.Now(), startTime.Add(uploadCheckInterval), startTime.Add(2*time.Second))
	})
}
