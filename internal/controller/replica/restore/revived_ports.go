package restore

import (
	"cmp"
	"maps"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

// maxRecordedMoveCount is the number of moves after which a port's entry still names its first host, whatever migrations they ended.
const maxRecordedMoveCount = 2

// A revivalSource identifies the port of a client.RevivedPort, and the latest table that shows the change.
type revivalSource struct{ networkID, portID, hostID, tableVersion uint64 }

// listRevivedPorts returns the ports that work in the state, and that one of tables has as disabled, fenced, unbound or deleted.
// tables[i] belongs to machines[i].
func (r *Reporter) listRevivedPorts(machines []namedMachine, tables []hostTables, disconnected []client.DisconnectedPort) []client.RevivedPort {
	ports := map[client.RevivedPort]revivalSource{}
	for i := range tables {
		difference := &tables[i].Difference
		for _, entry := range slices.Concat(difference.Unexpected, difference.Missing) {
			if _, isPort := entry.Value.(flowtable.Port); !isPort || difference.InstalledVersion == 0 {
				continue
			}
			r.replica.ReadLocal(func(state *intent.State) {
				restored := state.FindPort(entry.NetworkID, entry.ID)
				for _, port := range tables[i].listRevivals(state, restored, machines[i].HostID) {
					ports[port] = revivalSource{entry.NetworkID, entry.ID, restored.HostID, max(ports[port].tableVersion, difference.InstalledVersion)}
				}
			})
		}
	}
	deleteRedundantBindings(ports, tables, disconnected)
	return slices.SortedFunc(maps.Keys(ports), func(a, b client.RevivedPort) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Name, b.Name))
	})
}

// listRevivals compares restored, which may be nil, with the table that is installed on tableHostID.
func (t *hostTables) listRevivals(state *intent.State, restored *intent.Port, tableHostID uint64) (ports []client.RevivedPort) {
	restore, _ := state.GetLastRestore()
	if restored == nil || state.IsPortBlocked(restored) || t.origin == intent.OriginBackup && t.hasMissedVersion(state, restore.BackupVersion) {
		return nil
	}
	addChange := func(change, hostName string, recordVersion uint64) {
		if !t.hasMissedVersion(state, recordVersion) {
			ports = append(ports, client.RevivedPort{Name: formatPortName(state, restored), Change: change, Host: hostName})
		}
	}
	installed, _ := t.findInstalledPort(restored.NetworkID, restored.ID)
	if installed.Disabled {
		addChange(client.PortChangeEnabled, "", restored.Version)
	}
	// The restore can return an evacuated port to its fenced host.
	bindings := append(slices.Concat(installed.Bindings, installed.EarlierBindings), installed.PreviousBinding)
	for _, binding := range bindings {
		if host := findBindingHost(state, restored, binding); binding.Fenced && host != nil && !host.Fenced {
			addChange(client.PortChangeUnfenced, host.Name, host.Version)
		}
	}
	host := state.GetHostByID(restored.HostID)
	switch {
	case host == nil || host.Fenced || min(restored.ID, restored.Version) > restore.Version: // The latter was created after the restore.
	case t.Installed[restored.NetworkID] == nil && tableHostID != host.ID:
	case slices.ContainsFunc(installed.Bindings, func(binding flowtable.Binding) bool { return binding.TunnelAddress == host.TunnelAddress }):
	case !containsHost(bindings, host.ID) && t.recordsEveryFormerHost(state, restored, installed): // It was fenced and decommissioned.
		addChange(client.PortChangeUnfenced, host.Name, restored.Version)
	default:
		addChange(client.PortChangeBound, host.Name, restored.Version)
	}
	return ports
}

// recordsEveryFormerHost reports whether installed has moved since restored, and names each host of those moves that still existed.
func (t *hostTables) recordsEveryFormerHost(state *intent.State, restored *intent.Port, installed flowtable.Port) bool {
	return state.IsLevel3BackupHeld() && restored.Version < t.Difference.InstalledVersion &&
		restored.MoveCount < installed.MoveCount && installed.MoveCount <= restored.MoveCount+maxRecordedMoveCount
}

// deleteRedundantBindings deletes each PortChangeBound that another line of the report implies, or that a later table has too.
func deleteRedundantBindings(ports map[client.RevivedPort]revivalSource, tables []hostTables, disconnected []client.DisconnectedPort) {
	for _, port := range disconnected {
		delete(ports, client.RevivedPort{Name: port.Name, Change: client.PortChangeBound, Host: port.RestoredHost})
	}
	maps.DeleteFunc(ports, func(port client.RevivedPort, source revivalSource) bool {
		_, isUnfenced := ports[client.RevivedPort{Name: port.Name, Change: client.PortChangeUnfenced, Host: port.Host}]
		return port.Change == client.PortChangeBound && (isUnfenced || source.isBoundInLaterTable(tables))
	})
}

// isBoundInLaterTable considers only tables with lost versions, because the version of another one may be a reused number.
func (e revivalSource) isBoundInLaterTable(tables []hostTables) bool {
	for i := range tables {
		if tables[i].origin == intent.OriginLost && tables[i].Difference.InstalledVersion > e.tableVersion {
			if port, _ := tables[i].findInstalledPort(e.networkID, e.portID); containsHost(port.Bindings, e.hostID) {
				return true
			}
		}
	}
	return false
}
