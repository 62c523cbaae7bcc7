package intent

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"net/netip"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/syntax"
	"norvale.example/fabric/internal/wire/flowtable"
)

// These checks reject well-formed input that cannot work, or that means more than it states. They are results of Apply only for
// the entries of feature levels 2 and 3. Level 1 accepts such input, and from level 4 the proposer refuses it (proposal_checks.go).

// level2Checks run after their operation, so that levels 1 and 2 report other errors equally.
var level2Checks = map[string]func(*apitypes.Operation) *Error{
	apitypes.OperationPortRegroup: validateGroupsPresent,
	apitypes.OperationRulePut:     validatePortBounds,
	apitypes.OperationHostCreate:  validateTunnel,
	apitypes.OperationHostEnroll:  validateTunnel,
	apitypes.OperationHostUpdate:  validateTunnel,
}

// checksInput reports whether the checks of this file apply. An entry of format 3 can follow the raise to Level4.
func (t *transaction) checksInput() bool {
	return t.HasLevel(Level2) && t.command.loggedFormatVersion < Level4
}

// filterInputError drops the result of one of these checks unless they apply.
func (t *transaction) filterInputError(rejection *Error) *Error {
	if !t.checksInput() {
		return nil
	}
	return rejection
}

const minTunnelMTU = 68 // RFC 791.

// reservedRanges are the IPv4 ranges in which guests cannot use an address as an ordinary unicast address.
var reservedRanges = []struct {
	prefix netip.Prefix
	name   string
	// canHoldServer is true if a guest can reach a local server, such as a DNS resolver, in the range.
	canHoldServer bool
}{
	{netip.MustParsePrefix("0.0.0.0/8"), "unspecified", false},
	{netip.MustParsePrefix("127.0.0.0/8"), "loopback", true},
	{netip.MustParsePrefix("169.254.0.0/16"), "link-local", true},
	{netip.MustParsePrefix("224.0.0.0/4"), "multicast", false},
	{netip.MustParsePrefix("240.0.0.0/4"), "reserved", false},
}

func validateNetworkCIDR(field string, cidr netip.Prefix) *Error {
	for _, reserved := range reservedRanges {
		if reserved.prefix.Overlaps(cidr) {
			return syntax.NewInvalidError(field, cidr,
				fmt.Sprintf("a prefix that does not overlap the %s range %s", reserved.name, reserved.prefix))
		}
	}
	return nil
}

// validateServerAddresses checks the addresses of DNS servers or of a tunnel endpoint.
func validateServerAddresses(field string, addresses ...netip.Addr) *Error {
	for _, address := range addresses {
		for _, reserved := range reservedRanges {
			if !reserved.canHoldServer && reserved.prefix.Contains(address) {
				return syntax.NewInvalidError(field, address, fmt.Sprintf("an address outside the %s range %s", reserved.name, reserved.prefix))
			}
		}
	}
	return nil
}

func validatePortMAC(field string, mac [6]byte) *Error {
	if mac == flowtable.GatewayMAC {
		return syntax.NewInvalidError(field, net.HardwareAddr(flowtable.GatewayMAC[:]), "an address other than the gateway's")
	}
	return nil
}

func validatePortBounds(operation *apitypes.Operation) *Error {
	missing, present := "rule.port_max", "rule.port_min"
	switch rule := operation.Rule; {
	case (rule.PortMin == nil) == (rule.PortMax == nil):
		return nil
	case rule.PortMin == nil:
		missing, present = present, missing
	}
	return syntax.NewError(CodeInvalid, missing, "%s is missing: %s requires it, with the same value for a single port", missing, present)
}

// validateGroupsPresent keeps an omission from removing a port from the groups that its deny rules target.
func validateGroupsPresent(operation *apitypes.Operation) *Error {
	if operation.Groups == nil {
		return syntax.NewError(CodeInvalid, "groups", `%s requires the field "groups": an empty list removes all groups`, operation.Type)
	}
	return nil
}

func validateTunnel(operation *apitypes.Operation) *Error {
	endpoint, _ := syntax.ParseTunnelAddress(operation.TunnelAddress) // The operation reports a malformed address.
	return cmp.Or(
		validateServerAddresses("tunnel_address", endpoint.Addr()),
		syntax.ValidateRange("tunnel_mtu", cmp.Or(operation.TunnelMTU, minTunnelMTU), minTunnelMTU, math.MaxUint16),
	)
}
