package testbed

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/process"
	"norvale.example/fabric/internal/wire/pki"
)

const retryInterval = 20 * time.Millisecond

// FabricConfig configures StartFabric.
type FabricConfig struct {
	// ProgramDirectory contains fabric-controller and fabric-switch.
	ProgramDirectory string
	// The prefixes precede the command lines, for example to set the CPU affinity.
	InitPrefix       []string
	ControllerPrefix []string
	SwitchPrefixes   [2][]string
	SwitchArguments  []string
	// PathPrefix precedes the names of all state files, so that a testbed can hold one cluster after another.
	PathPrefix string
}

// A Fabric is one controller replica on the first host, and a switch with TAP ports on each host.
type Fabric struct {
	Client     *client.Client
	Controller *process.Process
	Switches   [2]*process.Process
	testbed    *Testbed
	config     FabricConfig
}

// StartFabric calls CreateFabric and starts both switches.
func (b *Testbed) StartFabric(ctx context.Context, config FabricConfig) (*Fabric, error) {
	f, err := b.CreateFabric(ctx, config)
	if err != nil {
		return nil, err
	}
	return f, errors.Join(f.StartSwitch(0), f.StartSwitch(1))
}

// CreateFabric initializes a cluster and enrolls both hosts with the commands that an operator uses.
func (b *Testbed) CreateFabric(ctx context.Context, config FabricConfig) (*Fabric, error) {
	f := &Fabric{testbed: b, config: config}
	if err := f.startController(ctx); err != nil {
		return nil, err
	}
	for _, host := range b.Hosts {
		if err := f.EnrollHost(ctx, host); err != nil {
			return nil, err
		}
	}
	return f, nil
}

func (f *Fabric) startController(ctx context.Context) error {
	host, program, directory := f.testbed.Hosts[0], filepath.Join(f.config.ProgramDirectory, "fabric-controller"), f.getPath("controller")
	arguments := []string{program, "init", "--data-directory", directory, "--name", "controller", "--address", host.IP}
	if _, err := host.Run(slices.Concat(f.config.InitPrefix, arguments)...); err != nil {
		return err
	}
	if err := f.RunController(); err != nil {
		return err
	}
	token, err := client.ReadTokenFile(filepath.Join(directory, "admin-token"))
	if err != nil {
		return err
	}
	if f.Client, err = f.NewClient(token); err != nil {
		return err
	}
	return Retry(ctx, func() error { return f.Client.CheckReady(ctx) })
}

// NewClient returns a client that dials the controller from its host.
func (f *Fabric) NewClient(token string) (*client.Client, error) {
	credentials, err := pki.LoadCredentials(f.getPath("controller"))
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		DialContext: f.testbed.Hosts[0].Dial, TLSClientConfig: &tls.Config{RootCAs: credentials.NewClientConfig().RootCAs}, ForceAttemptHTTP2: true,
	}
	return client.New(client.Config{URLs: []string{f.getURL()}, Token: token, Transport: transport, RetryTimeout: commandTimeout})
}

// RunController starts the controller, with the state of its previous process.
func (f *Fabric) RunController() (err error) {
	command := []string{filepath.Join(f.config.ProgramDirectory, "fabric-controller"), "run", "--data-directory", f.getPath("controller")}
	f.Controller, err = f.testbed.StartProcess(f.testbed.Hosts[0].Namespace, "controller", slices.Concat(f.config.ControllerPrefix, command)...)
	return err
}

// EnrollHost registers host, and saves its credentials.
func (f *Fabric) EnrollHost(ctx context.Context, host *Host) error {
	token, err := f.Client.CreateToken(ctx, client.Token{
		Name: host.Name, Role: client.RoleJoin, Host: host.Name, ExpiresAt: time.Now().Add(time.Hour),
	})
	if err != nil {
		return err
	}
	tokenFile := f.getPath(host.Name + "-token")
	if err := os.WriteFile(tokenFile, []byte(token), 0o600); err != nil {
		return err
	}
	_, err = host.Run(filepath.Join(f.config.ProgramDirectory, "fabric-switch"), "enroll", "--name", host.Name, "--tunnel-address", host.IP,
		"--url", f.getURL(), "--ca-file", f.getPath("controller/ca.pem"), "--token-file", tokenFile, "--timeout", commandTimeout.String(),
		"--credentials-directory", f.getPath(host.Name+"-credentials"))
	return err
}

// StartSwitch starts the switch of a host, with the state of its previous process.
func (f *Fabric) StartSwitch(hostIndex int) (err error) {
	f.Switches[hostIndex], err = f.startSwitch(f.testbed.Hosts[hostIndex], f.config.SwitchPrefixes[hostIndex], f.config.SwitchArguments)
	return err
}

func (f *Fabric) startSwitch(host *Host, prefix, arguments []string) (*process.Process, error) {
	return f.testbed.StartProcess(host.Namespace, host.Name, slices.Concat(prefix, []string{
		filepath.Join(f.config.ProgramDirectory, "fabric-switch"), "run", "--tap",
		"--credentials-directory", f.getPath(host.Name + "-credentials"), "--state-directory", f.getPath(host.Name + "-state"),
		"--connection-file", f.getPath(host.Name + "-connections"),
	}, arguments)...)
}

// Enforce commits operations and waits until every affected switch forwards by them.
func (f *Fabric) Enforce(ctx context.Context, operations ...client.Operation) error {
	version, err := f.Client.Commit(ctx, operations...)
	if err != nil {
		return err
	}
	return Retry(ctx, func() error {
		enforcement, err := f.Client.GetEnforcement(ctx, version, client.EnforcementOptions{Wait: time.Second})
		if err == nil && !enforcement.Enforced {
			return fmt.Errorf("version %d is pending on %+v", version, enforcement.Pending)
		}
		return err
	})
}

// AttachGuest waits for the TAP device of port, and gives guest a GuestDevice on top of it.
func (h *Host) AttachGuest(ctx context.Context, guest *Namespace, port client.Port) error {
	if err := Retry(ctx, func() error { return h.RunScript("ip link show dev fp%x up | grep -q .", port.ID) }); err != nil {
		return err
	}
	err := h.RunScript("ip link add link fp%x name %s address %s netns %s type macvlan mode private",
		port.ID, GuestDevice, port.MAC, guest.GetPath())
	if err != nil {
		return err
	}
	return guest.RunScript("ip link set %s up", GuestDevice)
}

// Retry calls operation until it succeeds, for at most one minute.
func Retry(ctx context.Context, operation func() error) error {
	_, err := backoff.Retry(ctx, func() (any, error) { return nil, operation() },
		backoff.WithBackOff(backoff.NewConstantBackOff(retryInterval)), backoff.WithMaxElapsedTime(commandTimeout))
	return err
}

func (f *Fabric) getPath(name string) string {
	return filepath.Join(f.testbed.Directory, f.config.PathPrefix+name)
}

func (f *Fabric) getURL() string {
	return "https://" + net.JoinHostPort(f.testbed.Hosts[0].IP, "7443")
}
