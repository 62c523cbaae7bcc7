package intent

import (
	"github.com/tidwall/btree"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/record"
)

var hostKind = &recordKind[Host]{
	name:        "host",
	codec:       record.HostCodec,
	formatValue: func(_ nameResolver, _ Actor, host *Host) (string, any) { return host.Name, formatHost(host) },
	identify: func(_ *State, host *Host) recordIdentity {
		return recordIdentity{id: host.ID, version: host.Version, name: host.Name}
	},
	getSharedTable:      func(shared *sharedTables) *btree.Map[uint64, *Host] { return &shared.hosts },
	getSharedNameTable:  func(shared *sharedTables) *btree.Map[string, *Host] { return &shared.hostsByName },
	updateSharedIndexes: (*State).replaceHost,
	markChanged:         (*transaction).markGatewayChanged,
}

func init() {
	type t = *transaction
	defineOperations(hostKind, map[string]operationDescriptor{
		apitypes.OperationHostCreate: {
			level: Level1, effect: effectCreate, execute: t.createHost, validate: validateTunnel, estimateCost: countOwnItems,
			required: fieldName | fieldTunnelAddress, optional: fieldRack,
		},
		apitypes.OperationHostEnroll: {
			level: Level1, effect: effectCreate, execute: t.enrollHost, validate: validateTunnel, estimateCost: countOwnItems,
			role: apitypes.RoleJoin, required: fieldName, optional: fieldRack | fieldTunnelAddress, hasNoPreconditions: true,
		},
		apitypes.OperationHostUpdate: {
			level: Level1, effect: effectUpdate, execute: t.updateHost, validate: validateTunnel, estimateCost: countOwnItems,
			required: fieldName, optional: fieldRack | fieldTunnelAddress | fieldFormerMachineStopped | fieldPrivilegedTunnelPort | fieldTunnelMTU | fieldGateway,
		},
		apitypes.OperationHostFence: {
			level: Level1, effect: effectUpdate, execute: t.setHostFence, estimateCost: countOwnItems, required: fieldName,
		},
		apitypes.OperationHostUnfence: {
			level: Level1, effect: effectUpdate, execute: t.setHostFence, estimateCost: countOwnItems, required: fieldName,
		},
		apitypes.OperationHostDecommission: {
			level: Level1, effect: effectDelete, execute: t.decommissionHost, estimateCost: countOwnItems,
			required: fieldName, optional: fieldTunnelAddress,
		},
	})
}

// getMinTunnelMTU returns the largest guest MTU that every host's tunnel is known to carry, or 0 if none is known.
func (s *State) getMinTunnelMTU() (minimum uint16) {
	for mtu := range s.tunnelMTUCounts {
		if mtu != 0 && (minimum == 0 || mtu < minimum) {
			minimum = mtu
		}
	}
	return minimum
}
