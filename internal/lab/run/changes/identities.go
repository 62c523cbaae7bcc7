package changes

import (
	"context"
	"fmt"
	"net/http"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
	"norvale.example/fabric/internal/lab/cluster/topiclog"
	"norvale.example/fabric/internal/lab/run/plan"
	"norvale.example/fabric/internal/lab/workload"
)

type portName struct{ tenant, name string }

// An identityBatch maps indexes in Plan.Ports to identities. Batch 0 holds the topology's ports.
type identityBatch map[int]synthetic.Identity

func getBatchTopic(batchIndex int64) string { return fmt.Sprintf("port identities %d", batchIndex) }

// ReceiveIdentities waits for one batch of the port identities that shard 0 reads, and stores them
// in p. Batches are numbered consecutively, and batch 0 holds the topology's ports.
func ReceiveIdentities(ctx context.Context, topicLog *topiclog.Log, p *plan.Plan, batchIndex int64) error {
	batch, err := topiclog.Receive[identityBatch](ctx, topicLog, getBatchTopic(batchIndex))
	for index, identity := range batch {
		p.Ports[index].Identity.Store(&identity)
	}
	return err
}

func (driver *Driver) publishIdentities(ports []*plan.Port) error {
	if driver.config.TopicLog == nil {
		return nil
	}
	batch := make(identityBatch, len(ports))
	for _, port := range ports {
		if identity := port.Identity.Load(); identity != nil {
			batch[port.Index] = *identity
		}
	}
	return driver.config.TopicLog.Publish(getBatchTopic(driver.identityBatchCount.Add(1)-1), batch)
}

func (driver *Driver) identifyTenants(ctx context.Context, tenants []workload.Tenant, creationVersions map[portName]uint64) error {
	p := driver.config.Plan
	err := readConcurrently(ctx, len(tenants), func(ctx context.Context, index int) error {
		tenant := tenants[index].Name
		replies, err := driver.config.Cluster.Client.ListPorts(ctx, tenant)
		for _, reply := range replies {
			port := p.GetPort(p.Model.FindPort(p.Topology.Version, tenant, reply.Name))
			if port == nil {
				return fmt.Errorf("the API lists port %s/%s, which is not in the topology", tenant, reply.Name)
			}
			if err := driver.recordIdentity(port, reply, creationVersions[portName{tenant, reply.Name}]); err != nil {
				return err
			}
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("read port ids: %w", err)
	}
	return nil
}

// identifyPorts reads the ports that version created.
func (driver *Driver) identifyPorts(ctx context.Context, ports []*plan.Port, version uint64) error {
	if len(ports) == 0 {
		return nil
	}
	for _, port := range ports {
		reply, err := driver.readPort(ctx, port)
		if client.HasStatus(err, http.StatusNotFound) && port.IsDeletionSent.Load() {
			continue
		}
		if err == nil {
			err = driver.recordIdentity(port, reply, version)
		}
		if err != nil {
			return fmt.Errorf("read port %s, which version %d created: %w", port, version, err)
		}
	}
	return driver.publishIdentities(ports)
}

// readPort retries until a replica answers, however long the controller is unavailable. The port's deletion may wait for
// this read, so it is hedged as the changes are.
func (driver *Driver) readPort(ctx context.Context, port *plan.Port) (client.Port, error) {
	for replica := noReplica; ; {
		replica = driver.replicas.selectReplica(replica)
		attemptContext, cancel := driver.withTimeout(ctx, baseAttemptTimeout)
		reply, err := driver.replicas.failoverClients[replica].GetPort(attemptContext, port.Network.Tenant, port.Name)
		cancel()
		if err == nil || client.HasStatus(err, http.StatusNotFound) || clock.Sleep(ctx, healthCheckInterval) != nil {
			return reply, err
		}
	}
}

func (driver *Driver) recordIdentity(port *plan.Port, reply client.Port, version uint64) error {
	identity, err := synthetic.ParseIdentity(reply)
	if err != nil {
		return err
	}
	driver.config.Writer.AddRecord(history.Record{PortIdentity: &history.PortIdentity{
		Version: version, Tenant: port.Network.Tenant, Name: port.Name, ID: reply.ID, MAC: reply.MAC, IP: reply.IP,
	}})
	port.Identity.Store(&identity)
	return nil
}
