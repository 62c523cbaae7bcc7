package tcp

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newTestLoop(t *testing.T, finishBatch func()) *Loop {
	loop := NewLoop(finishBatch)
	t.Cleanup(loop.Close)
	return loop
}

func connectToLoop(t *testing.T, loop *Loop) (dialed Conn, accepted ServedConn) {
	listener, err := System.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = System.Dial(t.Context(), listener.Addr().String(), DialOptions{})
	require.NoError(t, err)
	connection, err := loop.WrapListener(listener).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), connection.Close() })
	return dialed, connection.(ServedConn)
}

// readWithLoop alternates between a handler and blocking reads, and returns all bytes up to the error that ends the connection.
func readWithLoop(connection ServedConn, loop *Loop, isContinued func() bool) (received []byte, err error) {
	buffer := make([]byte, 700)
	readBytes := func() error {
		count, err := connection.Read(buffer)
		received = append(received, buffer[:count]...)
		return err
	}
	for err == nil {
		connection.ServeReads(loop, func() bool {
			for err == nil && isContinued() {
				if err = readBytes(); errors.Is(err, ErrWouldBlock) {
					err = nil
					return true
				}
			}
			return false
		})
		if err == nil {
			err = readBytes()
		}
	}
	return received, err
}

func TestLoopDeliversEveryByteAndTheEndOfEachConnection(t *testing.T) {
	var batchCount atomic.Int64
	home, loop := newTestLoop(t, func() {}), newTestLoop(t, func() { batchCount.Add(1) })
	var group sync.WaitGroup
	for seed := range uint64(50) {
		dialed, accepted := connectToLoop(t, home)
		expected := make([]byte, 20_000)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(expected)
		group.Go(func() {
			defer dialed.Close()
			for rest, random := expected, rand.New(rand.NewPCG(seed, 0)); len(rest) > 0; time.Sleep(time.Duration(random.IntN(3)) * 50 * time.Microsecond) {
				count, err := dialed.Write(rest[:min(len(rest), 1+random.IntN(1000))])
				assert.NoError(t, err)
				rest = rest[count:]
			}
		})
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 1))
			actual, err := readWithLoop(accepted, loop, func() bool { return random.IntN(10) > 0 })
			assert.ErrorIs(t, err, io.EOF)
			assert.True(t, bytes.Equal(expected, actual), "seed=%d: received %d bytes", seed, len(actual))
		})
	}
	group.Wait()
	require.Positive(t, batchCount.Load())
}

func TestServeReadsReturnsAtEachEndOfAConnection(t *testing.T) {
	for expected, endConnection := range map[error]func(dialed, accepted Conn) error{
		io.EOF:                 func(dialed, _ Conn) error { return dialed.Close() },
		syscall.ECONNRESET:     func(dialed, _ Conn) error { return dialed.Reset() },
		net.ErrClosed:          func(_, accepted Conn) error { return accepted.Close() },
		os.ErrDeadlineExceeded: func(_, accepted Conn) error { return accepted.SetReadDeadline(time.Now().Add(time.Millisecond)) },
	} {
		isServed := make(chan struct{})
		loop := newTestLoop(t, func() {})
		dialed, accepted := connectToLoop(t, loop)
		go func() {
			<-isServed
			assert.NoError(t, endConnection(dialed, accepted))
		}()
		_, err := readWithLoop(accepted, loop, sync.OnceValue(func() bool {
			close(isServed)
			return true
		}))
		require.ErrorIs(t, err, expected)
	}
}

func TestBlockedWriteOfAServedSocketEndsWithTheReadsOfItsPeerOrItsDeadline(t *testing.T) {
	dialed, accepted := connectToLoop(t, newTestLoop(t, func() {}))
	data := make([]byte, 64<<20)
	require.NoError(t, accepted.SetWriteDeadline(time.Now().Add(20*time.Millisecond)))
	count, err := accepted.Write(data)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, accepted.SetWriteDeadline(time.Time{}))
	go func() {
		_, err := accepted.Write(data[count:])
		assert.NoError(t, errors.Join(err, accepted.Close()))
	}()
	receivedCount, err := io.Copy(io.Discard, dialed)
	require.NoError(t, err)
	require.EqualValues(t, len(data), receivedCount)
}
