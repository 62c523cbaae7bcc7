// Command datapath compares the fabric's packet path with the userspace data path
// of Open vSwitch and with a kernel bridge over VXLAN. Each system runs in turn
// on two hosts made of network namespaces, with the same CPUs and traffic.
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
	"norvale.example/fabric/internal/platform/daemon"
)

type options struct {
	programDirectory string
	duration         time.Duration
	systemNames      []string
	groupNames       []string
	segmentUnderlay  bool
	workerCount      int
	cpus             cpuAssignment
}

func main() {
	var o options
	command := &cobra.Command{Use: "benchmark-datapath", Args: cobra.NoArgs}
	command.Flags().StringVar(&o.programDirectory, "program-directory", "bin", "directory of fabric-controller and fabric-switch")
	command.Flags().DurationVar(&o.duration, "duration", time.Second, "length of one trial, in whole seconds")
	command.Flags().StringSliceVar(&o.systemNames, "systems", []string{fabricName, ovsName, kernelName}, "systems to measure")
	command.Flags().StringSliceVar(&o.groupNames, "groups", groupNames, "groups of rows to measure")
	command.Flags().BoolVar(&o.segmentUnderlay, "segment-underlay", false,
		"segment in software, so that only 1,500-byte packets cross the underlay")
	command.Flags().IntVar(&o.workerCount, "workers", 1, "forwarding threads of each fabric switch")
	command.RunE = func(command *cobra.Command, _ []string) error { return runBenchmark(command.Context(), &o) }
	command.AddCommand(newGatewayCommand())
	daemon.Main(command)
}

func runBenchmark(ctx context.Context, o *options) (err error) {
	programs := []string{"iperf3", "ethtool", "taskset", "sysctl", "ping"}
	if slices.Contains(o.systemNames, ovsName) {
		programs = append(programs, "ovs-vswitchd")
	}
	if err := testbed.CheckRequirements(programs...); err != nil {
		return fmt.Errorf("%w (run as root, after `apt-get install openvswitch-switch iperf3 ethtool iproute2 iputils-ping procps`)", err)
	}
	if o.duration < time.Second || o.duration%time.Second != 0 {
		return fmt.Errorf("--duration is %v, expected whole seconds", o.duration)
	}
	for _, group := range o.groupNames {
		if !slices.Contains(groupNames, group) {
			return fmt.Errorf("--groups has %q, expected some of %q", group, groupNames)
		}
	}
	if o.programDirectory, err = filepath.Abs(o.programDirectory); err != nil {
		return err
	}
	if o.cpus, err = assignCPUs(); err != nil {
		return err
	}
	results := make(map[string]result)
	for _, name := range o.systemNames {
		fmt.Fprintf(os.Stderr, "Measuring %s\n", name)
		if results[name], err = measureSystem(ctx, o, name); err != nil {
			return fmt.Errorf("measure %s: %w", name, err)
		}
	}
	return printReport(os.Stdout, o, results)
}

func measureSystem(ctx context.Context, o *options, name string) (measured result, err error) {
	start, found := systemStarters[name]
	if !found {
		return nil, fmt.Errorf("unknown system, expected %s, %s or %s", fabricName, ovsName, kernelName)
	}
	directory, err := os.MkdirTemp("", "benchmark-datapath-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	bed, err := testbed.New(directory)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, bed.Close()) }()
	env := &environment{Testbed: bed, options: o}
	subject, err := env.startSystem(ctx, start)
	if err != nil {
		return nil, err
	}
	measured = make(result)
	measured[cpuSteal], err = measureSteal(func() error {
		for _, group := range o.groupNames {
			if err := env.measureGroup(ctx, group, subject, measured); err != nil {
				return fmt.Errorf("%s: %w", group, err)
			}
		}
		return nil
	})
	return measured, err
}
