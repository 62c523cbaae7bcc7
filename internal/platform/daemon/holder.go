package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// This file keeps a descriptor open while its unit is stopped, which empties systemd's store. A holder is a process in
// another unit. A client's message with a descriptor replaces the held one, and a message without one requests it.

const (
	holderNetwork = "unixpacket"
	// holderTimeout bounds each exchange of a client.
	holderTimeout = 5 * time.Second
	// holderCheckInterval separates a holder's checks that its client can connect.
	holderCheckInterval = 200 * time.Millisecond
	heldDescriptorName  = "held"
)

type holder struct {
	fd int // -1 without a descriptor.
	// hasDescriptor lets watchAccess run concurrently with a change of fd.
	hasDescriptor atomic.Bool
}

// RunHolder holds the descriptor that an earlier process of the unit stored or, without one, a duplicate of the one that
// open passes to its argument. It serves one client at a time at path, whose directory must exclude other users.
// It returns when ctx ends, and fails if path is deleted, so that systemd creates the directory again.
// clientDirectory is the RuntimeDirectory of the client's unit. Once that excludes the holder, the client has another user
// and cannot connect. RunHolder then releases its descriptor and fails, so that systemd also applies a change of its own user.
func RunHolder(ctx context.Context, path, clientDirectory string, open func(hold func(fd int) error)) error {
	h := &holder{fd: -1}
	defer func() { unix.Close(h.fd) }()
	for _, file := range TakeStoredDescriptors() {
		var err error
		h.fd, err = unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	h.hasDescriptor.Store(h.fd >= 0)
	if h.fd < 0 && !isAccessDenied(clientDirectory) {
		open(h.replaceDescriptor)
	}
	_ = os.Remove(path) // ListenUnix reports a file that stays.
	listener, err := net.ListenUnix(holderNetwork, &net.UnixAddr{Name: path})
	if err != nil {
		return err
	}
	NotifyReady()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer listener.Close()
		return h.watchAccess(groupCtx, path, clientDirectory)
	})
	group.Go(func() error {
		for {
			connection, err := listener.AcceptUnix()
			if err == nil {
				err = h.serveClient(groupCtx, connection)
			}
			if err != nil {
				return err
			}
		}
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

func isAccessDenied(directory string) bool {
	_, err := os.Stat(directory + "/.")
	return errors.Is(err, os.ErrPermission)
}

func (h *holder) watchAccess(ctx context.Context, path, clientDirectory string) error {
	for ticks := time.Tick(holderCheckInterval); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
			if _, err := os.Stat(path); err != nil {
				return err
			}
			if h.hasDescriptor.Load() && isAccessDenied(clientDirectory) {
				return errors.Join(fmt.Errorf("releasing the held descriptor: %s belongs to another user", clientDirectory),
					RemoveStoredDescriptor(heldDescriptorName))
			}
		}
	}
}

// replaceDescriptor holds and stores a duplicate of fd.
func (h *holder) replaceDescriptor(fd int) error {
	duplicate, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	unix.Close(h.fd)
	h.fd = duplicate
	h.hasDescriptor.Store(true)
	return errors.Join(RemoveStoredDescriptor(heldDescriptorName), StoreDescriptor(heldDescriptorName, duplicate))
}

// serveClient returns nil when the connection ends.
func (h *holder) serveClient(ctx context.Context, connection *net.UnixConn) error {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	for {
		fd, err := receiveDescriptor(connection)
		switch {
		case err != nil:
			return nil //nolint:nilerr // The client has exited.
		case fd < 0:
			_ = sendDescriptor(connection, h.fd) // The next read fails too.
		default:
			if err := errors.Join(h.replaceDescriptor(fd), unix.Close(fd)); err != nil {
				return err
			}
		}
	}
}

// sendDescriptor sends a message without a descriptor if fd is negative.
func sendDescriptor(connection *net.UnixConn, fd int) error {
	var rights []byte
	if fd >= 0 {
		rights = unix.UnixRights(fd)
	}
	_, _, err := connection.WriteMsgUnix([]byte{0}, rights, nil)
	return err
}

// receiveDescriptor returns -1 for a message without a descriptor.
func receiveDescriptor(connection *net.UnixConn) (fd int, err error) {
	rights := make([]byte, unix.CmsgLen(4))
	length, rightsLength, _, _, err := connection.ReadMsgUnix(make([]byte, 1), rights)
	if err == nil && length == 0 {
		err = io.EOF
	}
	if err != nil || rightsLength == 0 {
		return -1, err
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(rights[:rightsLength])
	if err != nil {
		return -1, err
	}
	descriptors, err := unix.ParseUnixRights(&unix.SocketControlMessage{Header: header, Data: data})
	if len(descriptors) == 0 {
		return -1, err
	}
	return descriptors[0], nil
}

// A HolderClient is a connection to RunHolder. No other client gets the descriptor until Close.
type HolderClient struct{ connection *net.UnixConn }

// DialHolder connects to the holder at path.
func DialHolder(path string) (*HolderClient, error) {
	connection, err := net.DialUnix(holderNetwork, nil, &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	return &HolderClient{connection}, nil
}

// GetDescriptor returns a duplicate of the held descriptor, or nil if there is none.
func (c *HolderClient) GetDescriptor() (*os.File, error) {
	fd, err := -1, c.PutDescriptor(-1)
	if err == nil {
		fd, err = receiveDescriptor(c.connection)
	}
	if err != nil {
		return nil, fmt.Errorf("request the held descriptor: %w", err)
	}
	return os.NewFile(uintptr(fd), heldDescriptorName), nil // nil for a negative fd.
}

// PutDescriptor makes the holder hold a duplicate of fd instead.
func (c *HolderClient) PutDescriptor(fd int) error {
	return errors.Join(c.connection.SetDeadline(time.Now().Add(holderTimeout)), sendDescriptor(c.connection, fd))
}

// Close leaves the descriptor with the holder.
func (c *HolderClient) Close() error { return c.connection.Close() }
