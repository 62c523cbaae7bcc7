package changes

import (
	"slices"
	"sync"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/workload"
)

// tenantOperationTypes are those of a workload that a tenant token may send. Binding a port, peering with another tenant, and
// creating or deleting a tenant need an administrator.
var tenantOperationTypes = []string{
	client.OperationRulePut, client.OperationRuleDelete, client.OperationPortRegroup, client.OperationPortDelete, client.OperationPeeringDelete,
	client.OperationRoutePut, client.OperationRouteDelete, client.OperationVirtualIPPut, client.OperationVirtualIPDelete,
	client.OperationPublicIPAttach, client.OperationPublicIPDetach, client.OperationPublicIPDelete,
}

// A tenantToken belongs to a tenant of the topology, and ends with it.
type tenantToken struct {
	secret string
	// getClients returns one client for each replica.
	getClients  func() ([]*client.Client, error)
	changeCount int
	// queue is nil if each change has a request of its own.
	queue *changeQueue
}

func (token *tenantToken) buildCreation(tenant string) client.Operation {
	return client.Operation{Type: client.OperationTokenCreate, Token: &client.Token{
		Name: "changes-" + tenant, Role: client.RoleTenant, Tenant: tenant, SecretHash: client.HashTokenSecret(token.secret),
	}}
}

// assignTokens gives every tenant of the topology a token, and sets it in each step that the token may send.
func (driver *Driver) assignTokens() {
	driver.tokens = map[string]*tenantToken{}
	for _, tenant := range driver.config.Plan.Workload.Topology.Tenants {
		secret := client.NewTokenSecret()
		driver.tokens[tenant.Name] = &tenantToken{secret: secret, getClients: sync.OnceValues(func() ([]*client.Client, error) {
			return newReplicaClients(driver.config.Cluster, secret, driver.transport)
		})}
	}
	isDeleted := map[string]bool{}
	for index := range driver.steps {
		event := driver.getEvent(index)
		if hasOperation(event, func(operationType string) bool { return operationType == client.OperationTenantDelete }) {
			isDeleted[event.Tenant] = true
		}
		needsAdministrator := hasOperation(event, func(operationType string) bool { return !slices.Contains(tenantOperationTypes, operationType) })
		if token := driver.tokens[event.Tenant]; token != nil && !needsAdministrator && !isDeleted[event.Tenant] {
			driver.steps[index].token = token
			token.changeCount++
		}
	}
}

// openTenantQueues gives each busy tenant a queue, as its own program would have. For the others a session costs more than it saves.
func (driver *Driver) openTenantQueues() (err error) {
	const minChangeCount = 20
	for _, tenant := range driver.config.Plan.Workload.Topology.Tenants {
		if token, pool := driver.tokens[tenant.Name], driver.queues; token.changeCount >= minChangeCount {
			if token.queue, err = newChangeQueue(driver, token.secret, len(pool.tenantQueues)%len(driver.config.Cluster.Replicas)); err != nil {
				return err
			}
			pool.tenantQueues = append(pool.tenantQueues, token.queue)
		}
	}
	return nil
}

func hasOperation(event *workload.Event, isSelected func(operationType string) bool) bool {
	return slices.ContainsFunc(event.ListOperations(), func(operation client.Operation) bool { return isSelected(operation.Type) })
}
