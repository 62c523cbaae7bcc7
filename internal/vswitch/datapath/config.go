package datapath

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"

	"norvale.example/fabric/internal/vswitch/datapath/migration"
	"norvale.example/fabric/internal/vswitch/services"
	"norvale.example/fabric/internal/wire/flowtable"
)

const (
	maxWorkerCount = 64

	// flowCacheCapacity is divided among the workers. An entry is one direction of a connection.
	flowCacheCapacity   = 1 << 18
	connectionCapacity  = 1 << 20
	portConnectionLimit = 1 << 18
)

// Config configures a Datapath.
type Config struct {
	// TunnelAddress receives Geneve packets. No other process may hold it.
	TunnelAddress netip.AddrPort
	// TunnelHolderPath, if set, is where daemon.RunHolder may keep the socket of TunnelAddress open between two processes.
	TunnelHolderPath string
	// UseUnprivilegedTunnelPorts sends from ephemeral UDP ports. The switch then needs no CAP_NET_BIND_SERVICE,
	// and every user of its host can forge its tunnel packets. It is for labs: see journal/tunnel-source-ports.md.
	UseUnprivilegedTunnelPorts bool
	// ClusterID identifies the cluster. Devices and connection entries of another cluster are discarded.
	ClusterID uint64
	// Membership authenticates the requests for connection entries. It may be nil: see migration.Config.
	Membership *migration.Membership
	// HasStoredTable means that the table store had a table of this cluster and host at start-up. Only
	// then are the devices and connection entries of format 1, which name no cluster, known to be its own.
	HasStoredTable bool
	// StoredTable is what the table store had at start-up. It may be nil.
	StoredTable *flowtable.Table
	// If SyntheticAddress is set, all local ports are synthetic, and exchange
	// datagrams between it and SyntheticPeerAddress.
	SyntheticAddress, SyntheticPeerAddress netip.AddrPort
	// EnableTAP gives every local port a persistent TAP device.
	EnableTAP bool
	// HandoverCommand is that of tap.Config.
	HandoverCommand []string
	// ConnectionFile, if set, backs the connection table so that it survives the process.
	ConnectionFile string
	// LiveUsagePath and UsageCheckpointPath are optional: see accounting.Config.
	LiveUsagePath, UsageCheckpointPath string
	// FlowLogPath gets the flows of logged rules. Without it, they count as lost.
	FlowLogPath string
	// Services configures DNS and the metadata service.
	Services services.Options
	// WorkerCount is the number of forwarding goroutines. Zero means 1.
	WorkerCount int
	// ReportStarvation, if set, is called repeatedly by each worker that lacks CPU time.
	ReportStarvation func()
	// ClearTunnelDSCP sends tunnel packets with DSCP 0. It is for an underlay whose classes guests must not choose.
	ClearTunnelDSCP bool
	// UnderlayMTU limits the packets between hosts. Zero means netio.MTUTracker.
	UnderlayMTU int
	// UnderlayDevices, if not empty, replaces the routes as the source of the devices that may carry tunnel packets.
	UnderlayDevices []string
	// ProtectedCIDRs and WatchdogCommand apply while the host is a gateway: see gateway.Config.
	ProtectedCIDRs  []netip.Prefix
	WatchdogCommand []string
	Logger          *slog.Logger
}

// HasPrivilegedTunnelPort reports whether every tunnel packet of a Datapath with this Config has a privileged source port.
func (c *Config) HasPrivilegedTunnelPort() bool { return !c.UseUnprivilegedTunnelPorts }

func (c *Config) validate() error {
	errs := []error{validateAddress("tunnel address", c.TunnelAddress)}
	if c.SyntheticAddress.IsValid() || c.SyntheticPeerAddress.IsValid() {
		errs = append(errs, validateAddress("synthetic address", c.SyntheticAddress),
			validateAddress("synthetic peer address", c.SyntheticPeerAddress))
		if c.EnableTAP {
			errs = append(errs, errors.New("TAP ports and synthetic ports cannot both be enabled"))
		}
	}
	if c.WorkerCount < 0 || c.WorkerCount > maxWorkerCount {
		errs = append(errs, fmt.Errorf("worker count is %d, expected 1 to %d", c.WorkerCount, maxWorkerCount))
	}
	return errors.Join(errs...)
}

func validateAddress(name string, address netip.AddrPort) error {
	if !address.Addr().Is4() || address.Addr().IsUnspecified() || address.Port() == 0 {
		return fmt.Errorf("%s is %q, expected a specific IPv4 address and a port", name, address)
	}
	return nil
}
