package demo

import (
	"errors"
	"fmt"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/partition"
)

const (
	networkName   = "main"
	allowRuleName = "allow-db"
)

func buildRulePut(tenant, name, action string, priority int) client.Operation {
	return client.Operation{Type: client.OperationRulePut, Tenant: tenant, Rule: &client.Rule{
		Name: name, Network: networkName, Direction: client.DirectionIngress, Priority: priority, Action: action,
		Protocol: client.ProtocolUDP, PortMin: new(servicePort), PortMax: new(servicePort),
	}}
}

func buildRevocation(tenant string) client.Operation {
	return client.Operation{Type: client.OperationRuleDelete, Tenant: tenant, Name: allowRuleName}
}

// createTenant puts port i on host i, with addresses that depend only on i.
func (d *demo) createTenant(tenant string, portNames []string) {
	operations := []client.Operation{
		{Type: client.OperationTenantCreate, Tenant: tenant, Networks: []client.Network{{Name: networkName, CIDR: "10.0.0.0/24"}}},
		buildRulePut(tenant, allowRuleName, client.ActionAllow, 100),
	}
	for index, name := range portNames {
		operations = append(operations, client.Operation{Type: client.OperationPortCreate, Tenant: tenant, Port: &client.Port{
			Name: name, Network: networkName, Host: d.cluster.Switches[index].Name,
			IP: fmt.Sprintf("10.0.0.%d", 10+index), MAC: fmt.Sprintf("02:00:00:00:00:%d", 10+index),
		}})
	}
	d.waitForEnforcement(d.commitOperations(operations...), 0)
	d.runStep(func() error {
		ports, err := d.cluster.Client.ListPorts(d.ctx, tenant)
		for _, port := range ports {
			d.ports[tenant+"/"+port.Name] = port
		}
		return err
	})
}

func (d *demo) showIsolation() {
	d.printLine("\n1. Two tenants with equal addresses stay apart")
	portNames := []string{"web", "db"}
	d.createTenant("red", portNames)
	for len(portNames) < hostCount {
		portNames = append(portNames, fmt.Sprintf("vm-%d", len(portNames)))
	}
	d.createTenant("blue", portNames)
	d.printLine("   Both have ports web and db, with the same hosts, IPs and MACs. Every port of both is watched.")
	d.expectDelivery("red/web", "red/db")
	d.expectDelivery("blue/web", "blue/db")
	d.expectDrop("red/web", "blue/vm-2")
}

func (d *demo) showConflict() {
	d.printLine("\n2. A conflicting rule is rejected by name")
	d.runStep(func() error {
		_, err := d.cluster.Client.Commit(d.ctx, buildRulePut("blue", "deny-db", client.ActionDeny, 100))
		problem, ok := errors.AsType[*client.Problem](err)
		if !ok || problem.ConflictsWith != allowRuleName {
			return errors.Join(fmt.Errorf("expected a conflict with rule %q", allowRuleName), err)
		}
		d.printLine("   HTTP %d, conflicts_with=%q\n   %s", problem.Status, problem.ConflictsWith, problem.Detail)
		return nil
	})
}

func (d *demo) showRevocation() {
	d.printLine("\n3. A revocation stops a cached flow")
	d.expectDelivery("blue/web", "blue/db")
	start := time.Now()
	version := d.commitOperations(buildRevocation("blue"))
	d.waitForEnforcement(version, 0)
	d.printLine("   Deleted blue's rule: version %d was enforced on its %d switches %s after the API call.", version, hostCount, formatSince(start))
	d.expectDrop("blue/web", "blue/db")
}

func (d *demo) showFailStatic() {
	d.printLine("\n4. A cut-off switch keeps forwarding, is listed as pending and catches up")
	target := d.cluster.Switches[1]
	d.runStep(func() error { return target.StreamEndpoint.Block(partition.Both) })
	version := d.commitOperations(buildRulePut("blue", allowRuleName, client.ActionAllow, 100))
	d.printLine("   Cut %s off from all replicas, then restored blue's rule in version %d.", target.Name, version)
	pending := d.waitForEnforcement(version, 1)
	d.runStep(func() error {
		if len(pending) != 1 || pending[0].Host != target.Name {
			return fmt.Errorf("version %d is pending on %v, expected only %s", version, pending, target.Name)
		}
		d.printLine("   The API lists %s as pending: %s.", pending[0].Host, pending[0].Reason)
		return nil
	})
	d.expectDelivery("red/web", "red/db")
	d.expectDrop("blue/web", "blue/db")
	start := time.Now()
	d.runStep(func() error { return target.StreamEndpoint.Unblock(partition.Both) })
	d.waitForEnforcement(version, 0)
	d.printLine("   Ended the partition: %s caught up in %s.", target.Name, formatSince(start))
	d.expectDelivery("blue/web", "blue/db")
}

func (d *demo) showFailover() {
	const ruleCount = 50
	d.printLine("\n5. The leader dies and nothing is lost")
	for priority := 1; priority <= ruleCount; priority++ {
		d.commitOperations(buildRulePut("red", fmt.Sprintf("deny-%d", priority), client.ActionDeny, priority))
	}
	var start time.Time
	d.runStep(func() error {
		leader, err := d.cluster.WaitForLeader(d.ctx)
		if err != nil {
			return err
		}
		d.printLine("   Saved %d rules in %[1]d transactions, then sent SIGKILL to the leader, %s.", ruleCount, leader.Name)
		start = time.Now()
		return leader.Kill()
	})
	version := d.commitOperations(buildRevocation("red"))
	d.printLine("   The next change, which revokes red's flow, was saved as version %d after %s.", version, formatSince(start))
	d.runStep(func() error {
		rules, err := d.cluster.Client.ListRules(d.ctx, "red")
		if len(rules) != ruleCount {
			return errors.Join(fmt.Errorf("red has %d rules, expected %d", len(rules), ruleCount), err)
		}
		d.printLine("   The remaining replicas list all %d rules.", len(rules))
		return nil
	})
	d.waitForEnforcement(version, 0)
	d.expectDrop("red/web", "red/db")
}
