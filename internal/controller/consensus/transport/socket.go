package transport

import (
	"sync"
	"sync/atomic"

	"norvale.example/fabric/internal/platform/tcp"
)

// An outgoingSocket is the socket below the TLS layer of a dialed connection.
type outgoingSocket struct {
	tcp.Conn
	// While isNonBlocking is set, Write keeps the bytes that the socket does not take at once in unsent.
	isNonBlocking atomic.Bool
	mutex         sync.Mutex // A read of the TLS layer can write an alert.
	unsent        []byte
}

func (s *outgoingSocket) Write(data []byte) (int, error) {
	if !s.isNonBlocking.Load() {
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writtenCount := 0
	if len(s.unsent) == 0 {
		var err error
		if writtenCount, err = s.TryWrite(data); err != nil {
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
