package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"norvale.example/fabric/internal/lab/cluster/testbed"
)

const (
	poolCIDR = "203.0.112.0/22"
	// minGatewayCPUCount covers the controller, four workers with a spare core, and the generators.
	minGatewayCPUCount = 2 + 5 + generatorCount
)

var gatewayGroupNames = []string{"rate", "streams", "neighbor", "connections", "flood"}

type gatewayOptions struct {
	programDirectory             string
	groupNames, systemNames      []string
	hostCount                    int
	duration, connectionDuration time.Duration
	cpus                         cpuSet
}

func newGatewayCommand() *cobra.Command {
	var o gatewayOptions
	command := &cobra.Command{Use: "gateway", Short: "Measure outside traffic", Args: cobra.NoArgs}
	command.Flags().StringVar(&o.programDirectory, "program-directory", "bin", "directory of fabric-controller and fabric-switch")
	command.Flags().StringSliceVar(&o.groupNames, "groups", gatewayGroupNames, "groups of rows to measure")
	command.Flags().StringSliceVar(&o.systemNames, "systems", nil, "rows of the group rate (default: ovs, ovs-without-tunnel, 1-worker and 4-workers)")
	command.Flags().IntVar(&o.hostCount, "hosts", 50, "number of hosts among which the group rate divides its addresses, at most 250")
	command.Flags().DurationVar(&o.duration, "duration", time.Second, "length of one trial, in whole seconds for the group streams")
	command.Flags().DurationVar(&o.connectionDuration, "connection-duration", 180*time.Second, "length of the group connections")
	command.RunE = func(command *cobra.Command, _ []string) error { return runGatewayBenchmark(command.Context(), &o) }
	return command
}

func runGatewayBenchmark(ctx context.Context, o *gatewayOptions) (err error) {
	programs := []string{"ethtool", "iperf3", "taskset"}
	if slices.Contains(o.groupNames, "rate") {
		programs = append(programs, "ovs-vswitchd")
	}
	if err := testbed.CheckRequirements(programs...); err != nil {
		return fmt.Errorf("%w (run as root, after `apt-get install openvswitch-switch ethtool iperf3 iproute2`)", err)
	}
	if o.programDirectory, err = filepath.Abs(o.programDirectory); err != nil {
		return err
	}
	if o.cpus, err = listCPUs(); err != nil {
		return err
	}
	if len(o.cpus) < minGatewayCPUCount || o.hostCount < 1 || o.hostCount > 250 {
		return fmt.Errorf("there are %d CPUs and --hosts is %d, expected at least %d and 1 to 250", len(o.cpus), o.hostCount, minGatewayCPUCount)
	}
	groups := map[string]func(context.Context) error{
		"rate": o.measureRates, "streams": o.measureStreams, "neighbor": o.measureNeighbor, "connections": o.measureShortConnections, "flood": o.measureSYNFlood,
	}
	for _, name := range o.groupNames {
		if groups[name] == nil {
			return fmt.Errorf("--groups has %q, expected some of %q", name, gatewayGroupNames)
		}
		steal, err := measureSteal(func() error { return groups[name](ctx) })
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		fmt.Printf("CPU steal: %.1f%% of the demand\n\n", steal)
	}
	return nil
}

// A gatewaySite is a testbed with one gateway and static routes.
type gatewaySite struct {
	*testbed.Testbed
	*gatewayOptions
	outside *testbed.Outside
	gateway *testbed.Gateway
}

func (o *gatewayOptions) runOnSite(measure func(*gatewaySite) error) (err error) {
	directory, err := os.MkdirTemp("", "benchmark-gateway-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	bed, outside, err := testbed.NewWithOutside(directory, 1)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, bed.Close()) }()
	site := &gatewaySite{bed, o, outside, outside.Gateways[0]}
	if err := errors.Join(site.gateway.RunScript("ip route add default via 100.64.0.1"),
		outside.Router.RunScript("ip route add %s via 100.64.0.2", poolCIDR)); err != nil {
		return err
	}
	return measure(site)
}

// getGatewayCPUs returns one CPU for each worker, and one for the rest of the process.
func (o *gatewayOptions) getGatewayCPUs(workerCount int) cpuSet { return o.cpus[2 : 3+workerCount] }

// getLoadCPUs returns the generatorCount CPUs for generators, hosts and guests.
func (o *gatewayOptions) getLoadCPUs() cpuSet { return o.cpus[7:minGatewayCPUCount] }

func (s *gatewaySite) startFabric(ctx context.Context, workerCount int) (*testbed.Fabric, error) {
	fabric, err := s.StartFabric(ctx, testbed.FabricConfig{
		ProgramDirectory: s.programDirectory, ControllerPrefix: s.cpus[:2].wrapCommand(),
		SwitchPrefixes: [2][]string{s.getLoadCPUs()[0:2].wrapCommand(), s.getLoadCPUs()[2:4].wrapCommand()},
	})
	if err != nil {
		return nil, err
	}
	return fabric, fabric.AddGateway(ctx, s.gateway, s.getGatewayCPUs(workerCount).wrapCommand(), "--workers", fmt.Sprint(workerCount))
}
