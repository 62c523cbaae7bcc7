package schedule

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os/exec"
	"slices"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/clock"
	"norvale.example/fabric/internal/lab/run/schedule/oracle"
)

const (
	// enforcementWait is how long a step waits for "enforced". A later step may ask again.
	enforcementWait = 150 * time.Millisecond
	exitCodePending = 3
)

func (r *run) planChanges() procedure { return slices.Repeat(procedure{r.makeChange}, 5) }

func (r *run) makeChange() {
	drawChoice(r.random, []choice[func()]{
		{14, r.revokeAny}, {4, r.createRule}, {2, r.createPeering}, {2, r.createTenant}, {4, r.moveAnyPort},
		{4, r.queryPendingVersions}, {4, r.queryTenant}, {2, r.commitUnusualName}, {1, r.commitLargeTransaction}, {2, r.createRoute},
		{r.getLevel4Weight(2), r.createPublicIP}, {r.getLevel4Weight(1), r.changeGateway},
	})()
}

// createTenant creates two networks, each with two ports on one host and a third port on any host.
func (r *run) createTenant() {
	c := &creation{policy: &r.policy}
	tenant := c.addTenant("tenant")
	for range 2 {
		first := r.pickHostName("")
		network, ports := c.addNetwork(tenant, first, first, r.pickHostName(""))
		c.addRing(network, ports)
		c.addRing(network, ports)
	}
	r.addToPolicy(c)
	r.createPeering()
	r.createRoute()
	r.createPublicIP()
}

func (r *run) createRule() {
	if network := pickItem(r.random, r.policy.listActive(client.OperationNetworkDelete, nil)); network != nil {
		c := &creation{policy: &r.policy}
		c.addRing(network, r.policy.listActive(client.OperationPortDelete, network))
		r.addToPolicy(c)
	}
}

func (r *run) createPeering() {
	networks := shuffleItems(r.random, r.policy.listActive(client.OperationNetworkDelete, nil))
	if len(networks) < 2 {
		return
	}
	a, b := networks[0], networks[1]
	if slices.ContainsFunc(r.policy.resources, func(x *oracle.Resource) bool { return x.BelongsTo(a) && x.BelongsTo(b) }) {
		return // A second peering would allow the flows of the first again.
	}
	nameA, nameB := a.Deletion.Tenant+"/"+a.Deletion.Name, b.Deletion.Tenant+"/"+b.Deletion.Name
	c := &creation{policy: &r.policy}
	peering := c.addResource(client.Operation{Type: client.OperationPeeringCreate, A: nameA, B: nameB},
		client.Operation{Type: client.OperationPeeringDelete, A: nameA, B: nameB}, a, b)
	rule := c.addRule(b, client.ProtocolUDP)
	for _, source := range r.policy.listActive(client.OperationPortDelete, a) {
		for _, destination := range r.policy.listActive(client.OperationPortDelete, b) {
			c.flows = append(c.flows, &flow{Flow: oracle.Flow{Source: source, Destination: destination, Rule: rule, Peering: peering}})
		}
	}
	r.addToPolicy(c)
}

func (r *run) revokeAny() { r.revokeOn(r.pickTargetMachine()) }

// revokeOn deletes a rule, peering, port, route, virtual IP or public IP, if possible one whose packets m has delivered.
func (r *run) revokeOn(m *machine) {
	deletionType := drawChoice(r.random, []choice[string]{
		{6, client.OperationRuleDelete}, {2, client.OperationPeeringDelete}, {1, client.OperationPortDelete},
		{1, client.OperationRouteDelete}, {1, client.OperationVirtualIPDelete}, {r.getLevel4Weight(1), client.OperationPublicIPDelete},
	})
	r.deleteResources(cmp.Or(r.pickResource(deletionType, nil, m), r.pickResource(client.OperationRuleDelete, nil, m)))
}

// pickResource returns nil or an active resource. It prefers one with a flow between two ports of m.
func (r *run) pickResource(deletionType string, ancestor *oracle.Resource, m *machine) *oracle.Resource {
	candidates := shuffleItems(r.random, r.policy.listActive(deletionType, ancestor))
	for _, x := range candidates {
		for f := range m.localFlows {
			if f.IsActive() && f.DependsOn(x) {
				return x
			}
		}
	}
	return pickItem(r.random, candidates)
}

// deleteResources deletes those of resources that are active, in one transaction.
func (r *run) deleteResources(resources ...*oracle.Resource) {
	resources = filterItems(resources, func(x *oracle.Resource) bool { return x != nil && x.IsActive() })
	var operations []client.Operation
	for _, x := range resources {
		operations = append(operations, x.Deletion)
	}
	if len(operations) > 0 {
		r.recordDeletion(resources, r.commitRevocation(newDeletion(resources), operations...))
	}
}

func (r *run) recordDeletion(resources []*oracle.Resource, err error) {
	if !isRefused(err) {
		for _, x := range resources {
			x.DeletedStep = r.stepIndex
		}
	}
}

// commitRevocation commits operations through the API or fabricctl, and waits briefly for their enforcement.
func (r *run) commitRevocation(v *revocation, operations ...client.Operation) error {
	usesCLI, requestTime := r.drawChance(0.3), clock.Now()
	v.description = operations[0].Type + " " + describeTarget(operations[0])
	return r.callWritable(operations[0].Type, describeTarget(operations[0]), func(ctx context.Context, member *replica) (err error) {
		var result client.TransactionResult
		if usesCLI {
			result, err = runWaitingCommand(ctx, member, client.Transaction{Operations: operations}, "transaction", "--file", "-")
		} else {
			result, err = member.Client.CommitWithOptions(ctx, operations, client.CommitOptions{Wait: enforcementWait})
		}
		if err != nil {
			return err
		}
		r.addRevocation(v, r.ledger.addWrite(member, requestTime, result.Version, operations...))
		if result.Enforcement != nil && cluster.IsClaimedEnforced(*result.Enforcement) {
			r.recordEnforced("its wait", v)
		}
		return nil
	})
}

// runWaitingCommand runs fabricctl with --wait and input as JSON. The result is enforced if the exit code is 0.
func runWaitingCommand(ctx context.Context, member *replica, input any, arguments ...string) (result client.TransactionResult, err error) {
	encodedInput, err := json.Marshal(input)
	if err != nil {
		return result, err
	}
	output, commandErr := member.RunCLI(ctx, encodedInput, append(arguments, "--output", "json", "--wait="+enforcementWait.String())...)
	if exit, ok := errors.AsType[*exec.ExitError](commandErr); commandErr != nil && (!ok || exit.ExitCode() != exitCodePending) {
		return result, commandErr
	}
	err = json.Unmarshal(output, &result)
	result.Enforcement = &client.Enforcement{Enforced: commandErr == nil}
	return result, err
}

// planTenantRemoval deletes a tenant's ports, then its networks and then the tenant.
func (r *run) planTenantRemoval() procedure {
	tenant := r.pickResource(client.OperationTenantDelete, nil, r.pickTargetMachine())
	if tenant == nil {
		return procedure{r.createTenant}
	}
	steps := procedure{func() {
		r.deleteResources(slices.Concat(r.policy.listActive(client.OperationRouteDelete, tenant), r.policy.listActive(client.OperationVirtualIPDelete, tenant))...)
	}}
	for _, deletionType := range []string{client.OperationPortDelete, client.OperationNetworkDelete, client.OperationTenantDelete} {
		steps = append(steps, func() { r.deleteResources(r.policy.listActive(deletionType, tenant)...) })
	}
	return append(steps, r.createTenant)
}

// planPolicyRollout applies a tenant's file repeatedly, as a pipeline does, and removes some rules from it.
func (r *run) planPolicyRollout() procedure {
	m := r.pickTargetMachine()
	tenant := r.pickResource(client.OperationTenantDelete, nil, m)
	if tenant == nil {
		return procedure{r.createTenant}
	}
	return procedure{
		func() { r.applyPolicyFile(tenant, r.pickResource(client.OperationRuleDelete, tenant, m)) },
		func() {
			r.applyPolicyFile(tenant, pickItem(r.random, r.policy.listActive(client.OperationRuleDelete, tenant)))
		},
		func() { r.applyPolicyFile(tenant, nil) },
	}
}

// applyPolicyFile runs `apply --prune --wait` with the tenant's rules except omittedRule, which may be nil.
func (r *run) applyPolicyFile(tenant, omittedRule *oracle.Resource) {
	if !tenant.IsActive() {
		return
	}
	rules, omitted := []client.Rule{}, []*oracle.Resource{}
	for _, x := range r.policy.listActive(client.OperationRuleDelete, tenant) {
		if x == omittedRule {
			omitted = append(omitted, x)
		} else {
			rules = append(rules, x.Rule)
		}
	}
	r.recordDeletion(omitted, r.callWritable("apply", tenant.Deletion.Tenant, func(ctx context.Context, member *replica) error {
		requestTime := clock.Now()
		file := map[string]any{"tenant": tenant.Deletion.Tenant, "rules": rules}
		result, err := runWaitingCommand(ctx, member, file, "apply", "--file", "-", "--prune")
		if err != nil {
			return err
		}
		if len(omitted) > 0 {
			v := newDeletion(omitted)
			v.description = "pruning of " + describeTarget(omittedRule.Deletion)
			r.addRevocation(v, r.ledger.addWrite(member, requestTime, result.Version, omittedRule.Deletion))
		}
		if result.Enforcement.Enforced {
			r.recordEnforced("apply --wait", r.listRevocations(tenant)...)
		}
		return nil
	}))
}

// queryTenant asks whether all changes of a tenant are enforced.
func (r *run) queryTenant() {
	tenant := r.pickResource(client.OperationTenantDelete, nil, r.pickTargetMachine())
	if tenant == nil {
		return
	}
	_ = r.callWritable("tenant enforcement", tenant.Deletion.Tenant, func(ctx context.Context, member *replica) error {
		options := client.EnforcementOptions{Wait: enforcementWait}
		enforcement, err := member.Client.GetTenantEnforcement(ctx, tenant.Deletion.Tenant, options)
		if cluster.IsClaimedEnforced(enforcement) {
			r.recordEnforced("the tenant's enforcement status", r.listRevocations(tenant)...)
		}
		return err
	})
}

// queryPendingVersions asks a member, with or without a quorum, about each version that was pending so far.
func (r *run) queryPendingVersions() {
	member := pickItem(r.random, r.listMembers())
	for _, v := range r.listPendingRevocations() {
		if r.recovery.rollbackStep != 0 {
			member = v.write.replica // On another replica, the number may name another change.
		}
		if member.isMember && r.isReportedEnforced(member, v.write.version, "") {
			r.recordEnforced("the status on "+member.Name, v)
		}
	}
}

func (r *run) isReportedEnforced(member *replica, version uint64, hostName string) bool {
	if !member.isResponsive() {
		return false
	}
	ctx, cancel := context.WithTimeout(r.ctx, 2*enforcementWait)
	defer cancel()
	enforcement, err := member.Client.GetEnforcement(ctx, version, client.EnforcementOptions{Host: hostName})
	return err == nil && cluster.IsClaimedEnforced(enforcement)
}

func (r *run) pickPort() *oracle.Resource {
	return r.pickResource(client.OperationPortDelete, nil, r.pickTargetMachine())
}

func (r *run) moveAnyPort() { r.movePort(r.pickPort(), r.pickHostName("")) }

// movePort revokes the port's packets on the machines of all other hosts. port may be nil.
func (r *run) movePort(port *oracle.Resource, hostName string) {
	if port == nil {
		return
	}
	r.withdrawRevocations(func(v *revocation) bool { return v.movedPort == port })
	operation := client.Operation{Type: client.OperationPortMove, Tenant: port.Deletion.Tenant, Name: port.Deletion.Name, Host: hostName}
	v := &revocation{Scope: oracle.Scope{Resources: []*oracle.Resource{port}}, movedPort: port, forbids: func(d delivery) bool {
		isMisplaced := d.flow.Source == port && !d.flow.IsInbound && d.sender.HostName != hostName ||
			d.flow.Destination == port && d.receiver.HostName != hostName
		return isMisplaced && !port.HasUnknownPlacement
	}}
	if err := r.commitRevocation(v, operation); err != nil && !isRefused(err) {
		port.HasUnknownPlacement = true
	}
}

func (r *run) planMigration() procedure {
	port, hostName := r.pickPort(), r.pickHostName("")
	if port == nil {
		return procedure{r.createTenant}
	}
	commitPhase := func(operationType, hostName string) {
		r.withdrawRevocations(func(v *revocation) bool { return v.movedPort == port })
		operation := client.Operation{Type: operationType, Tenant: port.Deletion.Tenant, Name: port.Deletion.Name, Host: hostName}
		if _, err := r.commitOperations(operation); err != nil && !isRefused(err) {
			port.HasUnknownPlacement = true
		}
	}
	lastPhase := pickItem(r.random, []string{client.OperationMigrationComplete, client.OperationMigrationAbort})
	return procedure{func() { commitPhase(client.OperationMigrationBegin, hostName) }, r.revokeAny, func() { commitPhase(lastPhase, "") }}
}

// planTokenRotation creates an administrator token and revokes it.
func (r *run) planTokenRotation() procedure {
	name, secret := r.policy.allocateName("token"), client.NewTokenSecret()
	createToken := func() {
		token := client.Token{Name: name, Role: client.RoleAdministrator, SecretHash: client.HashTokenSecret(secret)}
		_, _ = r.commitOperations(client.Operation{Type: client.OperationTokenCreate, Token: &token})
	}
	revokeToken := func() {
		if saved, err := r.commitOperations(client.Operation{Type: client.OperationTokenDelete, Name: name}); err == nil {
			r.observations.revokedTokens = append(r.observations.revokedTokens, revokedToken{secret: secret, write: saved})
		}
		r.checkRevokedTokens()
	}
	return procedure{createToken, r.injectFault, revokeToken}
}
