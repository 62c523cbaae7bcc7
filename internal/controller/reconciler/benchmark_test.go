package reconciler

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/wire/pki"
	"norvale.example/fabric/internal/wire/protocol"
	"norvale.example/fabric/internal/wire/protocol/protocoltest"
)

// openDiscardedSession returns a session on loopback whose peer discards the bytes without decrypting them.
func openDiscardedSession(b *testing.B) *session {
	authority, err := pki.NewAuthority()
	require.NoError(b, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	peer, err := tcp.System.Dial(b.Context(), listener.Addr().String(), tcp.DialOptions{})
	require.NoError(b, err)
	b.Cleanup(func() { peer.Close() })
	credentials := protocoltest.IssueCredentials(b, authority, pki.Identity{Role: pki.RoleReplica, Name: "replica"})
	go func() {
		if tls.Client(peer, credentials.NewClientConfig()).Handshake() == nil {
			_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, peer, make([]byte, 1<<20))
		}
	}()
	accepted, err := listener.Accept()
	require.NoError(b, err)
	socket, err := tcp.Wrap(accepted)
	require.NoError(b, err)
	b.Cleanup(func() { socket.Close() })
	r := New(Config{Source: new(fixture), Tracker: enforcement.NewTracker(noPeers{}, nil), TLS: credentials.NewServerConfig(tls.NoClientCert)})
	s := &session{reconciler: r, ctx: b.Context(), cancel: func(err error) { b.Error(err) }, socket: newQueuedConnection(socket)}
	s.connection = tls.Server(s.socket, r.config.TLS)
	require.NoError(b, s.connection.Handshake())
	return s
}

func readThreadCPUTime(b *testing.B) time.Duration {
	var value unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &value))
	return time.Duration(value.Nano())
}

// BenchmarkSendDelta reports the sender's CPU time, with warm caches.
func BenchmarkSendDelta(b *testing.B) {
	for _, size := range []int{50, 5000, 50_000, 2_800_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			s, updates := openDiscardedSession(b), [][]byte{make([]byte, size)}
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			startTime := readThreadCPUTime(b)
			b.ReportAllocs()
			for b.Loop() {
				if outgoing := outgoingDeltas.Get().(*outgoingDelta); size <= protocol.ChunkSize {
					s.sendFinalMessage(outgoing, updates)
				} else if s.sendChunks(updates) {
					s.sendFinalMessage(outgoing, nil)
				}
				s.socket.waitUntilDrained(s.ctx)
			}
			b.ReportMetric(float64(readThreadCPUTime(b)-startTime)/float64(b.N), "cpu-ns/op")
		})
	}
}
