package restore

import (
	"context"
	"fmt"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

// findLatestGatewayTable returns an empty set if no gateway answered. An older table may have an allocation whose release the
// latest one shows.
func findLatestGatewayTable(tables []hostTables) *flowtable.EntrySet {
	latest, version := flowtable.NewEntrySet(flowtable.GatewayTableID), uint64(0)
	for index := range tables {
		if set := tables[index].Installed[flowtable.GatewayTableID]; set != nil && tables[index].Difference.InstalledVersion > version {
			latest, version = set, tables[index].Difference.InstalledVersion
		}
	}
	return latest
}

// comparePublicIPs completes the report of a held restore, and commits which allocations its release leaves enabled.
func (r *Reporter) comparePublicIPs(ctx context.Context, report *client.RestoreReport, tables []hostTables) error {
	installed, confirmed, isRecorded := findLatestGatewayTable(tables), []intent.AddressRange{}, true
	r.replica.ReadLocal(func(state *intent.State) {
		if !state.IsRestoreHeld() {
			report.DisabledPublicIPs = listPublicIPs(state, func(publicIP *intent.PublicIP) bool { return publicIP.IsDisabled })
			return
		}
		for address, allocation := range state.Allocations {
			if mapping, _ := installed.GetAllocation(address); mapping.AllocationID == allocation.ID {
				confirmed = intent.AppendAddress(confirmed, address)
			}
		}
		isRecorded = slices.Equal(confirmed, state.ListConfirmedAddresses())
		report.DisabledPublicIPs = listPublicIPs(state, func(publicIP *intent.PublicIP) bool {
			return publicIP.IsDisabled || !intent.ContainsAddress(confirmed, publicIP.Address)
		})
		report.LostPublicIPs = listLostPublicIPs(state, installed)
	})
	if !isRecorded && !r.replica.TryCommit(ctx, intent.Command{Observation: &intent.Observation{ConfirmedAddresses: confirmed}}) {
		return fmt.Errorf("%w: the public addresses that the gateways confirm could not be recorded", consensus.ErrRefused)
	}
	return nil
}

func listPublicIPs(state *intent.State, isSelected func(*intent.PublicIP) bool) (listed []client.RestoredAddress) {
	for tenantName, publicIP := range state.PublicIPs {
		if isSelected(publicIP) {
			listed = append(listed, client.RestoredAddress{Tenant: tenantName, Name: publicIP.Name, Address: publicIP.Address.String()})
		}
	}
	return listed
}

// listLostPublicIPs returns the allocations of installed that state lacks. Switches store no names.
func listLostPublicIPs(state *intent.State, installed *flowtable.EntrySet) (lost []client.RestoredAddress) {
	for entry := range installed.All() {
		address, firstPort := flowtable.SplitMappingID(entry.Key().ID)
		if entry.Key().Kind != flowtable.KindMapping || firstPort != 0 {
			continue
		}
		mapping, _ := installed.GetAllocation(address)
		if allocation, _ := state.FindAllocation(address); allocation.ID != mapping.AllocationID {
			lost = append(lost, client.RestoredAddress{Address: address.String()})
			if tenant := state.GetTenantByID(mapping.TenantID); tenant != nil {
				lost[len(lost)-1].Tenant = tenant.Name
			}
		}
	}
	return lost
}
