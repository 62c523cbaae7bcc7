package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/cli/policyfile"
)

// A namedRule is a rule with the name of its remote network. Its JSON encoding is that of the rule.
type namedRule struct {
	client.Rule
	remoteNetworkName string
}

var ruleKind = resourceKind[namedRule]{
	name: "rule", summary: "Manage a tenant's access rules",
	list: listRules, listOrder: "in evaluation order", get: getRule,
	deletionType: client.OperationRuleDelete, deletionSummary: "Delete a rule",
	getNetwork: func(rule namedRule) string { return rule.Network },
	table: newTable([]column[namedRule]{
		{"NAME", func(rule namedRule) any { return rule.Name }},
		{"VERSION", func(rule namedRule) any { return rule.Version }},
		{"NETWORK", func(rule namedRule) any { return rule.Network }},
		{"DIRECTION", func(rule namedRule) any { return rule.Direction }},
		{"PRIORITY", func(rule namedRule) any { return rule.Priority }},
		{"ACTION", formatRuleAction},
		{"TARGET_GROUP", func(rule namedRule) any { return rule.TargetGroup }},
		{"REMOTE", func(rule namedRule) any { return listRemoteMatches(rule) }},
		{"PROTOCOL", func(rule namedRule) any { return rule.Protocol }},
		{"PORTS", func(rule namedRule) any { return formatPortRange(rule.Rule) }},
	}),
}

func formatRuleAction(rule namedRule) any {
	if rule.Log {
		return rule.Action + ",log"
	}
	return rule.Action
}

func listRemoteMatches(rule namedRule) (matches []string) {
	if rule.RemoteCIDR != "" {
		matches = append(matches, rule.RemoteCIDR)
	}
	if rule.RemoteGroup != "" {
		matches = append(matches, "group:"+rule.RemoteGroup)
	}
	if rule.RemoteNetwork != 0 {
		matches = append(matches, "network:"+rule.remoteNetworkName)
	}
	return matches
}

// parseOptionalByte returns nil for "".
func parseOptionalByte(flag, text string) (*int, error) {
	if text == "" {
		return nil, nil
	}
	value, err := strconv.ParseUint(text, 10, 8)
	if err != nil {
		return nil, fmt.Errorf("invalid %s %q: expected a number from 0 to 255", flag, text)
	}
	return new(int(value)), nil
}

// formatPortRange returns the ports of rule, or its ICMP type and code.
func formatPortRange(rule client.Rule) string {
	if rule.ICMPCode != nil {
		return fmt.Sprintf("type:%d,code:%d", *rule.ICMPType, *rule.ICMPCode)
	}
	if rule.ICMPType != nil {
		return fmt.Sprintf("type:%d", *rule.ICMPType)
	}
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

func listRules(apiClient *client.Client, ctx context.Context, tenant string) ([]namedRule, error) {
	rules, err := apiClient.ListRules(ctx, tenant)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(rules, func(a, b client.Rule) int {
		return cmp.Or(cmp.Compare(a.Network, b.Network), cmp.Compare(a.Direction, b.Direction), b.Priority-a.Priority)
	})
	return addRemoteNetworkNames(ctx, apiClient, tenant, rules...)
}

func getRule(apiClient *client.Client, ctx context.Context, tenant, name string) (namedRule, error) {
	rule, err := apiClient.GetRule(ctx, tenant, name)
	if err != nil {
		return namedRule{}, err
	}
	named, err := addRemoteNetworkNames(ctx, apiClient, tenant, rule)
	if err != nil {
		return namedRule{}, err
	}
	return named[0], nil
}

func addRemoteNetworkNames(ctx context.Context, c *client.Client, tenant string, rules ...client.Rule) (named []namedRule, err error) {
	names := &policyfile.NetworkNames{}
	if slices.ContainsFunc(rules, func(rule client.Rule) bool { return rule.RemoteNetwork != 0 }) {
		names, err = readNetworkNames(ctx, c, tenant)
		if err != nil {
			return nil, err
		}
	}
	for _, rule := range rules {
		named = append(named, namedRule{rule, names.FormatRemoteNetwork(rule)})
	}
	return named, nil
}

func readNetworkNames(ctx context.Context, apiClient *client.Client, tenant string) (*policyfile.NetworkNames, error) {
	networks, err := apiClient.ListNetworks(ctx, tenant)
	if err != nil {
		return nil, err
	}
	peerings, err := apiClient.ListPeerings(ctx, tenant)
	return policyfile.NewNetworkNames(tenant, networks, peerings), err
}

// ruleFlags holds the flags of rule put.
type ruleFlags struct {
	rule                      policyfile.Rule
	ports, icmpType, icmpCode string
}

func (f *ruleFlags) completeOperation(i *invocation, operation *client.Operation) (err error) {
	f.rule.Protocol = strings.ToLower(f.rule.Protocol)
	var typeError, codeError error
	f.rule.ICMPType, typeError = parseOptionalByte("--icmp-type", f.icmpType)
	f.rule.ICMPCode, codeError = parseOptionalByte("--icmp-code", f.icmpCode)
	if err = cmp.Or(typeError, codeError); err == nil && f.ports != "" {
		f.rule.PortMin, f.rule.PortMax, err = parsePortRange(f.ports)
	}
	if err != nil || f.rule.RemoteNetwork == "" {
		return err
	}
	names, err := readNetworkNames(i.ctx, i.client, operation.Tenant)
	if client.HasStatus(err, http.StatusNotFound) { // The commit reports that, unless its idempotency key has a result.
		names = policyfile.NewNetworkNames(operation.Tenant, nil, nil)
	} else if err != nil {
		return err
	}
	if err := names.SetRemoteNetwork(operation, f.rule.RemoteNetwork); err != nil {
		return fmt.Errorf("invalid --remote-network: %w", err)
	}
	return nil
}

// commitOperation leaves the remote network's name to the controller if there is an idempotency key, so that a repetition
// has the same request whatever the name resolves to by then.
func (f *ruleFlags) commitOperation(
	i *invocation, operation client.Operation, options client.CommitOptions,
) (client.TransactionResult, error) {
	if options.IdempotencyKey != "" && operation.Rule.RemoteNetwork != 0 && !policyfile.IsNetworkID(f.rule.RemoteNetwork) {
		operation.Rule, operation.RemoteNetworkName = new(*operation.Rule), f.rule.RemoteNetwork
		operation.Rule.RemoteNetwork = 0
	}
	return i.commitOperation(operation, options)
}

// groupReadTimeout bounds the time by which the warning about empty groups delays a commit.
const groupReadTimeout = 5 * time.Second

func (f *ruleFlags) reportEmptyGroups(i *invocation, operation *client.Operation) error {
	references := f.rule.ListGroups(operation.Tenant)
	if len(references) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(i.ctx, groupReadTimeout)
	defer cancel()
	groups, err := i.client.ListGroups(ctx, operation.Tenant)
	if err != nil { // The commit does not depend on this read, and reports its own errors.
		return i.ctx.Err()
	}
	for _, reference := range references {
		hasMembers := slices.ContainsFunc(groups, func(group client.Group) bool {
			return group.Network == reference.Network && group.Name == reference.Name && group.PortCount > 0
		})
		if !hasMembers {
			i.printWarning(reference.DescribeEmptyGroup(f.rule.Name))
		}
	}
	return nil
}

func (a *application) newRulePutCommand() *cobra.Command {
	var input ruleFlags
	rule := &input.rule
	command := a.newCommitCommand("put NAME", "Create or replace a rule; an omitted match flag matches everything",
		&client.Operation{Type: client.OperationRulePut, Rule: &rule.Rule},
		input.commitOperation, []operationStep{setTenant, bindArguments(&rule.Name), input.completeOperation, input.reportEmptyGroups})
	command.Example = "  fabricctl rule put allow-https -t acme --network web --direction ingress --priority 100 \\\n" +
		"      --action allow --target-group frontend --protocol tcp --ports 443 --wait"
	flags := command.Flags()
	flags.StringVar(&rule.Network, "network", "", "`name` of the network")
	flags.StringVar(&rule.Direction, "direction", "", "ingress or egress")
	flags.IntVar(&rule.Priority, "priority", 0, "1 to 32767; the highest priority wins")
	flags.StringVar(&rule.Action, "action", "", "allow or deny")
	flags.StringVar(&rule.TargetGroup, "target-group", "", "apply only to the ports of this `group`")
	flags.StringVar(&rule.RemoteCIDR, "remote-cidr", "", "match remote addresses in this `prefix`")
	flags.StringVar(&rule.RemoteGroup, "remote-group", "", "match remote ports in this `group` of --remote-network, or else of --network")
	flags.StringVar(&rule.RemoteNetwork, "remote-network", "", "match remote ports in this `network`: NETWORK, TENANT/NETWORK or an id")
	flags.StringVar(&rule.Protocol, "protocol", "", client.ProtocolSyntax)
	flags.StringVar(&input.icmpType, "icmp-type", "", "ICMP `type`, 0 to 255")
	flags.StringVar(&input.icmpCode, "icmp-code", "", "ICMP `code`, 0 to 255; requires --icmp-type")
	flags.StringVar(&input.ports, "ports", "", "destination port `range` for tcp, udp or sctp: PORT or MIN-MAX")
	flags.BoolVar(&rule.Log, "log", false, "write the flows that the rule decides to the switches' flow logs")
	markFlagsRequired(command, "network", "direction", "priority", "action")
	return command
}
