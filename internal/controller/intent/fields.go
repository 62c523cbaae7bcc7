package intent

import (
	"math/bits"

	"norvale.example/fabric/client/apitypes"
)

// Every field of apitypes.Operation, and every nested field that is newer than the field that contains it. An error
// names the first offending field in this order, so a new field goes last.
var (
	fieldTenant          = defineField("tenant", Level1, func(o *apitypes.Operation) bool { return o.Tenant != "" })
	fieldName            = defineField("name", Level1, func(o *apitypes.Operation) bool { return o.Name != "" })
	fieldNetworks        = defineField("networks", Level1, func(o *apitypes.Operation) bool { return len(o.Networks) > 0 })
	fieldNetwork         = defineField("network", Level1, func(o *apitypes.Operation) bool { return o.Network != nil })
	fieldPort            = defineField("port", Level1, func(o *apitypes.Operation) bool { return o.Port != nil })
	fieldRule            = defineField("rule", Level1, func(o *apitypes.Operation) bool { return o.Rule != nil })
	fieldQuota           = defineField("quota", Level1, func(o *apitypes.Operation) bool { return o.Quota != nil })
	fieldToken           = defineField("token", Level1, func(o *apitypes.Operation) bool { return o.Token != nil })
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
	fieldPortLimits = defineField("port.limits", Level2, func(o *apitypes.Operation) bool {
		return o.Port != nil && o.Port.Limits != nil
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
	fieldMaxTableBytes = defineField("quota.max_table_bytes", Level2, func(o *apitypes.Operation) bool {
		return o.Quota != nil && o.Quota.MaxTableBytes != 0
	})
	fieldUpdateFields = defineField("update_fields", Level3, func(o *apitypes.Operation) bool { return o.UpdateFields != nil })

	resourceFields     = fieldTenant | fieldName
	peeringFields      = fieldTenant | fieldA | fieldB
	preconditionFields = fieldExpectedID | fieldExpectedVersion
)

// A fieldSet has one bit for each element of fieldDescriptors.
type fieldSet uint64

type fieldDescriptor struct {
	path      string // Of JSON names.
	level     int    // The feature level that introduced the field.
	isPresent func(*apitypes.Operation) bool
}

var fieldDescriptors []fieldDescriptor

func defineField(path string, level int, isPresent func(*apitypes.Operation) bool) fieldSet {
	fieldDescriptors = append(fieldDescriptors, fieldDescriptor{path, level, isPresent})
	return 1 << (len(fieldDescriptors) - 1)
}

func listPresentFields(operation *apitypes.Operation) (fields fieldSet) {
	for index := range fieldDescriptors {
		if fieldDescriptors[index].isPresent(operation) {
			fields |= 1 << index
		}
	}
	return fields
}

func (f fieldSet) getFirstName() string {
	return fieldDescriptors[bits.TrailingZeros64(uint64(f))].path
}
