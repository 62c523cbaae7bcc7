package replica

import (
	"cmp"
	"fmt"
	"maps"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

// addRuleChanges completes report. tables[i] belongs to report.Hosts[i].
func (r *Replica) addRuleChanges(report *client.RestoreReport, tables []hostTables) (err error) {
	isInstalled := map[uint64]bool{}
	for i, impact := range report.Hosts {
		for networkID := range tables[i].installed {
			isInstalled[networkID] = isInstalled[networkID] || !impact.Unregistered && impact.Error == ""
		}
	}
	for i := range report.Hosts {
		if impact := &report.Hosts[i]; !impact.Unregistered {
			if impact.AddedRules, impact.RemovedRules, err = r.listRuleChanges(tables[i], isInstalled); err != nil {
				return err
			}
		}
	}
	uninstalled := segmentMap{}
	r.ReadLocal(func(state *intent.State) {
		for network := range state.Networks() {
			if !isInstalled[network.ID] && state.IsRestoreHeld() {
				uninstalled[network.ID] = r.compiler.GetSegment(network.ID)
			}
		}
	})
	entries, err := r.listEntriesNotIn(uninstalled, nil)
	report.AddedRules = listRuleNames(entries)
	return err
}

// listRuleChanges returns the rules that a release adds to or removes from the networks in tables. A network that only
// enters or leaves the host's table changes no rule. If no switch that answered holds a network, as isInstalled tells,
// each of its rules may have been revoked, and counts as added.
func (r *Replica) listRuleChanges(tables hostTables, isInstalled map[uint64]bool) (added, removed []string, err error) {
	restored := maps.Clone(tables.target)
	maps.DeleteFunc(restored, func(networkID uint64, _ *flowtable.EntrySet) bool { return isInstalled[networkID] })
	r.ReadLocal(func(state *intent.State) {
		for networkID := range tables.installed {
			if state.GetNetworkByID(networkID) != nil {
				restored[networkID] = r.compiler.GetSegment(networkID)
			}
		}
	})
	missing, missingErr := r.listEntriesNotIn(restored, tables.installed)
	unexpected, unexpectedErr := r.listEntriesNotIn(tables.installed, restored)
	return listRuleNames(missing), listRuleNames(unexpected), cmp.Or(missingErr, unexpectedErr)
}

func listRuleNames(entries []client.TableEntry) (names []string) {
	for _, entry := range entries {
		if rule, isRule := entry.Value.(flowtable.Rule); isRule {
			names = append(names, cmp.Or(entry.Network, fmt.Sprintf("network-%d", entry.NetworkID))+"/"+rule.Name)
		}
	}
	return names
}
