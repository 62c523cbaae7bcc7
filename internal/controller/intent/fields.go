package intent

import (
	"slices"

	"norvale.example/fabric/client/apitypes"
)

// The fields of apitypes.Operation up to Level3. An error names the first offending field in this order, and then in the order of paths.
// A kind's file defines its later fields.
var (
	fieldTenant          = defineField("tenant", Level1, func(o *apitypes.Operation) bool { return o.Tenant != "" })
	fieldName            = defineField("name", Level1, func(o *apitypes.Operation) bool { return o.Name != "" })
	fieldNetworks        = defineField("networks", Level1, func(o *apitypes.Operation) bool { return len(o.Networks) > 0 })
	fieldNetwork         = defineResourceField("network", Level1, describeNetworkInput)
	fieldPort            = defineResourceField("port", Level1, describePortInput)
	fieldRule            = defineResourceField("rule", Level1, describeRuleInput)
	fieldQuota           = defineField("quota", Level1, func(o *apitypes.Operation) bool { return o.Quota != nil })
	fieldToken           = defineResourceField("token", Level1, describeTokenInput)
	fieldHost            = defineField("host", Level1, func(o *apitypes.Operation) bool { return o.Host != "" })
	fieldGroups          = defineField("groups", Level1, func(o *apitypes.Operation) bool { return o.Groups != nil })
	fieldMAC             = defineField("mac", Level1, func(o *apitypes.Operation) bool { return o.MAC != "" })
	fieldIP              = defineField("ip", Level1, func(o *apitypes.Operation) bool { return o.IP != "" })
	fieldAdditionalIPs   = defineField("additional_ips", Level1, func(o *apitypes.Operation) bool { return o.AdditionalIPs != nil })
	fieldDisabled        = defineField("disabled", Level1, func(o *apitypes.Operation) bool { return o.Disabled != nil })
	fieldA               = defineField("a", Level1, func(o *apitypes.Operation) bool { return o.A != "" })
	fieldB               = defineField("b", Level1, func(o *apitypes.Operation) bool { return o.B != "" })
	fieldRack            = defineField("rack", Level1, func(o *apitypes.Operation) bool { return o.Rack != "" })
	fieldTunnelAddress   = defineField("tunnel_address", Level1, func(o *apitypes.Operation) bool { return o.TunnelAddress != "" })
	fieldFeatureLevel    = defineField("feature_level", Level1, func(o *apitypes.Operation) bool { return o.FeatureLevel != 0 })
	fieldExpectedID      = defineField("expected_id", Level1, func(o *apitypes.Operation) bool { return o.ExpectedID != nil })
	fieldExpectedVersion = defineField("expected_version", Level1, func(o *apitypes.Operation) bool { return o.ExpectedVersion != nil })

	fieldLimits = defineField("limits", Level2, func(o *apitypes.Operation) bool {
		return o.Limits != nil
	})

	fieldRemoteNetworkName = defineField("remote_network_name", Level2, func(o *apitypes.Operation) bool {
		return o.RemoteNetworkName != ""
	})
	fieldFormerMachineStopped = defineField("former_machine_stopped", Level2, func(o *apitypes.Operation) bool {
		return o.FormerMachineStopped
	})
	fieldPrivilegedTunnelPort = defineField("privileged_tunnel_port", Level2, func(o *apitypes.Operation) bool {
		return o.PrivilegedTunnelPort != nil
	})
	fieldTunnelMTU = defineField("tunnel_mtu", Level2, func(o *apitypes.Operation) bool {
		return o.TunnelMTU != 0
	})
	fieldDisconnectPorts = defineField("disconnect_ports", Level2, func(o *apitypes.Operation) bool {
		return o.DisconnectPorts
	})

	fieldUpdateFields = defineField("update_fields", Level3, func(o *apitypes.Operation) bool { return o.UpdateFields != nil })

	resourceFields     = fieldTenant | fieldName
	peeringFields      = fieldTenant | fieldA | fieldB
	preconditionFields = fieldExpectedID | fieldExpectedVersion
)

func init() { defineNestedField("quota", Level4, hasLaterLimit) }

// A fieldSet has one bit for each field of apitypes.Operation.
type fieldSet uint64

type fieldDescriptor struct {
	path      string   // Of JSON names.
	level     int      // The feature level that introduced the field.
	bit       fieldSet // 0 for a nested field.
	isPresent func(*apitypes.Operation) bool
	// describe is set for a field that holds a resource. It returns false if the field is absent.
	describe func(*apitypes.Operation) (resourceInput, bool)
}

// A resourceInput is what an operation states about its resource.
type resourceInput struct {
	name, network string
	itemCount     int // Of all its lists.
}

var (
	fieldDescriptors         []*fieldDescriptor // In the order of errors.
	resourceFieldDescriptors []*fieldDescriptor // Those with describe, in the same order.
	definedFields            fieldSet
)

// insertField keeps the order independent of that in which files are initialized.
func insertField(fields []*fieldDescriptor, field *fieldDescriptor) []*fieldDescriptor {
	index := slices.IndexFunc(fields, func(other *fieldDescriptor) bool {
		return other.level > Level3 && (field.level <= Level3 || field.path < other.path)
	})
	if index < 0 {
		index = len(fields)
	}
	return slices.Insert(fields, index, field)
}

// allocateField panics if a fieldSet has no free bit.
func allocateField(used *fieldSet) fieldSet {
	bit := *used + 1
	if bit == 0 {
		panic("apitypes.Operation has more fields than a fieldSet has bits: give each kind one field")
	}
	*used |= bit
	return bit
}

func defineField(path string, level int, isPresent func(*apitypes.Operation) bool) fieldSet {
	field := &fieldDescriptor{path: path, level: level, bit: allocateField(&definedFields), isPresent: isPresent}
	fieldDescriptors = insertField(fieldDescriptors, field)
	return field.bit
}

// defineResourceField is defineField for a field that holds a resource.
func defineResourceField(path string, level int, describe func(*apitypes.Operation) (resourceInput, bool)) fieldSet {
	resourceFieldDescriptors = insertField(resourceFieldDescriptors, &fieldDescriptor{path: path, level: level, describe: describe})
	return defineField(path, level, func(operation *apitypes.Operation) bool {
		_, isPresent := describe(operation)
		return isPresent
	})
}

// defineNestedField defines a field above Level3 inside an older one. It is accepted wherever that one is.
func defineNestedField(path string, level int, isPresent func(*apitypes.Operation) bool) {
	fieldDescriptors = insertField(fieldDescriptors, &fieldDescriptor{path: path, level: level, isPresent: isPresent})
}

func listPresentFields(operation *apitypes.Operation) (fields fieldSet) {
	for _, field := range fieldDescriptors {
		if field.bit != 0 && field.isPresent(operation) {
			fields |= field.bit
		}
	}
	return fields
}

func (f fieldSet) getFirstName() string {
	return fieldDescriptors[slices.IndexFunc(fieldDescriptors, func(field *fieldDescriptor) bool { return field.bit&f != 0 })].path
}

// describeInput returns the first resource that operation holds, or else the name that it has.
func describeInput(operation *apitypes.Operation) resourceInput {
	for _, field := range resourceFieldDescriptors {
		if input, isPresent := field.describe(operation); isPresent {
			return input
		}
	}
	if operation.A != "" {
		return resourceInput{name: formatPeeringName(operation.A, operation.B)}
	}
	return resourceInput{name: operation.Name}
}

func countListItems(operation *apitypes.Operation) int {
	count := len(operation.Groups) + len(operation.Hosts) + len(operation.AdditionalIPs) + len(operation.Networks) + len(operation.Labels)
	for _, field := range resourceFieldDescriptors {
		input, _ := field.describe(operation)
		count += input.itemCount
	}
	return count
}

func describeNetworkInput(operation *apitypes.Operation) (input resourceInput, isPresent bool) {
	if network := operation.Network; network != nil {
		return resourceInput{name: network.Name, network: network.Name}, true
	}
	return input, false
}

func describePortInput(operation *apitypes.Operation) (input resourceInput, isPresent bool) {
	if port := operation.Port; port != nil {
		return resourceInput{port.Name, port.Network, len(port.Groups) + len(port.AdditionalIPs) + len(port.Labels)}, true
	}
	return input, false
}

func describeRuleInput(operation *apitypes.Operation) (input resourceInput, isPresent bool) {
	if rule := operation.Rule; rule != nil {
		return resourceInput{name: rule.Name, network: rule.Network}, true
	}
	return input, false
}

func describeTokenInput(operation *apitypes.Operation) (input resourceInput, isPresent bool) {
	if token := operation.Token; token != nil {
		return resourceInput{name: token.Name}, true
	}
	return input, false
}
