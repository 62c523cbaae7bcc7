package restore

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

// listDisconnectedPorts returns the installed ports that would not work in the state. tables[i] belongs to
// machines[i]. A machine's own table counts if it answered with one that is not outdated for the port, and otherwise any other table.
// sourceIDs has the hosts in whose tables the ports were found.
func (r *Reporter) listDisconnectedPorts(machines []namedMachine, impacts []client.HostImpact, tables []hostTables) (
	ports []client.DisconnectedPort, sourceIDs map[uint64]bool,
) {
	sourceIDs = map[uint64]bool{}
	indexes := map[intent.Machine]int{}
	for index, machine := range machines {
		indexes[machine.Machine] = index
	}
	type location struct {
		portID  uint64
		machine intent.Machine
	}
	evaluated := map[location]bool{}
	var restore intent.Restore
	r.replica.ReadLocal(func(state *intent.State) { restore, _ = state.GetLastRestore() })
	for tableIndex := range tables {
		for _, entry := range tables[tableIndex].Difference.Unexpected {
			installed, _ := entry.Value.(flowtable.Port) // Another kind of entry has no bindings.
			if len(installed.Bindings) == 0 || r.hasLaterPortInBackup(entry.NetworkID, installed.ID, &tables[tableIndex]) {
				continue
			}
			for _, binding := range installed.Bindings {
				key := location{installed.ID, intent.Machine{HostID: binding.HostID, TunnelAddress: binding.TunnelAddress}}
				index, isKnown := indexes[key.machine]
				hasOwnTable := isKnown && impacts[index].Error == "" && impacts[index].InstalledVersion != 0 &&
					!r.hasLaterPortInBackup(entry.NetworkID, installed.ID, &tables[index])
				// A change during the hold overwrites the version that hasLaterPortInBackup needs.
				if version := impacts[tableIndex].InstalledVersion; evaluated[key] || hasOwnTable && index != tableIndex ||
					version < restore.BackupVersion && tables[tableIndex].origin != intent.OriginLost &&
						hasLeftInLaterTable(tables, version, entry.NetworkID, installed.ID, binding.HostID) {
					continue
				}
				evaluated[key] = true
				port := client.DisconnectedPort{ID: installed.ID, Network: entry.Network, Host: binding.TunnelAddress.String()}
				if isKnown {
					port.Host = machines[index].name
				}
				r.replica.ReadLocal(func(state *intent.State) {
					describePort(&port, state, state.FindPort(entry.NetworkID, installed.ID), installed, binding)
				})
				if port.Change != "" {
					ports, sourceIDs[machines[tableIndex].HostID] = append(ports, port), true
				}
			}
		}
	}
	slices.SortFunc(ports, func(a, b client.DisconnectedPort) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.ID, b.ID))
	})
	return ports, sourceIDs
}

// hasLaterPortInBackup reports whether table has only missed a change or the deletion of the port that the restore has kept.
func (r *Reporter) hasLaterPortInBackup(networkID, portID uint64, table *hostTables) (hasLaterPort bool) {
	r.replica.ReadLocal(func(state *intent.State) {
		if port := state.FindPort(networkID, portID); port != nil {
			hasLaterPort = table.hasMissedVersion(state, port.Version)
		} else { // The creation of a port in a table of another origin may have been lost.
			hasLaterPort = table.origin == intent.OriginBackup && table.hasMissedVersion(state, state.GetLastNetworkChange(networkID))
		}
	})
	return hasLaterPort
}

func (t *hostTables) findInstalledPort(networkID, portID uint64) (port flowtable.Port, isFound bool) {
	if segment := t.Installed[networkID]; segment != nil {
		if entry, exists := segment.Get(flowtable.Key{Kind: flowtable.KindPort, ID: portID}); exists {
			value, _ := entry.Decode()
			port, isFound = value.(flowtable.Port)
		}
	}
	return port, isFound
}

// hasLeftInLaterTable reports whether the latest table with the port follows tableVersion, and does not bind it to hostID.
func hasLeftInLaterTable(tables []hostTables, tableVersion, networkID, portID, hostID uint64) (hasLeft bool) {
	for index := range tables {
		version := tables[index].Difference.InstalledVersion
		if version <= tableVersion {
			continue
		}
		if port, isFound := tables[index].findInstalledPort(networkID, portID); isFound {
			hasLeft, tableVersion = !containsHost(port.Bindings, hostID), version
		}
	}
	return hasLeft
}

func containsHost(bindings []flowtable.Binding, hostID uint64) bool {
	return slices.ContainsFunc(bindings, func(binding flowtable.Binding) bool { return binding.HostID == hostID })
}

func describePort(
	port *client.DisconnectedPort, state *intent.State, restored *intent.Port, installed flowtable.Port, binding flowtable.Binding,
) {
	port.MAC, port.Change = installed.MAC.String(), getPortChange(state, restored, installed, binding)
	if len(installed.Addresses) > 0 {
		port.IP = installed.Addresses[0].String()
	}
	if restored != nil {
		port.Name = formatPortName(state, restored)
		if host := state.GetHostByID(restored.HostID); host != nil {
			port.RestoredHost = host.Name
		}
	}
}

func formatPortName(state *intent.State, port *intent.Port) string {
	return state.GetTenantByID(state.GetNetworkByID(port.NetworkID).TenantID).Name + "/" + port.Name
}

// getPortChange returns "" if the port keeps working at binding, or does not work there now.
func getPortChange(state *intent.State, restored *intent.Port, installed flowtable.Port, binding flowtable.Binding) string {
	isLost := func(address netip.Addr) bool { return !slices.Contains(restored.Addresses, address) }
	host := findBindingHost(state, restored, binding)
	switch {
	case installed.Disabled || binding.Fenced:
		return ""
	case restored == nil:
		return client.PortChangeRemoved
	case restored.HostID == 0:
		return client.PortChangeUnbound
	case host == nil:
		return client.PortChangeMoved
	case restored.MAC != installed.MAC, slices.ContainsFunc(installed.Addresses, isLost):
		return client.PortChangeReaddressed
	case state.IsPortBlocked(restored):
		return client.PortChangeDisabled
	case host.Fenced:
		return client.PortChangeFenced
	default:
		return ""
	}
}

// findBindingHost returns the host of restored, which may be nil, at the binding's address. The ids differ if the
// machine has enrolled again.
func findBindingHost(state *intent.State, restored *intent.Port, binding flowtable.Binding) *intent.Host {
	if restored == nil {
		return nil
	}
	for _, hostID := range restored.ListHostIDs() {
		if host := state.GetHostByID(hostID); host.TunnelAddress == binding.TunnelAddress {
			return host
		}
	}
	return nil
}

// recordAffectedHosts commits sourceIDs, because another replica process may lack their tables. If
// this one lacks the table of such a host, that host blocks the release.
func (r *Reporter) recordAffectedHosts(ctx context.Context, report *client.RestoreReport, machines []namedMachine, sourceIDs map[uint64]bool) error {
	var observation intent.Observation
	r.replica.ReadLocal(func(state *intent.State) {
		for i, machine := range machines {
			switch {
			case !state.IsRestoreHeld():
			case report.Hosts[i].InstalledVersion == 0:
				report.Hosts[i].BlocksRelease = report.Hosts[i].BlocksRelease || state.IsAffectedByRestore(machine.HostID)
			case sourceIDs[machine.HostID] && !state.IsAffectedByRestore(machine.HostID):
				observation.AffectedHostIDs = append(observation.AffectedHostIDs, machine.HostID)
			}
		}
	})
	if len(observation.AffectedHostIDs) > 0 && !r.replica.TryCommit(ctx, intent.Command{Observation: &observation}) {
		return fmt.Errorf("%w: the hosts with disconnected ports could not be recorded", consensus.ErrRefused)
	}
	return nil
}
