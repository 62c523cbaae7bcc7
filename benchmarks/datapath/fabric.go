package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/testbed"
)

const (
	measuredTenant = "measured"
	changingTenant = "changing"
	changeRate     = 300
)

type fabricSystem struct {
	*testbed.Fabric
	hosts [2]*testbed.Host
}

func startFabric(ctx context.Context, e *environment) (policySystem, error) {
	fabric, err := e.StartFabric(ctx, testbed.FabricConfig{
		ProgramDirectory: e.programDirectory,
		ControllerPrefix: e.cpus.controller.wrapCommand(),
		SwitchPrefixes:   [2][]string{e.cpus.switches[0].wrapCommand(), e.cpus.switches[1].wrapCommand()},
		SwitchArguments:  []string{"--workers", fmt.Sprint(e.workerCount)},
	})
	if err != nil {
		return nil, err
	}
	for _, tenant := range []string{measuredTenant, changingTenant} {
		operations := []client.Operation{newTenantOperation(tenant)}
		for index, port := range guestPorts {
			port.Host = e.Hosts[index].Name
			operations = append(operations, client.Operation{Type: client.OperationPortCreate, Tenant: tenant, Port: &port})
		}
		for _, rule := range listRules() {
			operations = append(operations, client.Operation{Type: client.OperationRulePut, Tenant: tenant, Rule: &rule})
		}
		if err := fabric.Enforce(ctx, operations...); err != nil {
			return nil, err
		}
	}
	system := &fabricSystem{fabric, e.Hosts}
	return system, system.attachGuests(ctx, measuredTenant, e.guests)
}

func newTenantOperation(tenant string) client.Operation {
	networks := []client.Network{{Name: "main", CIDR: "10.0.0.0/16"}}
	return client.Operation{Type: client.OperationTenantCreate, Tenant: tenant, Networks: networks}
}

func (f *fabricSystem) attachGuests(ctx context.Context, tenant string, guests [2]*testbed.Namespace) error {
	for index, host := range f.hosts {
		port, err := f.Client.GetPort(ctx, tenant, guestPorts[index].Name)
		if err != nil {
			return err
		}
		if err := host.AttachGuest(ctx, guests[index], port); err != nil {
			return err
		}
	}
	return nil
}

// setTAPOffloads replaces setGuestOffloads, which has no effect on a macvlan device. The guest's CPU does the work in both cases.
func (f *fabricSystem) setTAPOffloads(ctx context.Context, state string) error {
	for index, host := range f.hosts {
		port, err := f.Client.GetPort(ctx, measuredTenant, guestPorts[index].Name)
		if err := errors.Join(err, host.RunScript("ethtool --offload fp%x tx %s", port.ID, state)); err != nil {
			return err
		}
	}
	return nil
}

func (f *fabricSystem) getPIDs() [2]int { return [2]int{f.Switches[0].PID, f.Switches[1].PID} }

func (f *fabricSystem) countCachedFlows(ctx context.Context) (int, error) {
	counters, err := f.Client.GetHostCounters(ctx, f.hosts[0].Name)
	return counters.CachedFlowCount, err
}

// prepareTrial leaves the fabric's tables full, so that new flows also pay for eviction.
func (*fabricSystem) prepareTrial() error { return nil }

func (f *fabricSystem) setSinkRule(ctx context.Context, isPresent bool) error {
	rule := newSinkRule()
	if isPresent {
		return f.Enforce(ctx, client.Operation{Type: client.OperationRulePut, Tenant: measuredTenant, Rule: &rule})
	}
	return f.Enforce(ctx, client.Operation{Type: client.OperationRuleDelete, Tenant: measuredTenant, Name: rule.Name})
}

// changeRules edits the other tenant's rules at changeRate, open loop, until stop is closed. It returns the achieved rate.
func (f *fabricSystem) changeRules(ctx context.Context, stop <-chan struct{}) (float64, error) {
	var commits errgroup.Group
	start := time.Now()
	for count := 0; ; count++ {
		select {
		case <-stop:
			err := commits.Wait()
			return float64(count) / time.Since(start).Seconds(), err
		case <-time.After(time.Until(start.Add(time.Duration(count) * time.Second / changeRate))):
		}
		commits.Go(func() error {
			rule := newRule(fmt.Sprintf("changed-%d", count%50), client.ProtocolTCP, 1+count%60000, 1)
			_, err := f.Client.Commit(ctx, client.Operation{Type: client.OperationRulePut, Tenant: changingTenant, Rule: &rule})
			return err
		})
	}
}

// measureUnderChanges alternates trials without and with changes, and records the median of their ratios as row.
func measureUnderChanges(ctx context.Context, f *fabricSystem, measure measurement, measured result, row metric) (err error) {
	measured[row], err = measureMedian(ctx, changeTrialCount, func(ctx context.Context) (float64, error) {
		idleValue, err := measure(ctx)
		if err != nil {
			return 0, err
		}
		stop := make(chan struct{})
		var changes errgroup.Group
		changes.Go(func() error {
			rate, err := f.changeRules(ctx, stop)
			measured[achievedChangeRate] = min(rate, cmp.Or(measured[achievedChangeRate], rate))
			return err
		})
		busyValue, err := measure(ctx)
		close(stop)
		return 100 * busyValue / idleValue, errors.Join(err, changes.Wait())
	})
	return err
}

func (e *environment) measureChanges(ctx context.Context, f *fabricSystem, measured result) error {
	return errors.Join(
		measureUnderChanges(ctx, f, e.measureTCP, measured, tcpUnderChanges),
		measureUnderChanges(ctx, f, e.measurePacketRate, measured, packetRateUnderChanges))
}
