package replica

import (
	"cmp"
	"maps"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

// listRevivedPorts returns the ports that one of tables has as disabled or fenced, and the state does not.
func (r *Replica) listRevivedPorts(tables []hostTables) []client.RevivedPort {
	ports := map[client.RevivedPort]struct{}{}
	var restore intent.Restore
	r.ReadLocal(func(state *intent.State) { restore, _ = state.GetLastRestore() })
	for i := range tables {
		if tables[i].difference.InstalledVersion < restore.BackupVersion { // It has no change that the restore discarded.
			continue
		}
		for _, entry := range tables[i].difference.Unexpected {
			if installed, isPort := entry.Value.(flowtable.Port); isPort {
				r.ReadLocal(func(state *intent.State) { addRevivedPort(ports, state, entry.NetworkID, installed) })
			}
		}
	}
	return slices.SortedFunc(maps.Keys(ports), func(a, b client.RevivedPort) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Name, b.Name))
	})
}

func addRevivedPort(ports map[client.RevivedPort]struct{}, state *intent.State, networkID uint64, installed flowtable.Port) {
	restored := state.FindPort(networkID, installed.ID)
	if restored == nil || restored.Disabled {
		return
	}
	name := formatPortName(state, restored)
	if installed.Disabled {
		ports[client.RevivedPort{Name: name, Change: client.PortChangeEnabled}] = struct{}{}
	}
	// The restore can return an evacuated port to its fenced host.
	for _, binding := range append(slices.Concat(installed.Bindings, installed.EarlierBindings), installed.PreviousBinding) {
		if host := findBindingHost(state, restored, binding); binding.Fenced && host != nil && !host.Fenced {
			ports[client.RevivedPort{Name: name, Change: client.PortChangeUnfenced, Host: host.Name}] = struct{}{}
		}
	}
}
