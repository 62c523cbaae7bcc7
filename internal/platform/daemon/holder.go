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
// A message is one byte. If that is releaseMessage, the holder first closes its descriptor.

const (
	holderNetwork = "unixpacket"
	// holderTimeout bounds each exchange of a client.
	holderTimeout = 5 * time.Second
	// holderCheckInterval separates a holder's checks that its client can connect.
	holderCheckInterval = 200 * time.Millisecond
	// holderRedialInterval separates a running client's attempts to reach a new holder.
	holderRedialInterval = time.Second
	heldDescriptorName   = "held"

	descriptorMessage byte = 0
	releaseMessage    byte = 1
)

type holder struct {
	fd int // -1 without a descriptor.
	// hasDescriptor lets watchAccess run concurrently with a change of fd.
	hasDescriptor   atomic.Bool
	clientDirectory string
}

// RunHolder holds the descriptor that an earlier process of the unit stored or, without one, a duplicate of the one that
// open passes to its argument. It serves one client at a time at path, whose directory must exclude other users.
// It returns when ctx ends, and fails if path is deleted, so that systemd creates the directory again.
// clientDirectory is the RuntimeDirectory of the client's unit. Once that excludes the holder, the client has another user
// and cannot connect. RunHolder then releases its descriptor and fails, so that systemd also applies a change of its own user.
func RunHolder(ctx context.Context, path, clientDirectory string, open func(hold func(fd int) error)) error {
	h := &holder{fd: -1, clientDirectory: clientDirectory}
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
		return h.watchAccess(groupCtx, path)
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

func (h *holder) watchAccess(ctx context.Context, path string) error {
	for ticks := time.Tick(holderCheckInterval); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
			if _, err := os.Stat(path); err != nil {
				return err
			}
			if h.hasDescriptor.Load() && isAccessDenied(h.clientDirectory) {
				return errors.Join(fmt.Errorf("releasing the held descriptor: %s belongs to another user", h.clientDirectory),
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

func (h *holder) releaseDescriptor() error {
	unix.Close(h.fd)
	h.fd = -1
	h.hasDescriptor.Store(false)
	return RemoveStoredDescriptor(heldDescriptorName)
}

// serveClient returns nil when the connection ends.
func (h *holder) serveClient(ctx context.Context, connection *net.UnixConn) error {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	for {
		message, fd, err := receiveDescriptor(connection)
		switch {
		case err != nil:
			return nil //nolint:nilerr // The client has exited.
		case fd < 0:
			if message == releaseMessage {
				if err := h.releaseDescriptor(); err != nil {
					return err
				}
			}
			_ = sendDescriptor(connection, descriptorMessage, h.fd) // The next read fails too.
		case isAccessDenied(h.clientDirectory):
			unix.Close(fd) // The client is root. Holding fd would make watchAccess end each process that the client reaches.
		default:
			if err := errors.Join(h.replaceDescriptor(fd), unix.Close(fd)); err != nil {
				return err
			}
		}
	}
}

// sendDescriptor sends a message without a descriptor if fd is negative.
func sendDescriptor(connection *net.UnixConn, message byte, fd int) error {
	var rights []byte
	if fd >= 0 {
		rights = unix.UnixRights(fd)
	}
	_, _, err := connection.WriteMsgUnix([]byte{message}, rights, nil)
	return err
}

// receiveDescriptor returns -1 for a message without a descriptor.
func receiveDescriptor(connection *net.UnixConn) (message byte, fd int, err error) {
	payload, rights := make([]byte, 1), make([]byte, unix.CmsgLen(4))
	length, rightsLength, _, _, err := connection.ReadMsgUnix(payload, rights)
	if err == nil && length == 0 {
		err = io.EOF
	}
	if descriptors := ParseDescriptors(rights[:max(rightsLength, 0)]); err == nil && len(descriptors) > 0 {
		return payload[0], descriptors[0], nil
	}
	return payload[0], -1, err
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
	return c.requestDescriptor(descriptorMessage)
}

// ReleaseDescriptor returns once the holder has closed its descriptor.
func (c *HolderClient) ReleaseDescriptor() error {
	_, err := c.requestDescriptor(releaseMessage)
	return err
}

func (c *HolderClient) requestDescriptor(message byte) (*os.File, error) {
	fd, err := -1, c.sendMessage(message, -1)
	if err == nil {
		_, fd, err = receiveDescriptor(c.connection)
	}
	if err != nil {
		return nil, fmt.Errorf("request the held descriptor: %w", err)
	}
	return os.NewFile(uintptr(fd), heldDescriptorName), nil // nil for a negative fd.
}

// PutDescriptor makes the holder hold a duplicate of fd instead.
func (c *HolderClient) PutDescriptor(fd int) error { return c.sendMessage(descriptorMessage, fd) }

func (c *HolderClient) sendMessage(message byte, fd int) error {
	return errors.Join(c.connection.SetDeadline(time.Now().Add(holderTimeout)), sendDescriptor(c.connection, message, fd))
}

// Close leaves the descriptor with the holder.
func (c *HolderClient) Close() error { return c.connection.Close() }

// KeepDescriptorHeld passes fd to each new holder at path, which cannot open it while this process has it. It takes over
// client, the connection to a holder that already has fd, or nil. fd must stay open until stop returns.
func KeepDescriptorHeld(client *HolderClient, path string, fd int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for {
			if client != nil {
				client.waitForDisconnection(ctx)
			}
			if ctx.Err() != nil {
				return
			}
			select {
			case <-ctx.Done(): // A last attempt reaches a holder that has just started.
			case <-time.After(holderRedialInterval):
			}
			if client, _ = DialHolder(path); client != nil && client.PutDescriptor(fd) != nil {
				client.Close()
				client = nil
			}
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

// waitForDisconnection closes c once the holder exits or ctx ends.
func (c *HolderClient) waitForDisconnection(ctx context.Context) {
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	_ = c.connection.SetDeadline(time.Time{}) // The read fails too.
	_, _ = io.Copy(io.Discard, c.connection)
}
