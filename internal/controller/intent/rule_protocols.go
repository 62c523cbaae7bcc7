package intent

import (
	"cmp"
	"math"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

func init() {
	defineNestedField("rule.protocol", Level4, func(o *apitypes.Operation) bool {
		return o.Rule != nil && !isLevel1Protocol(o.Rule.Protocol) && apitypes.ParseProtocol(o.Rule.Protocol) != 0
	})
	defineNestedField("rule.icmp_type", Level4, func(o *apitypes.Operation) bool { return o.Rule != nil && o.Rule.ICMPType != nil })
	defineNestedField("rule.icmp_code", Level4, func(o *apitypes.Operation) bool { return o.Rule != nil && o.Rule.ICMPCode != nil })
}

func isLevel1Protocol(text string) bool {
	return text == "" || text == apitypes.ProtocolTCP || text == apitypes.ProtocolUDP || text == apitypes.ProtocolICMP
}

func parseRuleProtocol(text string, featureLevel int) (uint8, *Error) {
	protocol := apitypes.ParseProtocol(text)
	switch {
	case featureLevel < Level4 && !isLevel1Protocol(text):
		return 0, syntax.NewInvalidError("rule.protocol", text, "tcp, udp or icmp")
	case protocol == 0 && text != "":
		return 0, syntax.NewInvalidError("rule.protocol", text, apitypes.ProtocolSyntax)
	default:
		return protocol, nil
	}
}

// setPortRange requires rule.Protocol.
func setPortRange(rule *Rule, input *apitypes.Rule, featureLevel int) *Error {
	portMin, portMax := 0, math.MaxUint16
	rule.HasPortMin, rule.HasPortMax = input.PortMin != nil, input.PortMax != nil
	if rule.HasPortMin {
		portMin = *input.PortMin
	}
	if rule.HasPortMax {
		portMax = *input.PortMax
	}
	rule.PortMin, rule.PortMax = uint16(portMin), uint16(portMax)
	if (rule.HasPortMin || rule.HasPortMax) && !apitypes.HasPorts(rule.Protocol) {
		expected := "tcp, udp or sctp"
		if featureLevel < Level4 {
			expected = "tcp or udp"
		}
		return syntax.NewInvalidError("rule.protocol", input.Protocol, expected+", because the rule has port_min or port_max")
	}
	return cmp.Or(
		syntax.ValidateRange("rule.port_min", portMin, 0, math.MaxUint16),
		syntax.ValidateRange("rule.port_max", portMax, max(portMin, 1), math.MaxUint16),
	)
}

// setICMPMatch requires rule.Protocol.
func setICMPMatch(rule *Rule, input *apitypes.Rule) *Error {
	switch {
	case input.ICMPType == nil && input.ICMPCode == nil:
		return nil
	case apitypes.FormatProtocol(rule.Protocol) != apitypes.ProtocolICMP:
		return syntax.NewInvalidError("rule.protocol", input.Protocol, "icmp, because the rule has icmp_type or icmp_code")
	case input.ICMPType == nil:
		return syntax.NewError(CodeInvalid, "rule.icmp_type", "rule.icmp_type is missing: rule.icmp_code requires it")
	}
	code := *cmp.Or(input.ICMPCode, new(0))
	rule.ICMP.HasType, rule.ICMP.Type, rule.ICMP.HasCode, rule.ICMP.Code = true, uint8(*input.ICMPType), input.ICMPCode != nil, uint8(code)
	return cmp.Or(
		syntax.ValidateRange("rule.icmp_type", *input.ICMPType, 0, math.MaxUint8),
		syntax.ValidateRange("rule.icmp_code", code, 0, math.MaxUint8),
	)
}
