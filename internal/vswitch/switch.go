// Package vswitch assembles one host's switch process from the table store, the
// agent and the data path, and enrolls new hosts.
package vswitch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/platform/linux"
	"norvale.example/fabric/internal/platform/monitoring"
	"norvale.example/fabric/internal/vswitch/agent"
	"norvale.example/fabric/internal/vswitch/datapath"
	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/wire/pki"
)

// Config describes one switch process.
type Config struct {
	CredentialsDirectory string
	StateDirectory       string
	// ReplicaAddresses and Datapath.TunnelAddress default to the values that Enroll saved.
	ReplicaAddresses   []string
	Datapath           datapath.Config
	UseStaticReplicas  bool
	StoredTableTimeout time.Duration
	// AppliedReportAddress and MonitoringAddress are optional.
	AppliedReportAddress netip.AddrPort
	MonitoringAddress    string
	Logger               *slog.Logger
}

func (c *Config) applyDefaults() error {
	enrolled, err := readAddressFile(c.CredentialsDirectory)
	if err != nil {
		return err
	}
	if len(c.ReplicaAddresses) == 0 {
		c.ReplicaAddresses = enrolled.Controllers
	}
	if !c.Datapath.TunnelAddress.IsValid() {
		c.Datapath.TunnelAddress = enrolled.TunnelAddress
	}
	if c.Datapath.EnableTAP && c.Datapath.ConnectionFile == "" {
		c.Datapath.ConnectionFile = filepath.Join(c.StateDirectory, "connections")
	}
	c.Datapath.Logger = c.Logger
	return nil
}

func (c *Config) validateAddresses() error {
	if len(c.ReplicaAddresses) == 0 || !c.Datapath.TunnelAddress.IsValid() {
		return errors.New("--controllers and --tunnel-address are required unless enrollment saved them")
	}
	for _, address := range c.ReplicaAddresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--controllers: %w", err)
		}
	}
	return nil
}

// Run runs a switch until ctx ends. It contacts no replica before it holds the
// store lock and the tunnel address, so only one process acknowledges for a host.
func Run(ctx context.Context, config Config) error {
	credentials, err := pki.LoadCredentials(config.CredentialsDirectory)
	if err != nil {
		return fmt.Errorf("%w (fabric-switch enroll creates the credentials)", err)
	}
	if role := credentials.Identity().Role; role != pki.RoleHost {
		return fmt.Errorf("certificate in %s has role %q, expected %q", config.CredentialsDirectory, role, pki.RoleHost)
	}
	if err := config.applyDefaults(); err != nil {
		return err
	}
	if err := config.validateAddresses(); err != nil {
		return err
	}
	owner := tablestore.Owner{ClusterID: xxh3.Hash(credentials.GetCertificate().AuthorityKeyId), HostID: credentials.Identity().ID}
	store, err := tablestore.Open(config.StateDirectory, owner)
	if err != nil {
		return err
	}
	defer store.Close()
	return runComponents(ctx, config, credentials, store)
}

func runComponents(ctx context.Context, config Config, credentials *pki.Credentials, store *tablestore.Store) (err error) {
	var monitoringListener net.Listener
	if config.MonitoringAddress != "" {
		if monitoringListener, err = net.Listen("tcp", config.MonitoringAddress); err != nil {
			return fmt.Errorf("--monitoring-address: %w", err)
		}
		defer monitoringListener.Close()
	}
	timer, err := linux.NewTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	packetForwarder, err := newForwarder(config)
	if err != nil {
		return err
	}
	agentConfig := loadAgentConfig(config, credentials, store)
	agentConfig.Timer, agentConfig.Forwarder = timer, packetForwarder
	controlAgent := agent.New(agentConfig)
	group, ctx := errgroup.WithContext(ctx)
	// The data path stops last, because the agent publishes to it until Run returns.
	forwardingCtx, stopForwarding := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error { return packetForwarder.run(forwardingCtx) })
	group.Go(func() error {
		defer stopForwarding()
		controlAgent.Run(ctx)
		return nil
	})
	if monitoringListener != nil {
		handler := newMonitoringHandler(&collector{controlAgent, packetForwarder, credentials})
		group.Go(func() error { return monitoring.Serve(ctx, monitoringListener, handler) })
	}
	daemon.NotifyReady()
	credentials.RunRenewal(ctx, config.Logger, controlAgent.SignCertificate)
	return group.Wait()
}

func loadAgentConfig(config Config, credentials *pki.Credentials, store *tablestore.Store) agent.Config {
	stored, err := store.Load()
	if err != nil {
		config.Logger.Error("discarded the stored table; forwarding nothing until synchronized", "error", err)
	}
	config.Logger.Info("switch started", "host", credentials.Identity().Name, "software_version", daemon.Version,
		"tunnel_address", config.Datapath.TunnelAddress.String(), "stored_version", stored.Table.Version())
	members := loadMemberList(config)
	return agent.Config{
		ReplicaAddresses:     members.known,
		UseStaticReplicas:    config.UseStaticReplicas,
		SaveReplicaAddresses: members.saveAddresses,
		Dial:                 newDialer(config.Datapath.TunnelAddress.Addr(), credentials),
		TunnelPort:           config.Datapath.TunnelAddress.Port(),
		SoftwareVersion:      daemon.Version,
		Store:                store,
		Stored:               stored,
		StoredTableTimeout:   config.StoredTableTimeout,
		Logger:               config.Logger,
	}
}
