package client

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

func TestUploadMonitorCountsOnlyAcknowledgmentsOfItsBody(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()

	var monitor uploadMonitor
	monitor.setConnection(sender)
	getQueuedSize := func() uint64 {
		acknowledgedOffset, writtenOffset := readSendOffsets(monitor.socket)
		return writtenOffset - acknowledgedOffset
	}
	testutil.WaitUntil(t, "the socket buffers are full", func() bool {
		require.NoError(t, sender.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		_, err := sender.Write(make([]byte, 16<<20))
		return err != nil && getQueuedSize() > 0
	})
	monitor.recordWrite()
	monitor.checkProgress()
	go func() { _, _ = io.Copy(io.Discard, receiver) }()
	for _, isProgressExpected := range []bool{true, false} {
		require.NoError(t, sender.SetWriteDeadline(time.Time{}))
		_, err = sender.Write(make([]byte, 16<<20)) // Of another request.
		require.NoError(t, err)
		testutil.WaitUntil(t, "all bytes are acknowledged", func() bool { return getQueuedSize() == 0 })
		require.Equal(t, isProgressExpected, monitor.checkProgress())
	}
}
