package changes

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/check/history"
)

// The sizes are for each sender.
const (
	unreadWatchCount    = 150
	idleConnectionCount = 250
)

type noiseRequest = func(ctx context.Context) error

// noisePatterns are the most expensive known uses of a tenant token. Only the last commits anything: the other
// transactions are rejected after all their work.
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
	{"peering_fan_out", (*noisyTenant).preparePeeringToggle},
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

// prepareRejected appends two rules that conflict, which is the last check of a transaction.
func (t *noisyTenant) prepareRejected(replica int, operations []client.Operation) noiseRequest {
	operations = append(operations, t.buildRulePut("allow", client.ActionAllow, 1), t.buildRulePut("deny", client.ActionDeny, 1))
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
	network := &client.Network{Name: "large", CIDR: "172.16.0.0/16"}
	operations := []client.Operation{{Type: client.OperationNetworkCreate, Tenant: t.Name, Network: network}}
	for index := range 32_000 {
		port := &client.Port{Name: fmt.Sprint("p", index), Network: network.Name}
		operations = append(operations, client.Operation{Type: client.OperationPortCreate, Tenant: t.Name, Port: port})
	}
	return t.prepareRejected(replica, operations)
}

func (t *noisyTenant) prepareTrace(replica int) noiseRequest {
	request := client.TraceRequest{Port: t.Ports[0].Name, DestinationIP: t.Ports[1].IP, Protocol: client.ProtocolTCP, DestinationPort: 1}
	return t.prepareRequest(replica, t.getPath("/trace"), request)
}

func (t *noisyTenant) prepareOtherReads(replica int) noiseRequest {
	paths := []string{"/v1/history", "/v1/identity", "/v1/tenants"}
	for _, suffix := range []string{"", "/networks", "/ports", "/rules", "/groups", "/peerings", "/enforcement"} {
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
		return t.openResponse(ctx, replica, http.MethodGet, "/v1/watch?after=0", nil)
	})
}

func (t *noisyTenant) prepareIdleConnections(replica int) noiseRequest {
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: t.transport.TLSClientConfig.RootCAs}}
	address := strings.TrimPrefix(t.driver.config.Cluster.Replicas[replica].URL, "https://")
	return holdResources(idleConnectionCount, func(ctx context.Context) (io.Closer, error) { return dialer.DialContext(ctx, "tcp", address) })
}

// preparePeeringToggle makes the hosts of the second network install and remove the rules of the first.
func (t *noisyTenant) preparePeeringToggle(replica int) noiseRequest {
	return func(ctx context.Context) error {
		t.peeringMutex.Lock()
		defer t.peeringMutex.Unlock()
		tx := newTransaction(history.NoEvent, []client.Operation{t.buildPeering(t.isPeered)})
		tx.clients = t.clients
		// The checker needs the outcome even if the noise has ended.
		ctx, cancel := t.driver.withTimeout(context.WithoutCancel(ctx), maxRequestTimeout)
		defer cancel()
		attempt := t.driver.attemptTransaction(ctx, tx, replica)
		if attempt.Outcome == history.OutcomeRefused {
			return errors.New(attempt.Error)
		}
		var err error
		if attempt.Outcome == history.OutcomeUnknown {
			attempt, err = t.driver.commitTransaction(ctx, tx, replica)
		}
		t.driver.config.Writer.AddRecord(history.Record{Transaction: &tx.Transaction})
		if attempt.Outcome != history.OutcomeCommitted {
			return errors.Join(err, &client.Problem{Status: attempt.Status})
		}
		t.isPeered = !t.isPeered
		return nil
	}
}
