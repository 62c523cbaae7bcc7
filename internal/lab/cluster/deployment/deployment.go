// Package deployment installs and operates the programs as the manual does: only through their
// commands, flags and HTTP endpoints, so it works with the programs of any release. It requires a
// network namespace of its own, which RunIsolated provides without privileges.
package deployment

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/injection"
	"norvale.example/fabric/internal/lab/cluster/process"
)

// The programs' default ports, and those of the synthetic ports.
const (
	apiPort           = 7443
	streamPort        = 7445
	monitoringPort    = 7446
	genevePort        = 6081
	syntheticPort     = 7481
	syntheticPeerPort = 7482
)

// The numbers of machines that are set aside for voters and for relays.
const (
	ReplicaCount = 5
	RelayCount   = 2
)

// A Deployment is a set of machines. Only its methods that send requests are safe for concurrent use.
type Deployment struct {
	// Replicas have no data until Initialize, Join or Restore is called.
	Replicas [ReplicaCount]*Replica
	Relays   [RelayCount]*Replica
	// ProgramDirectory holds fabricctl, and the daemons of machines that are added later.
	ProgramDirectory string

	directory, token string
	launcher         *process.Launcher
	switchCount      int
	closers          []func() error
}

// New returns a deployment in which nothing runs yet. The caller must close it.
func New(directory, programDirectory string) (*Deployment, error) {
	if err := EnableLoopback(); err != nil {
		return nil, err
	}
	launcher := process.NewLauncher(process.Scheduling{PrepareThread: injection.ObserveSyncs})
	d := &Deployment{ProgramDirectory: programDirectory, directory: directory, launcher: launcher}
	for index := range d.Replicas {
		d.Replicas[index] = d.addReplica(fmt.Sprintf("replica-%d", index+1), index+1)
	}
	for index := range d.Relays {
		d.Relays[index] = d.addReplica(fmt.Sprintf("relay-%d", index+1), ReplicaCount+index+1)
	}
	return d, nil
}

func (d *Deployment) addReplica(name string, lastOctet int) *Replica {
	replica := &Replica{Server: d.addServer(name, "fabric-controller", netip.AddrFrom4([4]byte{127, 1, 0, byte(lastOctet)}))}
	replica.runFlags = []string{"--data-directory", replica.DataDirectory}
	return replica
}

func (d *Deployment) listControllers() []*Replica { return slices.Concat(d.Replicas[:], d.Relays[:]) }

// Close kills all daemons and deletes their data. It keeps their logs.
func (d *Deployment) Close() (err error) {
	for _, closeResource := range slices.Backward(d.closers) {
		err = errors.Join(err, closeResource())
	}
	d.launcher.Close()
	return err
}

func (d *Deployment) addServer(name, programName string, ip netip.Addr) *Server {
	server := &Server{
		Node: cluster.NewNode(filepath.Join(d.directory, name), "", d.launcher), IP: ip,
		DataDirectory: filepath.Join(d.directory, name, "data"), ProgramDirectory: d.ProgramDirectory,
		deployment: d, programName: programName,
	}
	server.LogFile = filepath.Join(d.directory, name+".log")
	d.closers = append(d.closers, func() error { return errors.Join(server.Kill(), os.RemoveAll(server.Directory)) })
	return server
}

func (d *Deployment) getCAFile() string { return filepath.Join(d.directory, "ca.pem") }

// buildCommand returns a command that acts as the administrator of the cluster at url.
func (d *Deployment) buildCommand(ctx context.Context, url, input, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Env = []string{"FABRIC_URLS=" + url, "FABRIC_TOKEN=" + d.token, "FABRIC_CA_FILE=" + d.getCAFile()}
	command.Stdin, command.SysProcAttr = strings.NewReader(input), &syscall.SysProcAttr{}
	return command
}

// runCommand returns the command's standard output, also with an error.
func runCommand(command *exec.Cmd) ([]byte, error) {
	var output, errorOutput bytes.Buffer
	command.Stdout, command.Stderr = &output, &errorOutput
	err := runChild(command)
	if err != nil {
		err = fmt.Errorf("%s %s: %w: %s", filepath.Base(command.Path), command.Args[1], err, strings.TrimSpace(errorOutput.String()))
	}
	return output.Bytes(), err
}
