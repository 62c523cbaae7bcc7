package compiler

import (
	"net/netip"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

// buildProviderSegments returns the list of gateways and the gateways' table. Both exist at every version, with a header entry.
func buildProviderSegments(state *intent.State) []*flowtable.EntrySet {
	list := []flowtable.Entry{flowtable.Network{ID: flowtable.GatewayListID}.Encode()}
	for host := range state.Gateways {
		list = append(list, encodeGateway(host))
	}
	table := []flowtable.Entry{flowtable.Network{ID: flowtable.GatewayTableID}.Encode()}
	for pool := range state.AddressPools {
		table = append(table, encodePool(pool))
	}
	for address, allocation := range state.Allocations {
		for _, firstPort := range state.ListMappedPorts(address, allocation) {
			if entry := encodeMapping(state, address, firstPort); entry != "" {
				table = append(table, entry)
			}
		}
	}
	return []*flowtable.EntrySet{flowtable.BuildEntrySet(flowtable.GatewayListID, list), flowtable.BuildEntrySet(flowtable.GatewayTableID, table)}
}

func encodeGateway(host *intent.Host) flowtable.Entry {
	return flowtable.Gateway{Binding: host.GetBinding()}.Encode()
}

func encodeChangedGateway(state *intent.State, _ *intent.Change, _, hostID uint64) flowtable.Entry {
	if host := state.GetHostByID(hostID); host != nil && host.IsGateway {
		return encodeGateway(host)
	}
	return ""
}

func encodePool(pool *intent.AddressPool) flowtable.Entry {
	return flowtable.Pool{ID: pool.ID, CIDR: pool.CIDR}.Encode()
}

func encodeChangedPool(state *intent.State, _ *intent.Change, _, id uint64) flowtable.Entry {
	if pool := state.GetAddressPoolByID(id); pool != nil {
		return encodePool(pool)
	}
	return ""
}

func encodeMapping(state *intent.State, address netip.Addr, firstPort uint16) flowtable.Entry {
	if mapping, exists := state.BuildMapping(address, firstPort); exists {
		return mapping.Encode()
	}
	return ""
}

func encodeChangedMapping(state *intent.State, _ *intent.Change, _, id uint64) flowtable.Entry {
	address, firstPort := flowtable.SplitMappingID(id)
	return encodeMapping(state, address, firstPort)
}
