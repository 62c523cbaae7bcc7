package tcp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/linux"
)

// System is the kernel's network.
var System Network = systemNetwork{}

type systemNetwork struct{}

func (systemNetwork) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

func (systemNetwork) Dial(ctx context.Context, address string, options DialOptions) (Conn, error) {
	dialer := net.Dialer{Timeout: options.Timeout, KeepAliveConfig: options.KeepAlive}
	dialer.Control = func(_, _ string, raw syscall.RawConn) error {
		if options.OnAttempt != nil {
			options.OnAttempt()
		}
		return errors.Join(
			setOption(raw, unix.IPPROTO_TCP, unix.TCP_MAXSEG, options.MaxSegmentSize), setUserTimeout(raw, options.UserTimeout),
			setPriority(raw, options.IsPrioritized),
			// Otherwise the bind to LocalIP searches for a port that no connection from that address has, whatever its destination.
			setOption(raw, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1),
		)
	}
	if options.LocalIP.IsValid() {
		dialer.LocalAddr = &net.TCPAddr{IP: options.LocalIP.AsSlice()}
	}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return Wrap(connection)
}

// Wrap returns the Conn for connection, which is a *net.TCPConn or already a Conn. It closes connection on failure.
// The reads and writes of a socket are those of linux.Conn.
func Wrap(connection net.Conn) (Conn, error) {
	switch connection := connection.(type) {
	case Conn:
		return connection, nil
	case *net.TCPConn:
		wrapped := new(socket)
		if err := wrapped.initialize(connection); err != nil {
			return nil, errors.Join(err, connection.Close())
		}
		return wrapped, nil
	default:
		return nil, errors.Join(fmt.Errorf("connection has type %T, expected a TCP connection", connection), connection.Close())
	}
}

type socket struct {
	linux.Conn
	raw syscall.RawConn
	// writeMutex serializes the writes, of which a read of the TLS layer can cause one for an alert.
	writeMutex sync.Mutex
	// segmentSize is 0 before LimitSegments.
	segmentSize int
	// segmentOffset is the number of bytes written since the last MSG_EOR. The write lock of raw guards it.
	segmentOffset int
}

func (s *socket) initialize(base linux.Socket) (err error) {
	s.raw, err = base.SyscallConn()
	return errors.Join(err, s.Initialize(base))
}

func (s *socket) Write(data []byte) (int, error) {
	if s.segmentSize != 0 {
		return s.writeSegments(data, true)
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.Conn.Write(data)
}

func (s *socket) TryWrite(data []byte) (int, error) {
	if s.segmentSize != 0 {
		return s.writeSegments(data, false)
	}
	if !s.writeMutex.TryLock() {
		return 0, nil
	}
	defer s.writeMutex.Unlock()
	return s.Conn.TryWrite(data)
}

func (s *socket) writeSegments(data []byte, isBlocking bool) (writtenCount int, err error) {
	waitErr := s.raw.Write(func(descriptor uintptr) (isDone bool) {
		for writtenCount < len(data) {
			part, flags := data[writtenCount:], unix.MSG_NOSIGNAL
			if freeSize := s.segmentSize - s.segmentOffset; len(part) >= freeSize {
				// No segment spans the end of a write with MSG_EOR. Between those, TCP can still merge small writes.
				part, flags = part[:freeSize], flags|unix.MSG_EOR
			}
			count, sendErr := unix.SendmsgN(int(descriptor), part, nil, nil, flags)
			if errors.Is(sendErr, unix.EAGAIN) {
				return !isBlocking
			}
			if err = sendErr; err != nil {
				return true
			}
			writtenCount, s.segmentOffset = writtenCount+count, (s.segmentOffset+count)%s.segmentSize
		}
		return true
	})
	return writtenCount, errors.Join(waitErr, err)
}

func (s *socket) LimitSegments(size int) { s.segmentSize = size }

func (s *socket) GetInfo() (*unix.TCPInfo, error) { return linux.GetTCPInfo(s.raw) }

func (s *socket) SetUserTimeout(timeout time.Duration) error { return setUserTimeout(s.raw, timeout) }

func (s *socket) Reset() (err error) {
	controlErr := s.raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
	return errors.Join(controlErr, os.NewSyscallError("setsockopt", err), s.Close())
}

func setUserTimeout(raw syscall.RawConn, timeout time.Duration) error {
	return setOption(raw, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

func setPriority(raw syscall.RawConn, isPrioritized bool) (err error) {
	if !isPrioritized {
		return nil
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = linux.SetTrafficClass(int(descriptor), linux.NetworkControlTOS, linux.ControlPriority)
	})
	return errors.Join(controlErr, err)
}

func setOption(raw syscall.RawConn, level, option, value int) (err error) {
	controlErr := raw.Control(func(descriptor uintptr) { err = unix.SetsockoptInt(int(descriptor), level, option, value) })
	return errors.Join(controlErr, os.NewSyscallError("setsockopt", err))
}
