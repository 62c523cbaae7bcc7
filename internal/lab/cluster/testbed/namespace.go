package testbed

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"

	"github.com/vishvananda/netns"
)

const commandTimeout = time.Minute

// A Namespace is an unnamed network namespace. It disappears with this process and its children.
type Namespace struct {
	handle netns.NsHandle
}

func createNamespace() (*Namespace, error) {
	namespace := new(Namespace)
	if err := callOnDisposableThread(func() (err error) {
		namespace.handle, err = netns.New()
		return err
	}); err != nil {
		return nil, fmt.Errorf("create network namespace: %w", err)
	}
	return namespace, nil
}

// Call runs function on a thread of its own in the namespace. Sockets that it opens stay in the namespace.
func (n *Namespace) Call(function func() error) error {
	return callOnDisposableThread(func() error {
		if err := netns.Set(n.handle); err != nil {
			return fmt.Errorf("enter network namespace: %w", err)
		}
		return function()
	})
}

// Dial connects from the namespace to address, which must be a literal IP address and port.
func (n *Namespace) Dial(ctx context.Context, network, address string) (connection net.Conn, err error) {
	err = n.Call(func() error {
		connection, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return connection, err
}

// Run runs a command in the namespace and returns its output.
func (n *Namespace) Run(command ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, "nsenter", append([]string{"--net=" + n.GetPath()}, command...)...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", strings.Join(command, " "), err, output)
	}
	return string(output), err
}

// RunScript formats a shell script and runs it in the namespace. The first failed command ends it.
func (n *Namespace) RunScript(format string, arguments ...any) error {
	_, err := n.Run("sh", "-ec", fmt.Sprintf(format, arguments...))
	return err
}

// GetPath returns a path that ip(8) and nsenter(1) accept for the namespace.
func (n *Namespace) GetPath() string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), int(n.handle))
}

// callOnDisposableThread never unlocks the thread, so the runtime discards it with its changed state.
func callOnDisposableThread(function func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- function()
	}()
	return <-result
}
