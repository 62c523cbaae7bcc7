package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

var ruleTable = table[client.Rule]{"NAME VERSION NETWORK DIRECTION PRIORITY ACTION TARGET_GROUP REMOTE PROTOCOL PORTS", func(rule client.Rule) []any {
	return []any{
		rule.Name, rule.Version, rule.Network, rule.Direction, rule.Priority, rule.Action,
		rule.TargetGroup, listRemoteMatches(rule), rule.Protocol, formatPortRange(rule),
	}
}}

func listRemoteMatches(rule client.Rule) (matches []string) {
	if rule.RemoteCIDR != "" {
		matches = append(matches, rule.RemoteCIDR)
	}
	if rule.RemoteGroup != "" {
		matches = append(matches, "group:"+rule.RemoteGroup)
	}
	if rule.RemoteNetwork != 0 {
		matches = append(matches, fmt.Sprintf("network:%d", rule.RemoteNetwork))
	}
	return matches
}

func formatPortRange(rule client.Rule) string {
	if rule.PortMin == nil && rule.PortMax == nil {
		return ""
	}
	portMin, portMax := *cmp.Or(rule.PortMin, new(0)), *cmp.Or(rule.PortMax, new(65535))
	if portMin == portMax {
		return strconv.Itoa(portMin)
	}
	return fmt.Sprintf("%d-%d", portMin, portMax)
}

func parsePortRange(text string) (portMin, portMax *int, err error) {
	minText, maxText, isRange := strings.Cut(text, "-")
	if !isRange {
		maxText = minText
	}
	minimum, minError := strconv.Atoi(minText)
	maximum, maxError := strconv.Atoi(maxText)
	if minError != nil || maxError != nil {
		return nil, nil, fmt.Errorf("invalid --ports %q: expected PORT or MIN-MAX", text)
	}
	return &minimum, &maximum, nil
}

func (a *application) newRuleCommand() *cobra.Command {
	return newParentCommand("rule", "Manage a tenant's access rules",
		ruleTable.newNetworkListCommand(a, "List rules in evaluation order", listRulesByPriority, func(rule client.Rule) string { return rule.Network }),
		ruleTable.newGetCommand(a, "get NAME", "Show a rule", readByTenantAndName((*client.Client).GetRule)),
		a.newRulePutCommand(),
		a.newNamedOperationCommand("delete NAME", "Delete a rule", client.OperationRuleDelete),
	)
}

func listRulesByPriority(i *invocation) ([]client.Rule, error) {
	rules, err := readByTenant((*client.Client).ListRules)(i)
	slices.SortFunc(rules, func(a, b client.Rule) int {
		return cmp.Or(cmp.Compare(a.Network, b.Network), cmp.Compare(a.Direction, b.Direction), b.Priority-a.Priority, cmp.Compare(a.Name, b.Name))
	})
	return rules, err
}

func (a *application) newRulePutCommand() *cobra.Command {
	rule := &client.Rule{}
	var ports string
	command := a.newOperationCommand("put NAME", "Create or replace a rule; an omitted match flag matches everything",
		&client.Operation{Type: client.OperationRulePut, Rule: rule}, rejectEmptyMatchFlags, setTenant, bindArguments(&rule.Name),
		func(i *invocation, _ *client.Operation) (err error) {
			rule.Protocol = strings.ToLower(rule.Protocol)
			if i.flags.Changed("ports") {
				rule.PortMin, rule.PortMax, err = parsePortRange(ports)
			}
			return err
		})
	command.Example = "  fabricctl rule put allow-https -t acme --network web --direction ingress --priority 100 \\\n" +
		"      --action allow --target-group frontend --protocol tcp --ports 443 --wait"
	flags := command.Flags()
	flags.StringVar(&rule.Network, "network", "", "`name` of the network")
	flags.StringVar(&rule.Direction, "direction", "", "ingress or egress")
	flags.IntVar(&rule.Priority, "priority", 0, "1 to 32767; the highest priority wins")
	flags.StringVar(&rule.Action, "action", "", "allow or deny")
	flags.StringVar(&rule.TargetGroup, "target-group", "", "apply only to the ports of this `group`")
	flags.StringVar(&rule.RemoteCIDR, "remote-cidr", "", "match remote addresses in this `prefix`")
	flags.StringVar(&rule.RemoteGroup, "remote-group", "", "match remote ports in this `group` of the same network")
	flags.Uint64Var(&rule.RemoteNetwork, "remote-network", 0, "match remote ports in the network with this `id`")
	flags.StringVar(&rule.Protocol, "protocol", "", "tcp, udp or icmp")
	flags.StringVar(&ports, "ports", "", "destination port `range` for tcp or udp: PORT or MIN-MAX")
	markFlagsRequired(command, "network", "direction", "priority", "action")
	return command
}

// rejectEmptyMatchFlags keeps an unset shell variable from widening a rule.
func rejectEmptyMatchFlags(i *invocation, _ *client.Operation) error {
	for _, name := range []string{"target-group", "remote-cidr", "remote-group", "remote-network", "protocol"} {
		if flag := i.flags.Lookup(name); flag.Changed && flag.Value.String() == flag.DefValue {
			return fmt.Errorf("invalid --%s %q: omit the flag to match everything", name, flag.Value)
		}
	}
	return nil
}
