package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
)

const (
	enforcementWait = 30 * time.Second
	rulesPerNetwork = 20
	tenantExponent  = 1.1
)

type sample struct {
	tenantIndex int
	version     uint64
	// Both count from the start of the load, so a latency includes the time for which Submit blocks.
	dueTime, enforcedTime time.Duration
	err                   error
}

func formatTenantName(index int) string { return fmt.Sprint("tenant-", index) }

func createTenants(ctx context.Context, apiClient *client.Client, o options) error {
	hosts := cluster.NameHosts(o.hostCount)
	for tenantIndex := range o.tenantCount {
		tenant := formatTenantName(tenantIndex)
		operations := []client.Operation{
			{Type: client.OperationTenantCreate, Tenant: tenant, Networks: []client.Network{{Name: "main", CIDR: "10.0.0.0/16"}}},
		}
		for portIndex := range o.portCount {
			host := hosts[(tenantIndex*o.portCount+portIndex)%len(hosts)]
			port := &client.Port{Name: fmt.Sprint("port-", portIndex), Network: "main", Host: host.Name}
			operations = append(operations, client.Operation{Type: client.OperationPortCreate, Tenant: tenant, Port: port})
		}
		if _, err := apiClient.CommitWithOptions(ctx, operations, client.CommitOptions{Wait: enforcementWait}); err != nil {
			return err
		}
	}
	return nil
}

// createLoadToken returns the administrator's token for several tenants, and its own token for a single one.
func createLoadToken(ctx context.Context, fabric *cluster.Cluster, o options) (string, error) {
	if o.tenantCount > 1 {
		return fabric.Token, nil
	}
	tenant, quota := formatTenantName(0), &client.Quota{ChangesPerSecond: 2 * o.rate}
	if _, err := fabric.Client.Commit(ctx, client.Operation{Type: client.OperationTenantUpdate, Tenant: tenant, Quota: quota}); err != nil {
		return "", err
	}
	return fabric.Client.CreateToken(ctx, client.Token{Name: tenant, Role: client.RoleTenant, Tenant: tenant})
}

// generateLoad replaces rules at a fixed rate, in tenants drawn from a Zipf distribution. Each tenant uses one queue.
func generateLoad(ctx context.Context, fabric *cluster.Cluster, o options) ([]sample, error) {
	token, err := createLoadToken(ctx, fabric, o)
	if err != nil {
		return nil, err
	}
	queues := make([]*client.Queue, o.queueCount)
	for index := range queues {
		first := index % len(fabric.Replicas)
		apiClient, err := fabric.NewClient(token, slices.Concat(fabric.Replicas[first:], fabric.Replicas[:first])...)
		if err != nil {
			return nil, err
		}
		queues[index] = apiClient.NewQueue(client.QueueOptions{Wait: enforcementWait})
		defer queues[index].Close()
	}
	tenants := rand.NewZipf(rand.New(rand.NewPCG(1, 0)), tenantExponent, 1+float64(o.tenantCount)/20, uint64(o.tenantCount-1))
	samples := make([]sample, int(o.duration.Seconds()*float64(o.rate)))
	var waits sync.WaitGroup
	defer waits.Wait()
	startTime := time.Now()
	for index := range samples {
		s := &samples[index]
		s.tenantIndex, s.dueTime = int(tenants.Uint64()), time.Duration(index)*time.Second/time.Duration(o.rate)
		time.Sleep(s.dueTime - time.Since(startTime))
		submission, err := queues[s.tenantIndex%len(queues)].Submit(ctx, newRulePut(s.tenantIndex, index))
		if err != nil {
			return nil, err
		}
		waits.Go(func() {
			result, err := submission.WaitForResult(ctx)
			if err == nil && !result.Enforcement.Enforced {
				err = fmt.Errorf("version %d is pending after %s", result.Version, enforcementWait)
			}
			s.version, s.enforcedTime, s.err = result.Version, time.Since(startTime), err
		})
	}
	return samples, nil
}

func newRulePut(tenantIndex, changeIndex int) client.Operation {
	return client.Operation{Type: client.OperationRulePut, Tenant: formatTenantName(tenantIndex), Rule: &client.Rule{
		Name: fmt.Sprint("rule-", changeIndex%rulesPerNetwork), Network: "main", Direction: client.DirectionIngress,
		Priority: 1 + changeIndex%30011, Action: client.ActionAllow,
	}}
}

// reportSamples returns an error if a change failed or a tenant's versions are out of order.
func reportSamples(samples []sample, o options) error {
	var latencies []time.Duration
	var endTime time.Duration
	lastVersions := make([]uint64, o.tenantCount)
	for index, s := range samples {
		if s.err != nil || s.version <= lastVersions[s.tenantIndex] {
			return errors.Join(fmt.Errorf("change %d has version %d, expected above %d", index, s.version, lastVersions[s.tenantIndex]), s.err)
		}
		lastVersions[s.tenantIndex], endTime = s.version, max(endTime, s.enforcedTime)
		latencies = append(latencies, s.enforcedTime-s.dueTime)
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) float64 { return 1000 * latencies[(len(latencies)-1)*percent/100].Seconds() }
	fmt.Printf("tenants=%d fault=%s offered=%d/s enforced=%.0f/s p50=%.1f p99=%.1f max=%.1f ms\n", o.tenantCount, o.fault, o.rate,
		float64(len(samples))/endTime.Seconds(), getPercentile(50), getPercentile(99), getPercentile(100))
	return nil
}
