package restore

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/compiler"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/controller/replica/diagnostics"
	"norvale.example/fabric/internal/wire/flowtable"
)

// addRuleChanges completes report. tables[i] belongs to report.Hosts[i].
func (r *Reporter) addRuleChanges(report *client.RestoreReport, tables []hostTables) (err error) {
	isInstalled := findInstalledNetworks(report.Hosts, tables)
	for i := range report.Hosts {
		if impact := &report.Hosts[i]; !impact.Unregistered {
			if impact.AddedRules, impact.RemovedRules, err = r.listRuleChanges(tables[i], isInstalled); err != nil {
				return err
			}
		}
	}
	uninstalled := diagnostics.SegmentMap{}
	var networkIDs []uint64
	r.replica.ReadLocal(func(state *intent.State) {
		if state.IsRestoreHeld() {
			networkIDs = slices.Collect(state.NetworkIDs())
		}
	})
	const networksPerLock = 1000
	for chunk := range slices.Chunk(slices.DeleteFunc(networkIDs, func(id uint64) bool { return isInstalled[id] }), networksPerLock) {
		r.replica.ReadSegments(func(state *intent.State, compiled *compiler.Compiler) {
			for _, networkID := range chunk {
				if state.GetNetworkByID(networkID) != nil {
					uninstalled[networkID] = compiled.GetSegment(networkID)
				}
			}
		})
	}
	entries, err := r.switches.ListEntriesNotIn(uninstalled, nil)
	report.AddedRules = listRuleNames(entries)
	return err
}

// findInstalledNetworks returns the networks that a switch which answered holds. It omits a network that a host with a later
// table than all of those would regain, or that such an unregistered machine holds, because they may have missed its deletion or a revocation.
func findInstalledNetworks(impacts []client.HostImpact, tables []hostTables) map[uint64]bool {
	isInstalled, versions := map[uint64]bool{}, map[uint64]uint64{}
	for i, impact := range impacts {
		for networkID := range tables[i].Installed {
			if !impact.Unregistered && impact.Error == "" {
				isInstalled[networkID], versions[networkID] = true, max(versions[networkID], impact.InstalledVersion)
			}
		}
	}
	for i, impact := range impacts {
		for networkID := range tables[i].Target {
			if tables[i].Installed[networkID] == nil && impact.InstalledVersion > versions[networkID] {
				delete(isInstalled, networkID)
			}
		}
		for networkID := range tables[i].Installed {
			if impact.Unregistered && impact.InstalledVersion > versions[networkID] {
				delete(isInstalled, networkID)
			}
		}
	}
	return isInstalled
}

// listRuleChanges returns the rules that a release adds to or removes from the networks in tables. A network that only
// enters or leaves the host's table changes no rule. If no switch that answered holds a network, as isInstalled tells,
// each of its rules may have been revoked, and counts as added.
func (r *Reporter) listRuleChanges(tables hostTables, isInstalled map[uint64]bool) (added, removed []string, err error) {
	restored := maps.Clone(tables.Target)
	maps.DeleteFunc(restored, func(networkID uint64, _ *flowtable.EntrySet) bool { return isInstalled[networkID] })
	r.replica.ReadSegments(func(state *intent.State, compiled *compiler.Compiler) {
		for networkID := range tables.Installed {
			if state.GetNetworkByID(networkID) != nil || flowtable.IsProviderSegment(networkID) {
				restored[networkID] = compiled.GetSegment(networkID)
			}
		}
	})
	missing, missingErr := r.switches.ListEntriesNotIn(restored, tables.Installed)
	unexpected, unexpectedErr := r.switches.ListEntriesNotIn(tables.Installed, restored)
	return listRuleNames(missing), listRuleNames(unexpected), cmp.Or(missingErr, unexpectedErr)
}

// listRuleNames names every entry that the report has no other list for, so that it omits no later kind.
func listRuleNames(entries []client.TableEntry) (names []string) {
	for _, entry := range entries {
		name := fmt.Sprint(entry.Kind, " ", entry.ID)
		switch value := entry.Value.(type) {
		case flowtable.Network, flowtable.Port, flowtable.Peer, flowtable.Mapping:
			continue
		case flowtable.Rule:
			name = value.Name
		case flowtable.Gateway:
			names = append(names, "gateway "+value.TunnelAddress.String())
			continue
		case flowtable.Pool:
			names = append(names, "address pool "+value.CIDR.String())
			continue
		}
		names = append(names, cmp.Or(entry.Network, fmt.Sprintf("network-%d", entry.NetworkID))+"/"+name)
	}
	return names
}
