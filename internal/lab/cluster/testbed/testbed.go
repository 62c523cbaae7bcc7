// Package testbed builds two hosts and their guests from network namespaces, for
// the tests and benchmarks that carry real traffic. It needs root, and changes
// nothing in the caller's own namespace.
package testbed

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"norvale.example/fabric/internal/lab/cluster/process"
)

// Device names in a host and in a guest.
const (
	UnderlayDevice = "underlay"
	GuestDevice    = "eth0"
)

// A Host is one end of the underlay, which is a veth pair with an MTU of 1,500.
type Host struct {
	*Namespace
	Name, IP string
}

// A Testbed owns namespaces and the processes in them. It is not safe for concurrent use.
type Testbed struct {
	// Directory receives state and logs.
	Directory string
	Hosts     [2]*Host
	launcher  *process.Launcher
	cleanups  []func() error
}

// CheckRequirements returns an error that names the first missing program, privilege or kernel feature.
func CheckRequirements(programs ...string) error {
	for _, program := range append([]string{"ip", "nsenter"}, programs...) {
		if _, err := exec.LookPath(program); err != nil {
			return err
		}
	}
	namespace, err := createNamespace()
	if err != nil {
		return fmt.Errorf("root privileges are required: %w", err)
	}
	defer namespace.handle.Close()
	return namespace.RunScript("ip link add type veth; ip tuntap add probe mode tap; ip link add link probe type macvlan")
}

// New returns two connected hosts.
func New(directory string) (*Testbed, error) {
	b := newTestbed(directory)
	if err := b.createHosts(); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

func newTestbed(directory string) *Testbed {
	return &Testbed{Directory: directory, launcher: process.NewLauncher(process.Scheduling{})}
}

func (b *Testbed) createHosts() (err error) {
	for index := range b.Hosts {
		if b.Hosts[index], err = b.addHost(fmt.Sprintf("host-%d", index), 1+index); err != nil {
			return err
		}
	}
	err = b.Hosts[0].RunScript("ip link add %[1]s type veth peer name %[1]s netns %s", UnderlayDevice, b.Hosts[1].GetPath())
	return errors.Join(err, b.Hosts[0].activateUnderlay(), b.Hosts[1].activateUnderlay())
}

// addHost takes the last byte of the host's address.
func (b *Testbed) addHost(name string, number int) (*Host, error) {
	namespace, err := b.AddNamespace()
	return &Host{namespace, name, fmt.Sprintf("192.0.2.%d", number)}, err
}

func (h *Host) activateUnderlay() error {
	// A new namespace inherits arp_ignore from the machine. Above 0, ARP does not find a tunnel address on another device.
	return h.RunScript("echo 0 >/proc/sys/net/ipv4/conf/all/arp_ignore; ip address add %s/24 dev %s; ip link set %[2]s up", h.IP, UnderlayDevice)
}

// AddNamespace returns a namespace that has only a loopback device.
func (b *Testbed) AddNamespace() (*Namespace, error) {
	namespace, err := createNamespace()
	if err != nil {
		return nil, err
	}
	b.AddCleanup(namespace.handle.Close)
	return namespace, namespace.RunScript("ip link set lo up")
}

// StartProcess starts command in namespace. Its output is appended to name.log in Directory.
func (b *Testbed) StartProcess(namespace *Namespace, name string, command ...string) (*process.Process, error) {
	program, err := exec.LookPath("nsenter")
	if err != nil {
		return nil, err
	}
	child, err := b.launcher.Start(process.Command{
		Program: program, Arguments: append([]string{"--net=" + namespace.GetPath()}, command...),
		Environment: os.Environ(), LogFile: filepath.Join(b.Directory, name+".log"),
	})
	if err == nil {
		b.AddCleanup(child.Kill)
	}
	return child, err
}

// AddCleanup registers a function for Close.
func (b *Testbed) AddCleanup(cleanup func() error) {
	b.cleanups = append(b.cleanups, cleanup)
}

// Close kills the processes and releases the namespaces.
func (b *Testbed) Close() (err error) {
	for _, cleanup := range slices.Backward(b.cleanups) {
		err = errors.Join(err, cleanup())
	}
	b.launcher.Close()
	return err
}
