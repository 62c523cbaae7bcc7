// Command fabric-switch is the virtual switch of one host.
package main

import (
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/gateway"
)

const defaultStateDirectory = "/var/lib/fabric-switch/state"

func main() {
	defer runtime.KeepAlive(configureGarbageCollector())
	root := &cobra.Command{Use: "fabric-switch", Short: "The virtual switch of one host"}
	root.AddCommand(newEnrollCommand(), newRunCommand(), newReservePortsCommand(), newHoldTunnelPortCommand(), newWatchGatewayCommand())
	root.AddCommand(newLibvirtCommand(), newHostTokenCommand(), newMetadataCommand(), newConfigureNamespaceCommand(), newHandOverCommand())
	daemon.Main(root)
}

func addCredentialsFlag(command *cobra.Command, credentialsDirectory *string) {
	command.Flags().StringVar(credentialsDirectory, "credentials-directory", vswitch.DefaultCredentialsDirectory,
		"directory of the host's certificate and enrolled addresses")
}

func addHostFlags(command *cobra.Command, credentialsDirectory *string, tunnelAddress *netip.AddrPort) {
	addCredentialsFlag(command, credentialsDirectory)
	command.Flags().Func("tunnel-address", "this host's underlay `IP[:port]` (default port 6081)", func(text string) (err error) {
		if address, err := netip.ParseAddr(text); err == nil {
			text = netip.AddrPortFrom(address, packet.GenevePort).String()
		}
		*tunnelAddress, err = netip.ParseAddrPort(text)
		return err
	})
}

func newEnrollCommand() *cobra.Command {
	var config vswitch.EnrollConfig
	command := &cobra.Command{Use: "enroll", Short: "Register this host with a join token and save its credentials", Args: cobra.NoArgs}
	addHostFlags(command, &config.CredentialsDirectory, &config.TunnelAddress)
	cobra.CheckErr(command.MarkFlagRequired("tunnel-address"))
	hostname, _ := os.Hostname() // The API refuses an empty name.
	command.Flags().StringVar(&config.Name, "name", hostname, "the host's name")
	command.Flags().StringVar(&config.Rack, "rack", "", "the host's rack")
	newClient := daemon.AddClientFlags(command.Flags(), client.LoadConfigFromEnvironment())
	command.RunE = func(command *cobra.Command, _ []string) error {
		api, err := newClient(command.Context())
		if err != nil {
			return err
		}
		defer api.Close()
		config.KeepTunnelSocket = func(fd int) {
			if err := vswitch.PassToTunnelHolder(command.Context(), config.CredentialsDirectory, fd); err != nil {
				fmt.Fprintf(command.ErrOrStderr(), "warning: another user can bind the tunnel port until the switch starts: %v\n", err)
			}
		}
		hostID, err := vswitch.Enroll(command.Context(), api, config)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Enrolled host %s with id %d. Start it with `fabric-switch run`.\n", config.Name, hostID)
		return nil
	}
	return command
}

func newReservePortsCommand() *cobra.Command {
	var credentialsDirectory, userName string
	command := &cobra.Command{
		Use:   "reserve-ports",
		Short: "Keep guests behind this host's NAT from the tunnel's source ports before the switch has started",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return vswitch.ReserveSourcePorts(credentialsDirectory, userName)
		},
	}
	command.Flags().StringVar(&userName, "user", "", "name of the user who runs the switch, if root owns the credentials directory (otherwise its owner)")
	addCredentialsFlag(command, &credentialsDirectory)
	return command
}

func newHoldTunnelPortCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "hold-tunnel-port",
		Short: "Keep the tunnel port of the default credentials directory bound while the switch is stopped",
		Args:  cobra.NoArgs,
	}
	logger := daemon.AddLogFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return vswitch.HoldTunnelPort(command.Context(), logger)
	}
	return command
}

const watchGatewayCommand = "watch-gateway"

func newWatchGatewayCommand() *cobra.Command {
	command := &cobra.Command{
		Use:    watchGatewayCommand,
		Short:  "Withdraw a gateway's routes while its switch, which starts this command, sends no heartbeats",
		Args:   cobra.NoArgs,
		Hidden: true,
	}
	logger := daemon.AddLogFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return gateway.RunWatchdog(command.Context(), os.Stdin, logger)
	}
	return command
}

const handOverCommand = "hand-over-devices"

func newHandOverCommand() *cobra.Command {
	return &cobra.Command{
		Use:    handOverCommand + " DEVICE...",
		Short:  "Keep the TAP devices of a stopping switch, which starts this command, attached for its successor",
		Args:   cobra.MinimumNArgs(1),
		Hidden: true,
		RunE:   func(_ *cobra.Command, names []string) error { return daemon.RunHandover(names) },
	}
}

func newRunCommand() *cobra.Command {
	var config vswitch.Config
	command := &cobra.Command{
		Use:   "run",
		Short: "Forward packets by the controller's policy",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			configureScheduler(command.Context(), max(config.Datapath.WorkerCount, 1), config.Logger)
			config.Datapath.ReportStarvation = newStarvationHandler()
			config.Datapath.TunnelHolderPath = vswitch.GetTunnelHolderPath(config.CredentialsDirectory)
			config.Datapath.WatchdogCommand = []string{"/proc/self/exe", watchGatewayCommand} // An upgrade may have replaced the file.
			config.Datapath.HandoverCommand = []string{"/proc/self/exe", handOverCommand}
			completeServiceOptions(&config)
			return vswitch.Run(command.Context(), config)
		},
	}
	config.Logger = daemon.AddLogFlag(command)
	addHostFlags(command, &config.CredentialsDirectory, &config.Datapath.TunnelAddress)
	addServiceFlags(command.Flags(), &config.Datapath.Services)
	flags := command.Flags()
	flags.StringVar(&config.StateDirectory, "state-directory", defaultStateDirectory, "directory of the table store")
	flags.StringVar(&config.RuntimeDirectory, "runtime-directory", os.Getenv("RUNTIME_DIRECTORY"),
		"existing directory in memory that records the latest version while the disk is read-only ($RUNTIME_DIRECTORY)")
	flags.StringSliceVar(&config.ReplicaAddresses, "controllers", nil,
		"stream `addresses` (host:port) of the replicas (default: those saved by enroll)")
	flags.BoolVar(&config.UseStaticReplicas, "static-controllers", false,
		"dial only --controllers and ignore advertised addresses, for replicas behind a proxy")
	flags.DurationVar(&config.StoredTableTimeout, "stored-table-timeout", vswitch.DefaultStoredTableTimeout,
		"how long to wait for a replica before forwarding by the stored table")
	flags.StringVar(&config.MonitoringAddress, "monitoring-address", "", "`IP:port` for /metrics, /livez and /readyz over plain HTTP")
	flags.BoolVar(&config.Datapath.EnableTAP, "tap", false, "give every local port a TAP device")
	flags.BoolVar(&config.Datapath.UseUnprivilegedTunnelPorts, "unprivileged-tunnel", false,
		"send from unprivileged UDP ports, which lets every user of this host forge tunnel packets (for labs)")
	flags.BoolVar(&config.Datapath.ClearTunnelDSCP, "clear-tunnel-dscp", false, "send tunnel packets with DSCP 0 instead of the guest's")
	flags.IntVar(&config.Datapath.WorkerCount, "workers", 1, "number of forwarding threads")
	flags.IntVar(&config.Datapath.UnderlayMTU, "underlay-mtu", 0,
		"largest packet between hosts (default: the MTU of the tunnel address's device or, on lo, of the routes to the peers)")
	flags.StringSliceVar(&config.Datapath.UnderlayDevices, "underlay-devices", nil,
		"with --tap, the only `devices` besides the tunnel address's that may carry tunnel packets (default: from routes and probes)")
	flags.Func("protected-cidrs", "on a gateway, comma-separated `prefixes` that no guest may reach, besides the host's addresses, the underlay and the private prefixes on other devices than the uplink",
		func(list string) error {
			for text := range strings.SplitSeq(list, ",") {
				prefix, err := netip.ParsePrefix(strings.TrimSpace(text))
				if err != nil {
					return err
				}
				config.Datapath.ProtectedCIDRs = append(config.Datapath.ProtectedCIDRs, prefix)
			}
			return nil
		})
	flags.StringVar(&config.Datapath.ConnectionFile, "connection-file", "",
		"file that keeps tracked connections across restarts (default with --tap: in /dev/shm)")
	daemon.AllowOverride(flags, "connection-file")
	flags.StringVar(&config.Datapath.FlowLogPath, "flow-log", "",
		"`file` or named pipe that gets the flows of logged rules as JSON lines (default: flow-log.jsonl in the state directory)")
	addAddressFlag := func(address *netip.AddrPort, name, usage string) {
		flags.Func(name, usage, func(text string) error { return address.UnmarshalText([]byte(text)) })
	}
	addAddressFlag(&config.Datapath.SyntheticAddress, "synthetic-address", "`IP:port` on which to exchange the frames of synthetic ports")
	addAddressFlag(&config.Datapath.SyntheticPeerAddress, "synthetic-peer-address", "the only `IP:port` with which to exchange them")
	addAddressFlag(&config.AppliedReportAddress, "applied-report-address",
		"`IP:port` that gets a UDP datagram when a version is in force, for measurements")
	return command
}
