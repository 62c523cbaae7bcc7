package cli

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

var hostTable = table[client.HostStatus]{
	"NAME RACK TUNNEL_ADDRESS PORTS FENCED CONNECTED REPLICA APPLIED_VERSION PENDING_VERSION PENDING_FOR REASON",
	func(host client.HostStatus) []any {
		return []any{
			host.Name, host.Rack, host.TunnelAddress, host.PortCount, host.Fenced, host.Connected, host.Replica, host.AppliedVersion,
			omitZero(host.PendingVersion), omitZero(convertMilliseconds(host.PendingMilliseconds)),
			strings.TrimSpace(host.Reason + " " + host.Detail),
		}
	},
}

var hostPortTable = table[client.HostPort]{"TENANT " + portTable.header, func(port client.HostPort) []any {
	return append([]any{port.Tenant}, portTable.listCells(port.Port)...)
}}

var entryTable = table[client.TableEntry]{"NETWORK NETWORK_ID KIND ID VALUE", func(entry client.TableEntry) []any {
	value, _ := json.Marshal(entry.Value) // Cannot fail: the value was decoded from JSON.
	return []any{entry.Network, entry.NetworkID, entry.Kind, entry.ID, string(value)}
}}

var connectionTable = table[client.Connection]{
	"PROTOCOL INITIATOR INITIATOR_PORT_ID RESPONDER RESPONDER_PORT_ID STATE EXPIRES_IN",
	func(connection client.Connection) []any {
		return []any{
			connection.Protocol, connection.Initiator, connection.InitiatorPortID, connection.Responder, connection.ResponderPortID,
			connection.State, convertMilliseconds(connection.ExpiresInMilliseconds),
		}
	},
}

func (a *application) newHostCommand() *cobra.Command {
	newSubcommand := func(use, short, operationType string) *cobra.Command {
		return a.newOperationCommand(use, short, &client.Operation{Type: operationType}, setName)
	}
	create := a.newHostWriteCommand("create NAME", "Register a host before it enrolls", &client.Operation{Type: client.OperationHostCreate})
	markFlagsRequired(create, "tunnel-address")
	return newParentCommand("host", "Manage hosts and inspect their switches", create,
		a.newHostUpdateCommand(),
		a.newHostListCommand(),
		hostTable.newGetCommand(a, "get NAME", "Show a host", readByName((*client.Client).GetHost)),
		hostPortTable.newListCommand(a, "ports NAME", "List the ports on a host", readByName((*client.Client).ListHostPorts)),
		newSubcommand("unfence NAME", "Remove the fence of a host", client.OperationHostUnfence),
		a.newHostDrainCommand(),
		newSubcommand("undrain NAME", "Let a drained host accept ports again", client.OperationHostUndrain),
		addConfirmationFlag(a.newOperationCommand("fence NAME", "Make all other switches drop the packets of a host",
			&client.Operation{Type: client.OperationHostFence}, setName, confirmHostFence)),
		a.newHostDecommissionCommand(),
		newReadCommand(a, "table NAME", "Dump the flow table that a switch forwards by",
			readByName((*client.Client).GetHostTable), printHostTable),
		newReadCommand(a, "diff NAME", "Compare a switch's flow table with its target",
			readByName((*client.Client).GetHostDifference), printHostDifference),
		newReadCommand(a, "connections NAME", "Dump the connections that a switch tracks",
			readByName((*client.Client).GetHostConnections), printConnections),
		newReadCommand(a, "counters NAME", "Show a switch's packet and drop counters",
			readByName((*client.Client).GetHostCounters), printCounters),
	)
}

func (a *application) newHostUpdateCommand() *cobra.Command {
	operation := &client.Operation{Type: client.OperationHostUpdate}
	var isGateway bool
	command := a.newHostWriteCommand("update NAME", "Change the tunnel address or rack of a host, or make it a gateway", operation,
		func(i *invocation, operation *client.Operation) error {
			operation.Gateway = getIfSet(i.flags, "gateway", &isGateway)
			return nil
		})
	command.Flags().BoolVar(&isGateway, "gateway", false, "forward between the tunnel and the outside; --gateway=false ends that")
	command.Flags().BoolVar(&operation.FormerMachineStopped, "former-machine-stopped", false,
		"declare that the switch at the former tunnel address has stopped; required to change the address")
	command.MarkFlagsOneRequired("tunnel-address", "rack", "gateway")
	return command
}

func (a *application) newHostDecommissionCommand() *cobra.Command {
	operation := &client.Operation{Type: client.OperationHostDecommission}
	command := a.newOperationCommand("decommission NAME",
		"Declare that an unregistered machine, or a fenced host without ports, has stopped, and delete it", operation, setName)
	command.Flags().StringVar(&operation.TunnelAddress, "tunnel-address", "", "`IP[:PORT]` of the machine, if several have the name")
	return command
}

func (a *application) newHostWriteCommand(use, short string, operation *client.Operation, steps ...operationStep) *cobra.Command {
	command := a.newOperationCommand(use, short, operation, append(steps, setName)...)
	command.Flags().StringVar(&operation.TunnelAddress, "tunnel-address", "", "Geneve endpoint as `IP[:PORT]`")
	command.Flags().StringVar(&operation.Rack, "rack", "", "rack `name`")
	return command
}

func (a *application) newHostListCommand() *cobra.Command {
	var rack string
	var onlyPending, onlyDisconnected, onlyGateways, onlyDraining bool
	const summary = "List hosts and the state of their switches"
	command := hostTable.newListCommand(a, "list", summary, func(i *invocation) ([]client.HostStatus, error) {
		hosts, err := i.client.ListHosts(i.ctx)
		if err == nil && rack != "" && !slices.ContainsFunc(hosts, func(host client.HostStatus) bool { return host.Rack == rack }) {
			i.printWarning(fmt.Sprintf("no host has the rack %q", rack))
		}
		return slices.DeleteFunc(hosts, func(host client.HostStatus) bool {
			return (rack != "" && host.Rack != rack) || (onlyPending && host.PendingVersion == 0) || (onlyDisconnected && host.Connected) ||
				(onlyGateways && !host.Gateway) || (onlyDraining && !host.Draining)
		}), err
	})
	command.Flags().StringVar(&rack, "rack", "", "list only the rack with this `name`")
	command.Flags().BoolVar(&onlyPending, "pending", false, "list only hosts on which a version is pending")
	command.Flags().BoolVar(&onlyDisconnected, "disconnected", false, "list only disconnected hosts")
	command.Flags().BoolVar(&onlyGateways, "gateways", false, "list only gateways")
	command.Flags().BoolVar(&onlyDraining, "draining", false, "list only draining hosts")
	return command
}

func printHostTable(i *invocation, installed client.HostTable) {
	i.printLine("version %d, digest %s, entries: %d", installed.Version, installed.Digest, len(installed.Entries))
	entryTable.printRows(i, installed.Entries...)
}

func printHostDifference(i *invocation, difference client.HostDifference) {
	i.printLine("installed version %d, target version %d", difference.InstalledVersion, difference.TargetVersion)
	printEntries := func(label string, entries []client.TableEntry) {
		if i.printLine("%s entries: %d", label, len(entries)); len(entries) > 0 {
			entryTable.printRows(i, entries...)
		}
	}
	printEntries("missing", difference.Missing)
	printEntries("unexpected", difference.Unexpected)
}

func printConnections(i *invocation, connections client.HostConnections) {
	i.printLine("listing %d of %d connections", len(connections.Connections), connections.ConnectionCount)
	connectionTable.printRows(i, connections.Connections...)
}

func printCounters(i *invocation, counters client.HostCounters) {
	values := map[string]uint64{"cached_flows": uint64(counters.CachedFlowCount), "connections": uint64(counters.ConnectionCount)}
	maps.Copy(values, counters.Counters)
	for reason, count := range counters.Drops {
		values["drops."+reason] = count
	}
	counterTable := table[string]{"COUNTER VALUE", func(name string) []any { return []any{name, values[name]} }}
	counterTable.printRows(i, slices.Sorted(maps.Keys(values))...)
}
