package deployment

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"

	"github.com/vishvananda/netlink"
)

const underlayMTU = 1500

// RunIsolated runs command as root of a new user namespace, in a new network namespace.
func RunIsolated(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	// nft is in a directory that only root's PATH lists.
	command.Env = append(command.Environ(), "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	return runChild(command)
}

// runChild runs command, which gets SIGKILL if this process dies first. SysProcAttr must be set.
func runChild(command *exec.Cmd) error {
	// The kernel sends the signal when the creating thread exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	return command.Run()
}

// EnableLoopback fails unless the calling thread's namespace is new, so that the lab never
// changes the firewall or the routes of a real machine.
func EnableLoopback() error {
	device, err := netlink.LinkByName("lo")
	if err != nil {
		return fmt.Errorf("find the loopback device: %w", err)
	}
	if device.Attrs().Flags&net.FlagUp != 0 {
		return errors.New("the loopback device is up, expected a new network namespace")
	}
	return errors.Join(netlink.LinkSetMTU(device, underlayMTU), netlink.LinkSetUp(device))
}

// A Loss silently drops packets in one direction between two machines.
type Loss struct {
	Source, Destination netip.Addr
	// MaxSize is the size in bytes of the largest IP packet that is never dropped.
	MaxSize int
	// Percent is the probability that a larger packet is dropped.
	Percent int
}

// SetLosses atomically replaces all losses.
func (d *Deployment) SetLosses(ctx context.Context, losses []Loss) error {
	var script strings.Builder
	script.WriteString("flush ruleset\ntable ip lab {\nchain losses {\ntype filter hook input priority 0\n")
	for _, loss := range losses {
		fmt.Fprintf(&script, "ip saddr %s ip daddr %s meta length > %d numgen random mod 100 <= %d drop\n",
			loss.Source, loss.Destination, loss.MaxSize, loss.Percent-1)
	}
	script.WriteString("}\n}\n")
	_, err := runCommand(d.buildCommand(ctx, "", script.String(), "nft", "--file", "-"))
	return err
}
