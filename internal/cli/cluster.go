package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

// maxPrintedHostCount bounds a list of hosts in the text output of status.
const maxPrintedHostCount = 10

var replicaTable = newTable([]column[client.ReplicaStatus]{
	{"NAME", func(replica client.ReplicaStatus) any { return replica.Name }},
	{"API_ADDRESS", func(replica client.ReplicaStatus) any { return replica.APIAddress }},
	{"ROLE", func(replica client.ReplicaStatus) any { return replica.Role }},
	{"VOTER", func(replica client.ReplicaStatus) any { return replica.Voter }},
	{"TERM", func(replica client.ReplicaStatus) any { return omitZero(replica.Term) }},
	{"VERSION", func(replica client.ReplicaStatus) any { return omitZero(replica.Version) }},
	{"SWITCHES", func(replica client.ReplicaStatus) any { return replica.SwitchCount }},
	{"SOFTWARE", func(replica client.ReplicaStatus) any { return replica.SoftwareVersion }},
	{"DETAIL", func(replica client.ReplicaStatus) any { return replica.Detail }},
})

func (a *application) newStatusCommand() *cobra.Command {
	return a.newCommand("status", "Show the health of the cluster; fails without a quorum", func(i *invocation) error {
		status, err := i.client.GetStatus(i.ctx)
		if err != nil {
			return err
		}
		if !status.Quorum {
			err = fmt.Errorf("replica %q has no quorum, so its view may be stale", status.Replica)
		}
		return errors.Join(i.printResult(status, func() { printStatus(i, status) }), err)
	})
}

func printStatus(i *invocation, status client.Status) {
	i.printLine("Version:   %d (feature level %d)", status.Version, status.FeatureLevel)
	i.printLine("Leader:    %s", cmp.Or(status.Leader, "none"))
	i.printLine("Hosts:     %d (%d connected, %d pending)", status.HostCount, status.ConnectedHostCount, status.PendingHostCount)
	i.printLine("Tenants:   %d (%d networks, %d ports, %d rules, %d peerings)",
		status.TenantCount, status.NetworkCount, status.PortCount, status.RuleCount, status.PeeringCount)
	if status.RestoreHeld {
		i.printLine("Restore:   switches are not reconciled until `fabricctl backup release`")
	}
	if hosts := status.HostsWithoutPrivilegedTunnelPort; len(hosts) > 0 {
		names := strings.Join(hosts[:min(len(hosts), maxPrintedHostCount)], " ")
		if len(hosts) > maxPrintedHostCount {
			names += " ..."
		}
		i.printLine("Tunnels:   %d hosts without a privileged source port: %s", len(hosts), names)
	}
	for _, tunnel := range status.BlockedTunnels[:min(len(status.BlockedTunnels), maxPrintedHostCount)] {
		i.printLine("Blocked:   the tunnel from %s to %s: both are connected, and no probe is answered", tunnel.Host, tunnel.Peer)
	}
	if status.BlockedTunnelCount > maxPrintedHostCount {
		i.printLine("Blocked:   %d more tunnels", status.BlockedTunnelCount-maxPrintedHostCount)
	}
	i.printLine("")
	replicaTable.printRows(i, status.Replicas...)
}

func (a *application) newReplicaCommand() *cobra.Command {
	return newParentCommand("replica", "List and remove controller replicas",
		replicaTable.newListCommand(a, "list", "List replicas", func(i *invocation) ([]client.ReplicaStatus, error) {
			status, err := i.client.GetStatus(i.ctx)
			if err == nil && !status.Quorum {
				i.printWarning(client.ErrLocalAnswer.Error())
			}
			return status.Replicas, err
		}),
		a.newCommand("remove NAME", "Remove a replica from the cluster", func(i *invocation) error {
			name := i.arguments[0]
			if err := i.client.RemoveReplica(i.ctx, name); err != nil {
				return err
			}
			i.recordCommit(fmt.Sprintf("the removal of replica %q", name))
			return i.printResult(map[string]string{"removed": name}, func() { i.printLine("replica %s removed", name) })
		}),
	)
}

func (a *application) newFeatureLevelCommand() *cobra.Command {
	return newParentCommand("feature-level", "Enable the features of a release after every node is upgraded",
		a.newOperationCommand("set LEVEL", "Raise the feature level; it cannot be lowered",
			&client.Operation{Type: client.OperationFeatureLevelSet},
			func(i *invocation, operation *client.Operation) error {
				level, err := parseNumber("LEVEL", i.arguments[0])
				operation.FeatureLevel = int(level)
				return err
			}))
}

func parseNumber(argumentName, text string) (uint64, error) {
	number, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, fmt.Errorf("invalid %s %q: expected a non-negative integer", argumentName, text)
	}
	return number, nil
}
