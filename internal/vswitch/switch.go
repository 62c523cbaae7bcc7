// Package vswitch assembles one host's switch process from the table store, the
// agent and the data path, and enrolls new hosts.
package vswitch

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/platform/linux"
	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/vswitch/agent"
	"norvale.example/fabric/internal/vswitch/datapath"
	"norvale.example/fabric/internal/vswitch/datapath/migration"
	"norvale.example/fabric/internal/vswitch/tablestore"
	"norvale.example/fabric/internal/vswitch/tap"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
)

// DefaultStoredTableTimeout is the default of Config.StoredTableTimeout.
const DefaultStoredTableTimeout = time.Second

// Config describes one switch process.
type Config struct {
	CredentialsDirectory string
	StateDirectory       string
	// RuntimeDirectory is optional. It holds a version mark that a failed disk does not affect.
	RuntimeDirectory string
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

// A host holds what a switch reads from its disk before it starts.
type host struct {
	enrollment *enrollmentMonitor
	addresses  *addressSet
	store      *tablestore.Store
	stored     tablestore.State
	loadErr    error
}

// Run runs a switch until ctx ends. It contacts no replica before it holds the
// store lock and the tunnel address, so only one process of a machine acknowledges for a host.
// No damaged file other than the table store keeps it from forwarding by that store.
func Run(ctx context.Context, config Config) error {
	if config.Datapath.EnableTAP {
		go daemon.GrowDescriptorTable()
	}
	enrolled := readEnrollment(config.CredentialsDirectory)
	owner, err := enrolled.resolveOwner(config.StateDirectory)
	if err != nil {
		return err
	}
	markDirectories := []string{config.CredentialsDirectory}
	if config.RuntimeDirectory == "" && config.Datapath.EnableTAP && config.Datapath.ConnectionFile == "" {
		config.RuntimeDirectory, _ = openSwitchDirectory(sharedMemoryDirectory, config, owner) // prepareConnectionFile logs the error.
	}
	if config.RuntimeDirectory == "" {
		config.RuntimeDirectory = findPrivateDirectory(sharedMemoryDirectory, getSwitchDirectoryPrefix(config, owner))
	}
	if config.RuntimeDirectory != "" {
		markDirectories = append(markDirectories, config.RuntimeDirectory)
	}
	store, err := tablestore.Open(config.StateDirectory, owner, markDirectories...)
	if err != nil {
		return err
	}
	defer store.Close()
	store.SetFallbackMarkDirectory(newFallbackCreator(config, owner))
	stored, loadErr := store.Load()
	if loadErr != nil {
		config.Logger.Error("discarded the stored table; forwarding nothing until synchronized", "error", loadErr)
	}
	addresses, err := loadAddresses(config, enrolled, stored.Table)
	if err != nil {
		return err
	}
	config.Datapath.TunnelAddress, config.Datapath.Logger = addresses.tunnelAddress, config.Logger
	config.Datapath.ClusterID, config.Datapath.HasStoredTable = owner.ClusterID, stored.Table.Version() != 0
	config.Datapath.StoredTable = stored.Table
	if config.Datapath.EnableTAP && config.Datapath.ConnectionFile == "" {
		config.Datapath.ConnectionFile = prepareConnectionFile(sharedMemoryDirectory, config, owner)
	}
	setAccountingPaths(&config)
	h := host{addresses: addresses, store: store, stored: stored, loadErr: loadErr}
	h.enrollment = newEnrollmentMonitor(config, enrolled, owner, loadErr)
	return h.runComponents(ctx, config)
}

func (h *host) runComponents(ctx context.Context, config Config) (err error) {
	var monitoringListener net.Listener
	if config.MonitoringAddress != "" {
		monitoringListener, err = net.Listen("tcp", config.MonitoringAddress)
		if err == nil {
			defer monitoringListener.Close()
		} else if isAddressUnavailable(err) {
			config.Logger.Error("cannot listen on --monitoring-address yet", "error", err)
		} else {
			return fmt.Errorf("--monitoring-address: %w", err)
		}
	}
	timer, err := linux.NewTimer()
	if err != nil {
		return err
	}
	defer timer.Close()
	var controlAgent *agent.Agent // It is set before the data path receives a packet.
	config.Datapath.Membership = &migration.Membership{
		GetCredentials: h.enrollment.getCredentials,
		IsSynchronized: func() bool { return controlAgent.GetStatus().IsSynchronized },
		RequestGrant:   func(networkID, portID uint64) { controlAgent.RequestGrant(networkID, portID) },
		CheckGrantee:   func(portID uint64, address netip.AddrPort) { controlAgent.CheckGrantee(portID, address) },
	}
	packetForwarder, err := newForwarder(config)
	if err != nil {
		return err
	}
	h.logStart(config)
	agentConfig := h.buildAgentConfig(config)
	agentConfig.Timer, agentConfig.Forwarder, agentConfig.HandleGrant = timer, packetForwarder, packetForwarder.datapath.HandleGrant
	agentConfig.ConfirmGrantee, agentConfig.Prober = packetForwarder.datapath.ConfirmGrantee, packetForwarder.datapath
	agentConfig.Accountant = packetForwarder.datapath
	if config.Datapath.EnableTAP { // Synthetic ports have no MTU.
		agentConfig.GetTunnelMTU, agentConfig.HasTAPDevices = packetForwarder.datapath.GetGuestMTU, tap.HasDevices
	}
	group, ctx := errgroup.WithContext(ctx)
	agentConfig.FollowAuthority = func(step uint64, authorityPEM []byte, sign pki.SignFunc) error {
		credentials, err := h.enrollment.getCredentials()
		if err != nil {
			return err
		}
		return credentials.FollowAuthority(ctx, step, authorityPEM, sign)
	}
	controlAgent = agent.New(agentConfig)
	// The data path stops last, because the agent publishes to it until Run returns.
	forwardingCtx, stopForwarding := context.WithCancel(context.WithoutCancel(ctx))
	group.Go(func() error { return packetForwarder.run(forwardingCtx) })
	group.Go(func() error {
		defer stopForwarding()
		controlAgent.Run(ctx)
		h.addresses.repairFile(0)
		return nil
	})
	group.Go(func() error { return h.enrollment.run(ctx, controlAgent) })
	if config.MonitoringAddress != "" {
		handler := newMonitoringHandler(&collector{controlAgent, packetForwarder, h.enrollment})
		group.Go(func() error { return serveMonitoring(ctx, config.MonitoringAddress, monitoringListener, handler) })
	}
	packetForwarder.waitForDevices(ctx)
	daemon.NotifyReady()
	return group.Wait()
}

func (h *host) logStart(config Config) {
	var name string
	if credentials, err := h.enrollment.getCredentials(); err == nil {
		name = credentials.Identity().Name
	}
	config.Logger.Info("switch started", "host", name, "software_version", daemon.Version,
		"tunnel_address", config.Datapath.TunnelAddress.String(), "stored_version", h.stored.Table.Version())
}

func (h *host) buildAgentConfig(config Config) agent.Config {
	return agent.Config{
		ReplicaAddresses:        h.addresses.replicas,
		FormerReplicaAddresses:  h.addresses.formerReplicas,
		FallbackAddresses:       h.addresses.saved.FallbackControllers,
		UseStaticReplicas:       config.UseStaticReplicas,
		SaveReplicaAddresses:    h.addresses.saveReplicas,
		Dial:                    NewDialer(tcp.System, config.Datapath.TunnelAddress.Addr(), h.enrollment.newTLSConfig),
		GetInstallationID:       h.enrollment.getInstallationID,
		IsCopy:                  h.enrollment.isCopy,
		TunnelPort:              config.Datapath.TunnelAddress.Port(),
		HasPrivilegedTunnelPort: config.Datapath.HasPrivilegedTunnelPort(),
		SoftwareVersion:         daemon.Version,
		Store:                   addressRepairingStore{h.store, h.addresses},
		Stored:                  h.stored,
		LoadErr:                 h.loadErr,
		StoredTableTimeout:      config.StoredTableTimeout,
		Logger:                  config.Logger,
	}
}

// Withdraw sends no applied report, because no version is in force afterwards.
func (f *forwarder) Withdraw(empty *flowtable.Table) { f.datapath.Publish(empty) }
