package restore

import (
	"net/netip"
	"slices"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

// maxMachineFaultCount bounds what the table of one faulty switch can add to the state.
const maxMachineFaultCount = 4096

// listUndialedMachines returns a machine fault for each machine that only a port's current or former binding, or a gateway's entry, in another machine's table reveals.
// It may be cut off and still forward. tables[i] belongs to machines[i].
func (r *Reporter) listUndialedMachines(machines []namedMachine, tables []hostTables) (faults []intent.MachineFault) {
	hasRegisteredSwitch, installedVersions := map[netip.AddrPort]bool{}, map[intent.Machine]uint64{}
	for i, machine := range machines {
		if !machine.isUnregistered && tables[i].Installed != nil {
			hasRegisteredSwitch[machine.TunnelAddress] = true
		}
		for _, entry := range tables[i].Difference.Unexpected {
			port, _ := entry.Value.(flowtable.Port)
			gateway, _ := entry.Value.(flowtable.Gateway)
			for _, binding := range slices.Concat(port.Bindings, port.EarlierBindings, []flowtable.Binding{port.PreviousBinding, gateway.Binding}) {
				named := intent.Machine{HostID: binding.HostID, TunnelAddress: binding.TunnelAddress}
				installedVersions[named] = max(installedVersions[named], tables[i].Difference.InstalledVersion)
			}
		}
	}
	delete(installedVersions, intent.Machine{}) // An absent binding.
	r.replica.ReadLocal(func(state *intent.State) {
		for machine, installedVersion := range installedVersions {
			if !state.IsRestoreHeld() || len(state.ListMachineFaults())+len(faults) >= maxMachineFaultCount {
				return
			}
			fault := intent.MachineFault{
				Machine: machine, HostName: machine.FormatPlaceholderName(), Reason: intent.ReasonUnregistered, InstalledVersion: installedVersion,
			}
			if host := state.GetHostByID(machine.HostID); host != nil {
				fault.HostName = host.Name
			}
			if !hasRegisteredSwitch[machine.TunnelAddress] && state.AcceptsMachineFault(fault) {
				faults = append(faults, fault)
			}
		}
	})
	return faults
}
