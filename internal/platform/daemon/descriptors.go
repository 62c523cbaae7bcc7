package daemon

import (
	"fmt"
	"os"

	"github.com/coreos/go-systemd/v22/activation"
	"golang.org/x/sys/unix"
)

// notificationTimeoutSeconds bounds the wait for room in systemd's notification socket.
const notificationTimeoutSeconds = 5

// StoreDescriptor gives systemd a duplicate of fd, which stays open while the unit restarts.
// It has no effect outside a unit with FileDescriptorStoreMax.
func StoreDescriptor(name string, fd int) error {
	return sendNotification("FDSTORE=1\nFDNAME="+name, unix.UnixRights(fd))
}

// RemoveStoredDescriptor makes systemd close the descriptors that were stored under name.
func RemoveStoredDescriptor(name string) error {
	return sendNotification("FDSTOREREMOVE=1\nFDNAME="+name, nil)
}

// TakeStoredDescriptors returns the descriptors that earlier processes of the unit stored, as files
// that have their names. The caller must close them. A second call returns none.
func TakeStoredDescriptors() []*os.File {
	return activation.Files(true)
}

// sendNotification is sd_pid_notify_with_fds(3), which go-systemd lacks.
func sendNotification(state string, controlMessage []byte) error {
	path := os.Getenv("NOTIFY_SOCKET")
	if path == "" {
		return nil
	}
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("create notification socket: %w", err)
	}
	defer unix.Close(socket)
	err = unix.SetsockoptTimeval(socket, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &unix.Timeval{Sec: notificationTimeoutSeconds})
	if err == nil {
		err = unix.Sendmsg(socket, []byte(state), controlMessage, &unix.SockaddrUnix{Name: path}, 0)
	}
	if err != nil {
		return fmt.Errorf("notify systemd at %s: %w", path, err)
	}
	return nil
}
