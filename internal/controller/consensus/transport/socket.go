package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"norvale.example/fabric/internal/platform/linux"
)

// An outgoingSocket is the socket below the TLS layer of a dialed connection.
type outgoingSocket struct {
	net.Conn
	raw syscall.RawConn
	// isSegmented makes Write use writeSegments.
	isSegmented bool
	// segmentOffset is the number of bytes written since the last MSG_EOR. The write lock of raw guards it.
	segmentOffset int
	// While isNonBlocking is set, Write keeps the bytes that the socket does not take at once in unsent.
	isNonBlocking atomic.Bool
	mutex         sync.Mutex // A read of the TLS layer can write an alert.
	unsent        []byte
}

func newOutgoingSocket(tcp *net.TCPConn) (*outgoingSocket, error) {
	raw, err := tcp.SyscallConn()
	return &outgoingSocket{Conn: tcp, raw: raw}, err
}

func (s *outgoingSocket) Write(data []byte) (int, error) {
	if !s.isNonBlocking.Load() {
		if s.isSegmented {
			return s.writeSegments(data)
		}
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writtenCount := 0
	if len(s.unsent) == 0 {
		var err error
		if s.isSegmented {
			writtenCount, err = s.writeSegments(data)
		} else {
			writtenCount, err = linux.TryWrite(s.raw, data)
		}
		if err != nil {
			return 0, err
		}
	}
	s.unsent = append(s.unsent, data[writtenCount:]...)
	return len(data), nil
}

// writeWithoutBlocking returns the encrypted bytes that the socket did not take. They must be written to c.socket before
// any further write to c.
func (c *connection) writeWithoutBlocking(data []byte) (unsent []byte, err error) {
	s := c.socket
	s.isNonBlocking.Store(true)
	_, err = c.Write(data)
	s.isNonBlocking.Store(false)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unsent, s.unsent = s.unsent, nil
	return unsent, err
}
