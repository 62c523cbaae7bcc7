package daemon

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// This file does for a process outside systemd what the descriptor store does during a restart. The process that stops leaves its
// descriptors with a child, which passes them to the first process of the same user that asks. The socket's name is abstract, and
// so belongs to the network namespace. A message has the names of its descriptors, separated by spaces.

const (
	// handoverTimeout is how long the child waits for a successor.
	handoverTimeout = 5 * time.Second
	// maxMessageDescriptorCount is SCM_MAX_FD.
	maxMessageDescriptorCount = 253
	maxHandoverMessageSize    = 64 << 10
	// The child's listener follows its standard streams, and precedes the descriptors.
	handoverListenerFD = 3
)

// HasDescriptorStore reports whether StoreDescriptor has a recipient.
func HasDescriptorStore() bool { return os.Getenv("NOTIFY_SOCKET") != "" }

// StartHandover starts command, which must call RunHandover with the arguments that are appended to it. The child gets duplicates
// of descriptors, and outlives the caller, which must be about to exit.
func StartHandover(command []string, socketName string, descriptors map[string]int) error {
	listener, err := net.ListenUnix(holderNetwork, &net.UnixAddr{Name: "@" + socketName})
	if err != nil {
		return err
	}
	defer listener.Close()
	listenerFile, err := listener.File()
	if err != nil {
		return err
	}
	defer listenerFile.Close()
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer null.Close()
	arguments, files := slices.Clone(command), []uintptr{null.Fd(), null.Fd(), null.Fd(), listenerFile.Fd()}
	for name, fd := range descriptors {
		arguments, files = append(arguments, name), append(files, uintptr(fd))
	}
	_, err = syscall.ForkExec(arguments[0], arguments, &syscall.ProcAttr{Dir: "/", Files: files, Sys: &syscall.SysProcAttr{Setsid: true}})
	return err
}

// RunHandover returns once a successor has the descriptors, or after handoverTimeout.
func RunHandover(names []string) error {
	inherited, err := net.FileListener(os.NewFile(handoverListenerFD, "listener"))
	if err != nil {
		return err
	}
	listener, isUnix := inherited.(*net.UnixListener)
	if !isUnix {
		return fmt.Errorf("descriptor %d is no Unix socket", handoverListenerFD)
	}
	deadline := time.Now().Add(handoverTimeout)
	for err = listener.SetDeadline(deadline); err == nil; {
		var connection *net.UnixConn
		if connection, err = listener.AcceptUnix(); err == nil {
			isSent := isOwnUser(connection) && connection.SetDeadline(deadline) == nil && sendNamedDescriptors(connection, names) == nil
			if err = connection.Close(); isSent {
				return err
			}
		}
	}
	return err
}

func sendNamedDescriptors(connection *net.UnixConn, names []string) error {
	fd := handoverListenerFD
	for batch := range slices.Chunk(names, maxMessageDescriptorCount) {
		var descriptors []int
		for range batch {
			fd++
			descriptors = append(descriptors, fd)
		}
		if _, _, err := connection.WriteMsgUnix([]byte(strings.Join(batch, " ")), unix.UnixRights(descriptors...), nil); err != nil {
			return err
		}
		// An unprivileged user may have only as many descriptors in flight as its limit on open ones.
		if _, err := connection.Read(make([]byte, 1)); err != nil {
			return err
		}
	}
	return nil
}

// TakeHandedOverDescriptors is TakeStoredDescriptors for those of StartHandover. It returns none if no child waits.
func TakeHandedOverDescriptors(socketName string) (files []*os.File) {
	connection, err := net.DialUnix(holderNetwork, nil, &net.UnixAddr{Name: "@" + socketName})
	if err != nil {
		return nil
	}
	defer connection.Close()
	if !isOwnUser(connection) || connection.SetDeadline(time.Now().Add(handoverTimeout)) != nil {
		return nil
	}
	payload, rights := make([]byte, maxHandoverMessageSize), make([]byte, unix.CmsgSpace(4*maxMessageDescriptorCount))
	for {
		length, rightsLength, _, _, err := connection.ReadMsgUnix(payload, rights)
		if err != nil || length == 0 {
			return files
		}
		names := strings.Fields(string(payload[:length]))
		for index, fd := range ParseDescriptors(rights[:rightsLength]) {
			files = append(files, os.NewFile(uintptr(fd), names[index]))
		}
		_, _ = connection.Write([]byte{0}) // The next read fails too.
	}
}

// GrowDescriptorTable saves time before thousands of descriptors are opened. In a process with threads, the kernel
// waits for an RCU grace period at each doubling of that table.
func GrowDescriptorTable() {
	const descriptorCount = 4096
	if fd, err := unix.FcntlInt(uintptr(syscall.Stderr), unix.F_DUPFD_CLOEXEC, descriptorCount-1); err == nil {
		_ = unix.Close(fd)
	}
}

// ParseDescriptors returns those of the SCM_RIGHTS message with which control starts, if any.
func ParseDescriptors(control []byte) (descriptors []int) {
	if messages, _ := unix.ParseSocketControlMessage(control); len(messages) > 0 {
		descriptors, _ = unix.ParseUnixRights(&messages[0])
	}
	return descriptors
}

// isOwnUser is needed because any user can bind an abstract name, or connect to it.
func isOwnUser(connection *net.UnixConn) bool {
	raw, err := connection.SyscallConn()
	if err != nil {
		return false
	}
	var peer *unix.Ucred
	controlErr := raw.Control(func(fd uintptr) { peer, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	return errors.Join(controlErr, err) == nil && int(peer.Uid) == os.Geteuid()
}
