package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/vswitch/datapath/datapathtest"
)

const (
	floodingTenant = "flooding"
	floodPortCount = 65
	// The default quota of rules, less the one that allows the floods, and the limits of a port.
	floodRuleCount       = 9_999
	maxGroupCount        = 256
	maxAdditionalIPCount = 64
	// The first flooding port's id equals the victim's modulo portIDModulus, as if both hashed to one bucket.
	portIDModulus = 251
)

// A floodPort is a port of the flooding tenant on the first host.
type floodPort struct {
	fd   int
	flow datapathtest.Flow
}

func formatGroupName(index int) string { return fmt.Sprintf("group-%09d", index) }

// startFloodPorts creates the flooding tenant, with one receiver on the second host.
func (e *environment) startFloodPorts(ctx context.Context, f *fabricSystem) (started []floodPort, err error) {
	ports, err := createFloodTenant(ctx, f)
	if err != nil {
		return nil, err
	}
	receiver := &ports[floodPortCount]
	if _, err := e.attachFloodPort(ctx, f, receiver, 1, floodPortCount); err != nil {
		return nil, err
	}
	for index := range floodPortCount {
		fd, attachErr := e.attachFloodPort(ctx, f, &ports[index], 0, index)
		flow, flowErr := newFlow(ports[index], *receiver)
		if err := errors.Join(attachErr, flowErr); err != nil {
			return nil, err
		}
		started = append(started, floodPort{fd, flow})
	}
	return started, nil
}

// createFloodTenant returns portIDModulus unbound ports.
func createFloodTenant(ctx context.Context, f *fabricSystem) ([]client.Port, error) {
	rule := client.Rule{Name: "all", Network: "main", Direction: client.DirectionIngress, Priority: 1, Action: client.ActionAllow}
	operations := []client.Operation{newTenantOperation(floodingTenant), {Type: client.OperationRulePut, Tenant: floodingTenant, Rule: &rule}}
	ports := make([]client.Port, portIDModulus)
	for index := range ports {
		ports[index] = client.Port{Name: fmt.Sprint("port-", index), Network: "main", IP: fmt.Sprint("10.0.0.", index+2)}
		operations = append(operations, client.Operation{Type: client.OperationPortCreate, Tenant: floodingTenant, Port: &ports[index]})
	}
	victimPort, err := f.Client.GetPort(ctx, changingTenant, guestPorts[0].Name)
	if err := errors.Join(err, f.Enforce(ctx, operations...)); err != nil {
		return nil, err
	}
	for index := range ports {
		ports[index], err = f.Client.GetPort(ctx, floodingTenant, ports[index].Name)
		if err != nil {
			return nil, err
		}
	}
	index := slices.IndexFunc(ports, func(port client.Port) bool { return port.ID%portIDModulus == victimPort.ID%portIDModulus })
	if index < 0 {
		return nil, fmt.Errorf("no port id equals %d modulo %d", victimPort.ID, portIDModulus)
	}
	ports[0], ports[index] = ports[index], ports[0]
	return ports, nil
}

// attachFloodPort gives port a guest and all the groups and addresses that it may have. It sets port.IP to the last address.
func (e *environment) attachFloodPort(ctx context.Context, f *fabricSystem, port *client.Port, hostIndex, portIndex int) (int, error) {
	for index := range maxGroupCount {
		port.Groups = append(port.Groups, formatGroupName(index))
	}
	for index := range maxAdditionalIPCount {
		port.IP = fmt.Sprintf("10.0.%d.%d", 1+portIndex, index)
		port.AdditionalIPs = append(port.AdditionalIPs, port.IP)
	}
	guest, err := e.AddNamespace()
	err = errors.Join(err, f.Enforce(ctx,
		client.Operation{Type: client.OperationPortRegroup, Tenant: floodingTenant, Name: port.Name, Groups: port.Groups},
		client.Operation{Type: client.OperationPortUpdate, Tenant: floodingTenant, Name: port.Name, AdditionalIPs: port.AdditionalIPs},
		client.Operation{Type: client.OperationPortMove, Tenant: floodingTenant, Name: port.Name, Host: e.Hosts[hostIndex].Name}))
	if err != nil {
		return 0, err
	}
	if err := e.Hosts[hostIndex].AttachGuest(ctx, guest, *port); err != nil {
		return 0, err
	}
	return e.OpenMacvtap(guest)
}

// A floodPolicy is a set of rules of the flooding tenant. None matches a flood, so no match ends a lookup early.
type floodPolicy struct {
	label     string
	ruleCount int
	setMatch  func(*client.Rule, *rand.Rand)
}

var (
	oneRulePolicy   = &floodPolicy{label: "one rule"}
	groupPolicy     = &floodPolicy{"10 group rules", 10, setGroupMatch}
	portRangePolicy = &floodPolicy{"9,999 TCP rules", floodRuleCount, func(rule *client.Rule, _ *rand.Rand) {
		rule.Protocol, rule.PortMin, rule.PortMax = client.ProtocolTCP, new(1024), new(65535)
	}}
	// worstPolicy is flowtabletest.PolicyShape{RemoteMissShare: 1}, the most expensive shape in the classifier's seeded search.
	worstPolicy = &floodPolicy{"worst", floodRuleCount, func(rule *client.Rule, random *rand.Rand) {
		setGroupMatch(rule, random)
		rule.Direction = []string{client.DirectionIngress, client.DirectionEgress}[random.IntN(2)]
		rule.Priority = 2 + random.IntN(1000)
		rule.Protocol, rule.PortMin, rule.PortMax = client.ProtocolUDP, new(rule.Priority), new(65535)
	}}
)

func setGroupMatch(rule *client.Rule, random *rand.Rand) {
	rule.TargetGroup = formatGroupName(random.IntN(maxGroupCount))
	rule.RemoteGroup = formatGroupName(maxGroupCount + random.IntN(1<<20))
}

// putRules replaces the rules of an earlier policy that has at most as many.
func (p *floodPolicy) putRules(ctx context.Context, f *fabricSystem) error {
	random := rand.New(rand.NewPCG(1, 1))
	var operations []client.Operation
	for index := range p.ruleCount {
		rule := client.Rule{
			Name: fmt.Sprint("rule-", index), Network: "main", Direction: client.DirectionIngress, Priority: 2 + index, Action: client.ActionAllow,
		}
		p.setMatch(&rule, random)
		operations = append(operations, client.Operation{Type: client.OperationRulePut, Tenant: floodingTenant, Rule: &rule})
	}
	for transaction := range slices.Chunk(operations, 1000) {
		if err := f.Enforce(ctx, transaction...); err != nil {
			return err
		}
	}
	return nil
}
