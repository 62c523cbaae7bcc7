// Command gateway measures how long a real gateway takes to get a large table from three real replicas, and its memory.
// Each public IP is attached to a port of its own, on hosts that run no switch.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"os/signal"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/machineusage"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/run/changes"
)

const (
	hostCount      = 2000
	portsPerTenant = 500
	moveCount      = 10_000
)

var pool = netip.MustParsePrefix("100.64.0.0/10")

type benchmark struct {
	fabric      *cluster.Cluster
	gateway     *cluster.Switch
	tenantCount int
}

func main() {
	programDirectory := flag.String("program-directory", "bin", "directory of the daemons")
	addressCount := flag.Int("addresses", 1_000_000, "number of public IPs")
	flag.Parse()
	if err := runBenchmark(*programDirectory, *addressCount); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runBenchmark(programDirectory string, addressCount int) (err error) {
	if addressCount < portsPerTenant {
		return fmt.Errorf("invalid -addresses %d: expected at least %d", addressCount, portsPerTenant)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	directory, err := os.MkdirTemp("", "fabric-gateway-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	fabric, err := cluster.Start(ctx, cluster.Config{
		ProgramDirectory: programDirectory, Directory: directory, Hosts: []cluster.HostConfig{{Name: "gateway", Deferred: true}},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, fabric.CheckExits(), fabric.Close()) }()
	b := &benchmark{fabric: fabric, gateway: fabric.Switches[0], tenantCount: addressCount / portsPerTenant}
	for _, step := range []struct {
		name string
		run  func(context.Context) error
	}{
		{"load", b.loadAddresses},
		{"start with an empty store", b.startGateway},
		{fmt.Sprintf("%d moves of ports", moveCount), b.movePorts},
		{"restart with the stored table", func(ctx context.Context) error { return errors.Join(b.gateway.Kill(), b.startGateway(ctx)) }},
	} {
		if err := b.reportStep(ctx, step.name, step.run); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return nil
}

func (b *benchmark) reportStep(ctx context.Context, name string, run func(context.Context) error) error {
	before, beforeErr := machineusage.TakeSample()
	startTime := time.Now()
	if err := run(ctx); err != nil {
		return err
	}
	duration := time.Since(startTime)
	after, afterErr := machineusage.TakeSample()
	fmt.Printf("%s: %.2f s; peak RSS of the gateway %d MiB, of a replica %d MiB; steal %.1f%%\n", name, duration.Seconds(),
		readPeakRSS(b.gateway.Node)>>20, readPeakRSS(b.fabric.Replicas[0].Node)>>20, 100*after.Subtract(before).GetStealShare())
	return errors.Join(beforeErr, afterErr)
}

// readPeakRSS returns 0 for a node that is not running.
func readPeakRSS(node *cluster.Node) uint64 {
	process, err := procfs.NewProc(node.GetPID())
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus()
	return status.VmHWM
}

func getHostName(index int) string { return fmt.Sprint("host-", index%hostCount) }

func (b *benchmark) loadAddresses(ctx context.Context) error {
	operations, address := []client.Operation{
		{Type: client.OperationAddressPoolCreate, Name: "public", CIDR: pool.String()},
		{Type: client.OperationHostUpdate, Name: b.gateway.Name, Gateway: new(true)},
	}, netip.MustParseAddr("127.1.0.0")
	for index := range hostCount {
		address = address.Next()
		operations = append(operations, client.Operation{Type: client.OperationHostCreate, Name: getHostName(index), TunnelAddress: address.String()})
	}
	if _, err := b.fabric.Client.Commit(ctx, operations...); err != nil {
		return err
	}
	return b.commitForTenants(ctx, b.tenantCount, func(tenant string, tenantIndex int) []client.Operation {
		operations := []client.Operation{{Type: client.OperationTenantCreate, Tenant: tenant, Networks: []client.Network{{Name: "main", CIDR: "10.0.0.0/16"}}}}
		for index := range portsPerTenant {
			name := fmt.Sprint("port-", index)
			operations = append(operations,
				client.Operation{Type: client.OperationPortCreate, Tenant: tenant, Port: &client.Port{Name: name, Network: "main", Host: getHostName(tenantIndex + index)}},
				client.Operation{Type: client.OperationPublicIPCreate, Tenant: tenant, PublicIP: &client.PublicIP{Name: name, Target: &client.PublicIPTarget{Port: name}}})
		}
		return operations
	})
}

// commitForTenants commits count transactions, for the tenants in turn.
func (b *benchmark) commitForTenants(ctx context.Context, count int, buildOperations func(tenant string, index int) []client.Operation) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(changes.MaxConcurrentLoads)
	for index := range count {
		group.Go(func() error {
			_, err := b.fabric.Client.Commit(ctx, buildOperations(fmt.Sprint("tenant-", index%b.tenantCount), index)...)
			return err
		})
	}
	return group.Wait()
}

func (b *benchmark) movePorts(ctx context.Context) error {
	err := b.commitForTenants(ctx, moveCount, func(tenant string, index int) []client.Operation {
		return []client.Operation{{Type: client.OperationPortMove, Tenant: tenant, Name: fmt.Sprint("port-", index%portsPerTenant), Host: getHostName(index / 7)}}
	})
	return errors.Join(err, b.waitForGateway(ctx))
}

func (b *benchmark) startGateway(ctx context.Context) error {
	if err := b.gateway.Start(); err != nil {
		return err
	}
	return b.waitForGateway(ctx)
}

// waitForGateway commits a change of the gateways' table, and waits until the gateway has acknowledged it.
func (b *benchmark) waitForGateway(ctx context.Context) error {
	version, err := b.fabric.Client.Commit(ctx,
		client.Operation{Type: client.OperationPublicIPDetach, Tenant: "tenant-0", Name: "port-0"},
		client.Operation{Type: client.OperationPublicIPAttach, Tenant: "tenant-0", Name: "port-0", Target: &client.PublicIPTarget{Port: "port-0"}})
	if err != nil {
		return err
	}
	return b.fabric.WaitForVersion(ctx, b.fabric.Switches, version)
}
