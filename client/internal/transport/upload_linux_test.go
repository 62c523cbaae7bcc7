package transport

import (
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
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

// A pausedReplicaTransport uploads on connection. Its first replica never answers, and the second answers at once.
type pausedReplicaTransport struct{ connection net.Conn }

func (p pausedReplicaTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{Conn: p.connection})
	if r.URL.Host == "first.invalid" {
		SleepFor(r.Context(), time.Hour)
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody, Request: r}, r.Context().Err()
}

func TestRequestIsNotHedgedDuringItsUpload(t *testing.T) {
	connection, _ := newCongestedConnection(t)
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(2 * ProbeTimeout)
		startTime := time.Now()
		sender := NewSender(Config{
			URLs: []string{"https://first.invalid", "https://second.invalid"}, Transport: pausedReplicaTransport{connection},
			AttemptTimeout: 5 * time.Second, RetryTimeout: 15 * time.Second,
		})
		batch := Request{Method: http.MethodPost, Path: "/v1/batches", Body: strings.Repeat("s", uploadChunkSize), IsBatch: true, IsRepeatable: true}
		require.NoError(t, sender.Send(t.Context(), batch, DiscardBody))
		// The hedge waits until the unacknowledged bytes have made no progress.
		require.WithinRange(t, time.Now(), startTime.Add(uploadCheckInterval), startTime.Add(2*time.Second))
	})
}
