package changes

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/workload"
)

const (
	// OperationsPerLoadTransaction is the size of the transactions that load a topology.
	OperationsPerLoadTransaction = 2000
	// MaxConcurrentLoads lets the encoding, the commit and the reads of different tenants overlap.
	MaxConcurrentLoads = 8
)

// LoadTopology commits the topology and reads the identities of its ports.
func (driver *Driver) LoadTopology(ctx context.Context) error {
	topology := &driver.config.Plan.Workload.Topology
	if _, err := driver.loadOperations(ctx, (&workload.Topology{Hosts: topology.Hosts, AddressPools: topology.AddressPools}).ListOperations()); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(MaxConcurrentLoads)
	for _, tenants := range GroupTenants(topology.Tenants) {
		group.Go(func() error { return driver.loadTenants(groupContext, tenants) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if _, err := driver.loadOperations(ctx, (&workload.Topology{Peerings: topology.Peerings}).ListOperations()); err != nil {
		return err
	}
	if err := driver.createNoisyTenants(ctx); err != nil {
		return fmt.Errorf("create the tokens of noisy tenants: %w", err)
	}
	return driver.publishIdentities(driver.config.Plan.Topology.CreatedPorts)
}

// GroupTenants divides tenants into groups that fit one transaction, except for a tenant that alone does not.
func GroupTenants(tenants []workload.Tenant) (groups [][]workload.Tenant) {
	operationCount := 0
	for index, tenant := range tenants {
		size := 2 + tenant.CountResources() // With the tenant's creation and its token.
		if index == 0 || operationCount+size > OperationsPerLoadTransaction {
			groups, operationCount = append(groups, nil), 0
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], tenant)
		operationCount += size
	}
	return groups
}

func (driver *Driver) loadTenants(ctx context.Context, tenants []workload.Tenant) error {
	operations := (&workload.Topology{Tenants: tenants}).ListOperations()
	for _, tenant := range tenants {
		if token := driver.tokens[tenant.Name]; token != nil {
			operations = append(operations, token.buildCreation(tenant.Name))
		}
	}
	creationVersions, err := driver.loadOperations(ctx, operations)
	if err != nil {
		return err
	}
	return driver.identifyTenants(ctx, tenants, creationVersions)
}

// loadOperations commits operations in order, and returns the version that created each port.
func (driver *Driver) loadOperations(ctx context.Context, operations []client.Operation) (map[portName]uint64, error) {
	creationVersions := map[portName]uint64{}
	for chunk := range slices.Chunk(operations, OperationsPerLoadTransaction) {
		version, err := driver.commitRequired(ctx, history.NoEvent, chunk)
		if err != nil {
			return nil, fmt.Errorf("load topology: %w", err)
		}
		for _, operation := range chunk {
			if operation.Type == client.OperationPortCreate {
				creationVersions[portName{operation.Tenant, operation.Port.Name}] = version
			}
		}
	}
	return creationVersions, nil
}
