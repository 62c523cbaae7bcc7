package deployment

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"strings"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
	"norvale.example/fabric/internal/lab/cluster/testbed"
)

// StateDirectory is the path of the table store and the connection file within a switch's DataDirectory.
const StateDirectory = "state"

// A Switch is a machine for fabric-switch.
type Switch struct {
	*Server
	// HostName is the name under which the machine enrolls. Several machines can have the same.
	HostName string
	// Ports sends and receives for the machine's synthetic ports.
	Ports *synthetic.Conn
}

// AddSwitch returns a machine with a new address and no files.
func (d *Deployment) AddSwitch(hostName string) (*Switch, error) {
	s := d.defineSwitch(hostName, netip.AddrFrom4([4]byte{127, 1, 1, byte(d.switchCount + 1)}))
	return s, s.openPorts()
}

// Clone returns a stopped machine with the address of s and a copy of its files. The clone has a
// network namespace of its own, from which it reaches the replicas but no other switch.
func (s *Switch) Clone() (clone *Switch, err error) {
	d := s.deployment
	clone = d.defineSwitch(s.HostName, s.IP)
	if clone.namespace, err = testbed.NewNamespace(); err != nil {
		return nil, err
	}
	d.closers = append(d.closers, clone.namespace.Release)
	image, err := s.ReadDisk()
	if err != nil {
		return nil, err
	}
	if err := clone.WriteDisk(image, ""); err != nil {
		return nil, err
	}
	return clone, clone.namespace.Call(func() error { return errors.Join(EnableLoopback(), clone.openPorts(), clone.startProxies()) })
}

// Enroll runs `fabric-switch enroll` against replica.
func (s *Switch) Enroll(ctx context.Context, replica *Replica, joinToken, credentialsDirectory string) error {
	return s.runInstaller(ctx, replica.getURL(), joinToken, "enroll",
		"--name", s.HostName, "--tunnel-address", s.IP.String(), "--token-file", "/dev/stdin",
		"--credentials-directory", credentialsDirectory)
}

// GetCredentialsDirectory returns the directory from which the switch reads its credentials.
func (s *Switch) GetCredentialsDirectory() string {
	return filepath.Join(s.DataDirectory, "credentials")
}

// GetTunnelAddress returns the address on which the switch receives Geneve packets.
func (s *Switch) GetTunnelAddress() netip.AddrPort { return s.getAddress(genevePort) }

func (d *Deployment) defineSwitch(hostName string, ip netip.Addr) *Switch {
	d.switchCount++
	s := &Switch{Server: d.addServer(fmt.Sprintf("machine-%d", d.switchCount), "fabric-switch", ip), HostName: hostName}
	var controllers []string
	for _, replica := range d.Replicas {
		controllers = append(controllers, replica.getAddress(streamPort).String())
	}
	s.runFlags = []string{
		"--credentials-directory", s.GetCredentialsDirectory(),
		"--state-directory", filepath.Join(s.DataDirectory, StateDirectory),
		"--connection-file", filepath.Join(s.DataDirectory, StateDirectory, "connections"),
		// A switch that was stopped while every replica that it knows was removed could not find the others.
		"--controllers", strings.Join(controllers, ","),
		"--synthetic-address", s.getAddress(syntheticPort).String(), "--synthetic-peer-address", s.getAddress(syntheticPeerPort).String(),
	}
	return s
}

func (s *Switch) openPorts() (err error) {
	if s.Ports, err = synthetic.Dial(s.getAddress(syntheticPeerPort), s.getAddress(syntheticPort)); err != nil {
		return err
	}
	s.deployment.closers = append(s.deployment.closers, s.Ports.Close)
	return nil
}

// startProxies listens at each replica's address in the calling thread's namespace. The proxies dial from the deployment's.
func (s *Switch) startProxies() error {
	for _, replica := range s.deployment.listControllers() {
		listener, err := net.Listen("tcp4", replica.getAddress(streamPort).String())
		if err != nil {
			return err
		}
		s.deployment.closers = append(s.deployment.closers, listener.Close)
		go cluster.ServeProxy(listener, &net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(s.getAddress(0))}, replica.getAddress(streamPort))
	}
	return nil
}
