// Package controller assembles one replica process: its data directory, listeners, replica and API.
//
// A data directory is created explicitly, by Initialize for a new cluster or by Join for an existing one.
// Run never creates a cluster, so a replica that lost its disk cannot form a second one.
package controller

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/internal/controller/api"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/console"
	"norvale.example/fabric/internal/controller/replica"
	"norvale.example/fabric/internal/controller/replica/diagnostics"
	"norvale.example/fabric/internal/controller/replica/quarantine"
	"norvale.example/fabric/internal/controller/replica/restore"
	"norvale.example/fabric/internal/controller/replica/rotation"
	"norvale.example/fabric/internal/controller/replica/status"
	"norvale.example/fabric/internal/controller/replica/usage"
	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/platform/monitoring"
	"norvale.example/fabric/internal/platform/tcp"
	"norvale.example/fabric/internal/wire/pki"
)

const seedUpdateInterval = 200 * time.Millisecond

// Config holds the settings that may change between runs of a replica.
type Config struct {
	Directory string
	// MonitoringAddress is the address of a plain HTTP endpoint for metrics, health and profiles. Empty means none.
	MonitoringAddress string
	// TenantRateLimit is the transactions per second of a tenant whose quota sets no rate. 0 selects the default.
	TenantRateLimit int
	// CertificateLifetime applies to the certificates that this replica signs. 0 selects the default.
	CertificateLifetime time.Duration
	// Network carries all of the replica's connections. The default is tcp.System.
	Network tcp.Network
	// GetDescriptorLimit replaces the process's limit of open files, unless it is nil.
	GetDescriptorLimit func() int
	Logger             *slog.Logger
}

type controller struct {
	Config
	settings    Settings
	authority   *pki.Authority
	credentials *pki.Credentials

	apiListener, peerListener, switchListener, monitoringListener net.Listener

	replica           *replica.Replica
	restoreReporter   *restore.Reporter
	quarantineMonitor *quarantine.Monitor
	usage             *usage.Service
	rotationMonitor   *rotation.Monitor
	apiHandler        http.Handler
	monitoringHandler http.Handler
}

// Run runs the replica in config.Directory until ctx is done or the replica fails.
func Run(ctx context.Context, config Config) error {
	if config.TenantRateLimit < 0 || config.CertificateLifetime < 0 {
		return fmt.Errorf("tenant rate limit %d and certificate lifetime %s must not be negative",
			config.TenantRateLimit, config.CertificateLifetime)
	}
	c := &controller{Config: config}
	defer c.closeListeners()
	for _, step := range []func() error{c.loadDataDirectory, c.openListeners, c.openReplica} {
		if err := step(); err != nil {
			return err
		}
	}
	c.credentials.RemoveExposedKey(ctx, c.Logger)
	c.Logger.Info("replica started", "replica", c.settings.Name, "api_address", c.apiListener.Addr().String(), "software_version",
		daemon.Version)
	daemon.NotifyReady()
	return c.runServices(ctx)
}

func (c *controller) loadDataDirectory() (err error) {
	// A relative path would follow a renamed working directory, and so hide the rename from the log's checks.
	if c.Directory, err = filepath.Abs(c.Directory); err != nil {
		return err
	}
	if c.settings, err = loadSettings(c.Directory); err != nil {
		return err
	}
	if c.authority, err = pki.LoadAuthority(c.Directory); err != nil {
		return err
	}
	if c.credentials, err = pki.LoadCredentials(c.Directory); err != nil {
		return err
	}
	// Peers know a replica by its certificate, so another's would displace that replica's connections.
	subject := c.getSubject()
	if err := c.authority.CheckCredentials(c.credentials, subject.Identity); err != nil {
		return err
	}
	// A crash may have interrupted a step of the CA's rotation. The rotation's monitor repeats and logs a failed write.
	_, _ = c.credentials.InstallAuthority(context.Background(), c.authority, subject)
	if c.credentials.HasAddresses(subject) {
		return nil
	}
	return c.credentials.RenewCertificate(context.Background(), c.signOwnCertificate)
}

func (c *controller) openListeners() (err error) {
	member := c.settings.getMember()
	for _, endpoint := range []struct {
		listener *net.Listener
		address  string
	}{
		{&c.apiListener, member.APIAddress},
		{&c.peerListener, member.PeerAddress},
		{&c.switchListener, member.SwitchAddress},
		{&c.monitoringListener, c.MonitoringAddress},
	} {
		if endpoint.address == "" {
			continue
		}
		if *endpoint.listener, err = tcp.GetNetwork(c.Network).Listen(endpoint.address); err != nil {
			return err
		}
	}
	return nil
}

func (c *controller) closeListeners() {
	for _, listener := range []net.Listener{c.apiListener, c.peerListener, c.switchListener, c.monitoringListener} {
		if listener != nil {
			listener.Close()
		}
	}
}

func (c *controller) openReplica() (err error) {
	registry := monitoring.NewRegistry()
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fabric_controller_certificate_expiry_timestamp_seconds",
		Help: "When the replica's certificate expires.",
	}, func() float64 { return float64(c.credentials.GetStoredCertificate().NotAfter.Unix()) }))
	var requiredPaths []string
	for _, name := range []string{SettingsFileName, pki.AuthorityFileName, pki.AuthorityKeyFileName, pki.NodeFileName} {
		requiredPaths = append(requiredPaths, filepath.Join(c.Directory, name))
	}
	c.replica, err = replica.Open(replica.Config{
		Consensus: consensus.Config{
			Directory: filepath.Join(c.Directory, ConsensusDirectoryName), Seeds: c.settings.Seeds, IsRelay: c.settings.IsRelay,
			ExpectedVoterCount: c.settings.ExpectedReplicaCount, CompletionIndex: c.settings.CompletionIndex, RequiredPaths: requiredPaths,
		},
		HistoryDirectory:    filepath.Join(c.Directory, HistoryDirectoryName),
		Credentials:         c.credentials,
		Authority:           c.authority,
		CertificateLifetime: c.CertificateLifetime,
		Network:             c.Network,
		GetDescriptorLimit:  c.GetDescriptorLimit,
		PeerListener:        c.peerListener,
		SwitchListener:      c.switchListener,
		Registerer:          registry,
		Logger:              c.Logger,
	})
	if err != nil {
		return err
	}
	switches := diagnostics.NewClient(c.replica)
	c.restoreReporter = restore.NewReporter(c.replica, switches, c.credentials)
	c.monitoringHandler = monitoring.NewHandler(registry, monitoring.Check{Name: "linearizable_read", Run: c.checkReady})
	var hostRegisterer prometheus.Registerer = registry
	var forwarder http.RoundTripper
	if c.settings.IsRelay { // It learns of the other relays' acknowledgments late, so only the voters export the metrics of hosts.
		hostRegisterer, forwarder = nil, &voterTransport{controller: c}
	}
	reader := status.NewReader(c.replica, hostRegisterer)
	c.quarantineMonitor = quarantine.NewMonitor(c.replica, reader, hostRegisterer)
	surveyor := diagnostics.NewSurveyor(c.replica)
	c.usage = usage.New(usage.Config{
		Replica: c.replica, Surveyor: surveyor, Directory: filepath.Join(c.Directory, UsageDirectoryName), Registerer: registry, Logger: c.Logger,
	})
	c.rotationMonitor = rotation.NewMonitor(rotation.Config{
		Replica: c.replica, Credentials: c.credentials, Subject: c.getSubject(), Registerer: hostRegisterer, Logger: c.Logger,
	})
	c.apiHandler = api.NewHandler(api.Config{
		Replica:             c.replica,
		Status:              reader,
		Quarantine:          c.quarantineMonitor,
		Diagnostics:         switches,
		Usage:               c.usage,
		RuleHits:            diagnostics.NewRuleHitCounter(surveyor),
		Restore:             c.restoreReporter,
		Rotation:            c.rotationMonitor,
		CertificateLifetime: c.CertificateLifetime,
		Credentials:         c.credentials,
		TenantRateLimit:     cmp.Or(c.TenantRateLimit, api.DefaultTenantRateLimit),
		SoftwareVersion:     daemon.Version,
		Monitoring:          c.monitoringHandler,
		Console:             console.NewHandler(),
		VoterTransport:      forwarder,
		Registerer:          registry,
		Logger:              c.Logger,
	})
	return nil
}

func (c *controller) checkReady(ctx context.Context) error {
	return cmp.Or(c.replica.CheckReady(ctx), c.replica.Consensus().CheckCompletion(ctx))
}

func (c *controller) runServices(ctx context.Context) error {
	services, ctx := errgroup.WithContext(ctx)
	// The replica stops after the API, so that the transactions in progress get their answers.
	replicaContext, stopReplica := context.WithCancel(context.WithoutCancel(ctx))
	services.Go(func() error { return c.replica.Run(replicaContext) })
	services.Go(func() error {
		c.restoreReporter.Run(replicaContext)
		return nil
	})
	services.Go(func() error {
		c.usage.Run(replicaContext)
		return nil
	})
	services.Go(func() error {
		c.quarantineMonitor.Run(ctx)
		return nil
	})
	services.Go(func() error {
		defer stopReplica()
		return c.serveAPI(ctx)
	})
	services.Go(func() error {
		c.credentials.RunRenewal(ctx, c.Logger, c.signOwnCertificate)
		return nil
	})
	services.Go(func() error {
		c.rotationMonitor.Run(ctx)
		return nil
	})
	services.Go(func() error {
		c.maintainSeeds(ctx)
		return nil
	})
	if c.monitoringListener != nil {
		services.Go(func() error { return monitoring.Serve(ctx, c.monitoringListener, c.monitoringHandler) })
	}
	return services.Wait()
}

func (c *controller) signOwnCertificate(_ context.Context, requestPEM []byte) ([]byte, error) {
	return c.authority.SignRequest(requestPEM, c.getSubject())
}

func (c *controller) getSubject() pki.Subject {
	subject := c.settings.getSubject()
	subject.Lifetime = c.CertificateLifetime
	return subject
}

// maintainSeeds copies the voters' peer addresses into the settings file, where a replica that has lost its
// consensus directory finds them. It also stores when the cluster reached its expected size.
func (c *controller) maintainSeeds(ctx context.Context) {
	settings := c.settings
	var saveErr error
	for ticks := time.Tick(seedUpdateInterval); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticks:
		}
		var seeds []string
		for _, member := range c.replica.Consensus().GetMembership().ListNonRelays() {
			seeds = append(seeds, member.PeerAddress)
		}
		completionIndex := settings.CompletionIndex
		if settings.ExpectedReplicaCount > 1 && completionIndex == 0 {
			completionIndex = c.replica.Consensus().GetCompletionIndex()
		}
		if len(seeds) == 0 || (slices.Equal(seeds, settings.Seeds) && completionIndex == settings.CompletionIndex && saveErr == nil) {
			continue
		}
		settings.Seeds, settings.CompletionIndex = seeds, completionIndex
		err := settings.save(c.Directory)
		if err != nil && saveErr == nil {
			c.Logger.Warn("cannot save the peer addresses", "seeds", seeds, "error", err)
		}
		saveErr = err
	}
}
