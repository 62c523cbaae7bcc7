package partition

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"net/netip"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// A socket is a duplicate of an IPv4 socket of another process.
type socket struct {
	descriptor int
	number     int // The descriptor in its own process.
	local      netip.AddrPort
}

// listSockets yields the IPv4 sockets of process pid that have socketType. Each is valid for one
// iteration. It yields nothing if pid is 0 or the process has exited. If numbers are given, it visits only those descriptors.
func listSockets(pid, socketType int, numbers ...int) iter.Seq2[socket, error] {
	return func(yield func(socket, error) bool) {
		if pid == 0 {
			return
		}
		err := visitDescriptors(pid, numbers, func(descriptor, number int) bool {
			actualType, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TYPE)
			if err != nil || actualType != socketType {
				return true
			}
			local := convertAddress(unix.Getsockname(descriptor))
			return !local.IsValid() || yield(socket{descriptor: descriptor, number: number, local: local}, nil)
		})
		if err != nil && !isExiting(pid) {
			yield(socket{}, fmt.Errorf("list sockets of pid %d: %w", pid, err))
		}
	}
}

// isExiting reports whether process pid is gone or has released its memory. Access to the
// descriptors of such a process fails with an error that depends on the stage of its exit.
func isExiting(pid int) bool {
	memoryStatus, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	return err != nil || bytes.HasPrefix(memoryStatus, []byte("0 "))
}

// visitDescriptors calls visit with a duplicate of each of numbers, or else of each descriptor of process pid, until it returns false.
func visitDescriptors(pid int, numbers []int, visit func(descriptor, number int) bool) error {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(pidfd)
	if len(numbers) == 0 {
		numbers, err = listDescriptorNumbers(pid)
	}
	if err != nil {
		return err
	}
	// A concurrent fork would copy a duplicate, and keep its address bound until the exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for _, number := range numbers {
		descriptor, err := unix.PidfdGetfd(pidfd, number, 0)
		if errors.Is(err, unix.EBADF) {
			continue
		} else if err != nil {
			return fmt.Errorf("pidfd_getfd, which needs permission to ptrace child processes: %w", err)
		}
		shouldContinue := visit(descriptor, number)
		unix.Close(descriptor)
		if !shouldContinue {
			break
		}
	}
	return nil
}

// listDescriptorNumbers returns the open descriptors of process pid in ascending order.
func listDescriptorNumbers(pid int) ([]int, error) {
	directory, err := os.Open(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	if err != nil {
		return nil, err
	}
	numbers := make([]int, len(names))
	for index, name := range names {
		if numbers[index], err = strconv.Atoi(name); err != nil {
			return nil, err
		}
	}
	return numbers, nil
}

func (s socket) isListening() bool {
	value, err := unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
	return err == nil && value != 0
}

// getRemoteAddress returns the zero value if the socket is not connected.
func (s socket) getRemoteAddress() netip.AddrPort {
	return convertAddress(unix.Getpeername(s.descriptor))
}

// convertAddress returns the zero value unless address is an IPv4 address.
func convertAddress(address unix.Sockaddr, err error) netip.AddrPort {
	ipv4, ok := address.(*unix.SockaddrInet4)
	if err != nil || !ok {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(netip.AddrFrom4(ipv4.Addr), uint16(ipv4.Port))
}
