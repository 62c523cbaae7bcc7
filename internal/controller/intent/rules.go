package intent

import (
	"cmp"
	"math"

	"norvale.example/fabric/client"
)

var (
	protocolNumbers = map[string]uint8{"": 0, client.ProtocolICMP: 1, client.ProtocolTCP: 6, client.ProtocolUDP: 17}
	protocolNames   = map[uint8]string{1: client.ProtocolICMP, 6: client.ProtocolTCP, 17: client.ProtocolUDP}
)

// GetProtocolNumber returns the IP protocol number of a name that rules accept, or 0 for any other name.
func GetProtocolNumber(name string) uint8 { return protocolNumbers[name] }

// writeRule names two networks if the rule moves from one to another.
func (t *transaction) writeRule(previous, next *Rule) {
	writeRecord(t, (*State).replaceRule, previous, next)
	for _, rule := range []*Rule{previous, next} {
		if rule != nil {
			change := t.markNetworkAffected(rule.NetworkID)
			change.RuleIDs = append(change.RuleIDs, rule.ID)
		}
	}
}

func (t *transaction) putRule(operation *client.Operation) *Error {
	rule, err := parseRule(operation.Rule)
	if err != nil {
		return err
	}
	network, err := t.tenant.resolveNetwork("rule.network", operation.Rule.Network)
	if err != nil {
		return err
	}
	rule.NetworkID, rule.Version = network.ID, t.version
	previous, exists := t.tenant.rules.Get(rule.Name)
	if exists {
		rule.ID = previous.ID
		err = checkPreconditions(operation, "rule", rule.Name, previous.ID, previous.Version)
	} else {
		rule.ID = t.allocateID()
		err = checkPreconditions(operation, "rule", rule.Name, 0, 0)
	}
	if err != nil {
		return err
	}
	// An unchanged remote network is not checked, so a rule stays editable after that network is gone.
	if id := rule.RemoteNetworkID; id != 0 && (!exists || previous.RemoteNetworkID != id) && !t.isNetworkVisible(id, network) {
		return newError(CodeNotFound, "rule.remote_network", "the network with id %d does not exist", id)
	}
	if id := rule.RemoteNetworkID; id != 0 && id != network.ID && rule.RemoteGroup != "" {
		return newError(CodeInvalid, "rule.remote_network",
			"invalid rule.remote_network %d: expected %d, because remote_group names a group of the rule's own network", id, network.ID)
	}
	t.writeRule(previous, rule)
	t.writtenRules = append(t.writtenRules, writtenRule{rule, t.operationIndex})
	return nil
}

// isNetworkVisible reports whether the actor may name networkID in a rule of ruleNetwork. A tenant token
// may name only its own networks and the peers of ruleNetwork.
func (t *transaction) isNetworkVisible(networkID uint64, ruleNetwork *networkIndex) bool {
	network := t.networksByID[networkID]
	return network != nil && (!t.actor.isTenant() || network.tenant == t.tenant || t.ArePeered(ruleNetwork.ID, networkID))
}

func (t *transaction) deleteRule(operation *client.Operation) *Error {
	rule, exists := t.tenant.rules.Get(operation.Name)
	if !exists {
		return newNotFoundError("name", "rule", operation.Name)
	}
	if err := checkPreconditions(operation, "rule", rule.Name, rule.ID, rule.Version); err != nil {
		return err
	}
	t.writeRule(rule, nil)
	return nil
}

// parseRule validates the fields that do not depend on the state.
func parseRule(input *client.Rule) (*Rule, *Error) {
	protocol, isKnownProtocol := protocolNumbers[input.Protocol]
	rule := &Rule{
		Name: input.Name, Priority: uint16(input.Priority),
		Egress: input.Direction == client.DirectionEgress, Allow: input.Action == client.ActionAllow,
		TargetGroup: input.TargetGroup, RemoteGroup: input.RemoteGroup, RemoteNetworkID: input.RemoteNetwork,
		IPVersion: 4, Protocol: protocol,
	}
	var err *Error
	switch {
	case !rule.Egress && input.Direction != client.DirectionIngress:
		err = newInvalidError("rule.direction", input.Direction, "ingress or egress")
	case !rule.Allow && input.Action != client.ActionDeny:
		err = newInvalidError("rule.action", input.Action, "allow or deny")
	case !isKnownProtocol:
		err = newInvalidError("rule.protocol", input.Protocol, "tcp, udp or icmp")
	case input.AddressFamily != "" && input.AddressFamily != client.AddressFamilyIPv4:
		err = newInvalidError("rule.address_family", input.AddressFamily, client.AddressFamilyIPv4)
	case input.RemoteCIDR != "" && input.RemoteGroup != "":
		err = newError(CodeInvalid, "rule.remote_group", "rule.remote_cidr and rule.remote_group are mutually exclusive")
	case input.RemoteCIDR != "":
		rule.RemoteCIDR, err = parseCIDR("rule.remote_cidr", input.RemoteCIDR)
	}
	return rule, cmp.Or(
		validateName("rule.name", input.Name),
		err,
		validateRange("rule.priority", input.Priority, 1, math.MaxInt16),
		validateOptionalName("rule.target_group", input.TargetGroup),
		validateOptionalName("rule.remote_group", input.RemoteGroup),
		setPortRange(rule, input),
	)
}

func setPortRange(rule *Rule, input *client.Rule) *Error {
	portMin, portMax := 0, math.MaxUint16
	if rule.HasPortMin = input.PortMin != nil; rule.HasPortMin {
		portMin = *input.PortMin
	}
	if rule.HasPortMax = input.PortMax != nil; rule.HasPortMax {
		portMax = *input.PortMax
	}
	rule.PortMin, rule.PortMax = uint16(portMin), uint16(portMax)
	if (rule.HasPortMin || rule.HasPortMax) && input.Protocol != client.ProtocolTCP && input.Protocol != client.ProtocolUDP {
		return newInvalidError("rule.protocol", input.Protocol, "tcp or udp, because the rule has port_min or port_max")
	}
	return cmp.Or(
		validateRange("rule.port_min", portMin, 0, math.MaxUint16),
		validateRange("rule.port_max", portMax, max(portMin, 1), math.MaxUint16),
	)
}
