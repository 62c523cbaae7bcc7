package changes

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"

	"norvale.example/fabric/client"
)

// The sizes are for each sender.
const (
	unreadWatchCount    = 150
	idleConnectionCount = 250
)

type noiseRequest = func(ctx context.Context) error

// noisePatterns are the most expensive known uses of a tenant token. Only the last four commit changes: the other
// transactions are rejected after all their work. The last two expect a second network that is on most hosts.
var noisePatterns = []struct {
	name    string
	prepare func(t *noisyTenant, replica int) noiseRequest
}{
	{"rule_conflicts", (*noisyTenant).prepareRuleConflicts},
	{"dry_run_deletion", (*noisyTenant).prepareDryRunDeletion},
	{"alternating_peerings", (*noisyTenant).prepareAlternatingPeerings},
	{"ports_over_quota", (*noisyTenant).preparePortsOverQuota},
	{"traces", (*noisyTenant).prepareTrace},
	{"policy_reads", func(t *noisyTenant, replica int) noiseRequest {
		return t.prepareRequest(replica, t.getPath("/policy"), nil)
	}},
	{"other_reads", (*noisyTenant).prepareOtherReads},
	{"unread_watches", (*noisyTenant).prepareUnreadWatches},
	{"idle_connections", (*noisyTenant).prepareIdleConnections},
	{"port_groups", (*noisyTenant).preparePortGroups},
	{"stored_rejections", (*noisyTenant).prepareStoredRejections},
	{"serial_transactions", (*noisyTenant).prepareSerialTransaction},
	{"small_rejections", func(t *noisyTenant, replica int) noiseRequest { return t.prepareRejected(replica, nil) }},
	{"sessions", (*noisyTenant).prepareSessions},
	{"batches", (*noisyTenant).prepareBatches},
	{"enforcement_streams", (*noisyTenant).prepareEnforcementStreams},
	{"peering_fan_out", (*noisyTenant).preparePeeringToggle},
	{"rule_replacement", (*noisyTenant).prepareRuleReplacement},
	{"wide_peerings", (*noisyTenant).prepareWidePeerings},
	{"wide_rule_changes", (*noisyTenant).prepareWideRuleChanges},
}

func (t *noisyTenant) getPath(suffix string) string {
	return "/v1/tenants/" + url.PathEscape(t.Name) + suffix
}

func (t *noisyTenant) buildPeering(isDeletion bool) client.Operation {
	operation := client.Operation{
		Type: client.OperationPeeringCreate, Tenant: t.Name, A: t.Name + "/" + t.Networks[0].Name, B: t.Name + "/" + t.Networks[1].Name,
	}
	if isDeletion {
		operation.Type = client.OperationPeeringDelete
	}
	return operation
}

func (t *noisyTenant) buildRulePut(name, action string, port int) client.Operation {
	return client.Operation{Type: client.OperationRulePut, Tenant: t.Name, Rule: &client.Rule{
		Name: name, Network: t.Networks[0].Name, Direction: client.DirectionIngress, Priority: t.Rules[0].Priority,
		Action: action, Protocol: client.ProtocolTCP, PortMin: &port, PortMax: &port,
	}}
}

func (t *noisyTenant) buildConflict() []client.Operation {
	return []client.Operation{t.buildRulePut("allow", client.ActionAllow, 1), t.buildRulePut("deny", client.ActionDeny, 1)}
}

// prepareRejected appends two rules that conflict, which is the last check of a transaction.
func (t *noisyTenant) prepareRejected(replica int, operations []client.Operation) noiseRequest {
	operations = append(operations, t.buildConflict()...)
	return t.prepareRequest(replica, "/v1/transactions", client.Transaction{Operations: operations})
}

func (t *noisyTenant) prepareRuleConflicts(replica int) noiseRequest {
	var operations []client.Operation
	for index := range 61 {
		operations = append(operations, t.buildRulePut(fmt.Sprint("deny-", index), client.ActionDeny, 2+index))
	}
	return t.prepareRejected(replica, operations)
}

func (t *noisyTenant) prepareDryRunDeletion(replica int) noiseRequest {
	deletion := client.Operation{Type: client.OperationNetworkDelete, Tenant: t.Name, Name: t.Networks[2].Name}
	return t.prepareRequest(replica, "/v1/transactions?dry_run=true", client.Transaction{Operations: []client.Operation{deletion}})
}

func (t *noisyTenant) prepareAlternatingPeerings(replica int) noiseRequest {
	return t.prepareRejected(replica, slices.Repeat([]client.Operation{t.buildPeering(false), t.buildPeering(true)}, 20_000))
}

func (t *noisyTenant) preparePortsOverQuota(replica int) noiseRequest {
	return t.prepareRejected(replica, t.buildPortCreations(32_000, nil))
}

func (t *noisyTenant) buildPortCreations(count int, groups []string) []client.Operation {
	network := &client.Network{Name: "large", CIDR: "172.16.0.0/16"}
	operations := []client.Operation{{Type: client.OperationNetworkCreate, Tenant: t.Name, Network: network}}
	for index := range count {
		port := &client.Port{Name: fmt.Sprint("p", index), Network: network.Name, Groups: groups}
		operations = append(operations, client.Operation{Type: client.OperationPortCreate, Tenant: t.Name, Port: port})
	}
	return operations
}

func (t *noisyTenant) prepareTrace(replica int) noiseRequest {
	request := client.TraceRequest{Port: t.Ports[0].Name, DestinationIP: t.Ports[1].IP, Protocol: client.ProtocolTCP, DestinationPort: 1}
	return t.prepareRequest(replica, t.getPath("/trace"), request)
}

func (t *noisyTenant) prepareOtherReads(replica int) noiseRequest {
	paths := []string{"/v1/history", "/v1/identity", "/v1/tenants", "/v1/versions/1/enforcement"}
	for _, suffix := range []string{
		"", "/networks", "/ports", "/rules", "/groups", "/peerings", "/enforcement",
		"/networks/" + t.Networks[0].Name, "/ports/" + t.Ports[0].Name, "/rules/" + t.Rules[0].Name,
	} {
		paths = append(paths, t.getPath(suffix))
	}
	requestCount := 0
	return func(ctx context.Context) error {
		requestCount++
		return t.prepareRequest(replica, paths[requestCount%len(paths)], nil)(ctx)
	}
}

// holdResources returns a request that opens one more resource until count are open. They stay open until ctx ends.
func holdResources(count int, open func(context.Context) (io.Closer, error)) noiseRequest {
	return func(ctx context.Context) error {
		resource, err := open(ctx)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { resource.Close() })
		count--
		if count == 0 {
			<-ctx.Done()
		}
		return nil
	}
}

func (t *noisyTenant) prepareUnreadWatches(replica int) noiseRequest {
	return holdResources(unreadWatchCount, func(ctx context.Context) (io.Closer, error) {
		return t.openResponse(ctx, replica, "/v1/watch?after=0", "", nil)
	})
}

func (t *noisyTenant) prepareIdleConnections(replica int) noiseRequest {
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: t.transport.TLSClientConfig.RootCAs}}
	address := strings.TrimPrefix(t.driver.config.Cluster.Replicas[replica].URL, "https://")
	return holdResources(idleConnectionCount, func(ctx context.Context) (io.Closer, error) { return dialer.DialContext(ctx, "tcp", address) })
}

// prepareStoredRejections makes every replica decode and execute the transaction.
func (t *noisyTenant) prepareStoredRejections(replica int) noiseRequest {
	t.sendsIdempotencyKeys = true
	return t.preparePortGroups(replica)
}

// preparePortGroups sets the most groups that a port can have, which costs the most for each byte of a body.
func (t *noisyTenant) preparePortGroups(replica int) noiseRequest {
	var groups []string
	for index := range 256 {
		groups = append(groups, fmt.Sprint("g", index))
	}
	return t.prepareRejected(replica, t.buildPortCreations(2000, groups))
}

// prepareSerialTransaction names another tenant, so the transaction cannot run in parallel with the applier.
func (t *noisyTenant) prepareSerialTransaction(replica int) noiseRequest {
	request := client.Operation{Type: client.OperationPeeringRequest, Tenant: t.Name, A: t.Name + "/large", B: "other/network"}
	return t.prepareRejected(replica, append(t.buildPortCreations(19_000, nil), request))
}

func (t *noisyTenant) prepareSessions(replica int) noiseRequest {
	return t.prepareRequest(replica, "/v1/sessions", struct{}{})
}

// prepareBatches sends full batches of rejected transactions, each in a new session.
func (t *noisyTenant) prepareBatches(replica int) noiseRequest {
	transactions := slices.Repeat([]client.Transaction{{Operations: t.buildConflict()}}, client.MaxBatchLength)
	encoded := encodeNoiseBody(transactions)
	return func(ctx context.Context) error {
		var session client.Session
		if err := t.fetchResult(ctx, replica, "/v1/sessions", "", []byte{}, &session); err != nil {
			return err
		}
		batch := slices.Concat(fmt.Appendf(nil, `{"session":%q,"sequence":1,"transactions":`, session.ID), encoded, []byte("}"))
		return t.fetchResult(ctx, replica, "/v1/batches", "", batch, &struct{}{})
	}
}

func (t *noisyTenant) prepareEnforcementStreams(replica int) noiseRequest {
	versions := make([]uint64, client.MaxBatchLength)
	for index := range versions {
		versions[index] = 1 + uint64(index)%t.driver.GetLastVersion()
	}
	return t.prepareRequest(replica, "/v1/enforcement", map[string]any{"versions": versions})
}
