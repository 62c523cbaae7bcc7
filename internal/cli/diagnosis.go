package cli

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

var pendingChangeTable = table[client.PendingChange]{"VERSION AGE HOST_COUNT FIRST_HOSTS", func(change client.PendingChange) []any {
	version := strconv.FormatUint(change.Version, 10)
	if change.Uncertain {
		version += " (uncertain)"
	}
	return []any{version, convertMilliseconds(change.AgeMilliseconds), change.PendingHostCount, change.PendingHosts}
}}

func (a *application) newPendingCommand() *cobra.Command {
	return pendingChangeTable.newListCommand(a, "pending", "List the oldest versions that are not enforced",
		readCluster((*client.Client).ListPendingChanges))
}

func (a *application) newEnforcementCommand() *cobra.Command {
	const summary = "List the switches on which a version, or else any change of the tenant, is pending"
	var options client.EnforcementOptions
	command := a.newCommand("enforcement [VERSION]", summary, func(i *invocation) error {
		options.Wait = i.getWaitDuration()
		if len(i.arguments) == 0 {
			return i.showTenantEnforcement(options)
		}
		if i.flags.Changed("tenant") {
			return fmt.Errorf("VERSION %q excludes --tenant: ask for one version or for all changes of a tenant", i.arguments[0])
		}
		version, err := parseNumber("VERSION", i.arguments[0])
		if err != nil {
			return err
		}
		enforcement, err := i.client.GetEnforcement(i.ctx, version, options)
		if err != nil {
			return err
		}
		return i.reportEnforcement(fmt.Sprint("version ", version), enforcement, enforcement)
	})
	command.Example = "  fabricctl enforcement 42 --wait\n  fabricctl enforcement --tenant acme"
	addWaitFlag(command)
	command.Flags().StringVar(&options.Host, "host", "", "consider only the host with this `name`")
	return command
}

func (i *invocation) showTenantEnforcement(options client.EnforcementOptions) error {
	tenant, err := i.resolveTenant()
	if err != nil {
		return fmt.Errorf("no VERSION is given: %w", err)
	}
	enforcement, err := i.client.GetTenantEnforcement(i.ctx, tenant, options)
	if err != nil {
		return err
	}
	return i.reportEnforcement("policy of tenant "+tenant, enforcement, enforcement)
}

type traceRow struct {
	tableName string
	*client.TraceResult
}

var traceTable = table[traceRow]{"TABLE HOST VERSION VERDICT DESTINATION EGRESS INGRESS REASON", func(row traceRow) []any {
	return []any{
		row.tableName, row.Host, omitZero(row.Version), row.Verdict, formatTraceDestination(row.TraceResult),
		formatTraceRule(row.Egress), formatTraceRule(row.Ingress), row.Reason,
	}
}}

func formatTraceDestination(result *client.TraceResult) string {
	if result.Route == "" {
		return result.DestinationPort
	}
	return strings.TrimSpace(fmt.Sprintf("%s (route %s)", result.DestinationPort, result.Route))
}

func formatTraceRule(rule *client.TraceRule) string {
	switch {
	case rule == nil:
		return ""
	case rule.Hidden:
		return rule.Action + " (peer's policy)"
	case rule.Rule == "":
		return rule.Action + " (default)"
	default:
		return fmt.Sprintf("%s (rule %s, priority %d)", rule.Action, rule.Rule, rule.Priority)
	}
}

func printTrace(i *invocation, trace client.Trace) {
	var rows []traceRow
	for _, row := range []traceRow{{"desired", &trace.Desired}, {"source", trace.Source}, {"destination", trace.Destination}} {
		if row.TraceResult != nil {
			rows = append(rows, row)
		}
	}
	for index := range trace.Gateways {
		rows = append(rows, traceRow{"gateway", &trace.Gateways[index]})
	}
	traceTable.printRows(i, rows...)
	if trace.PublicAddress != "" {
		i.printLine("public address: %s", trace.PublicAddress)
	}
}

func (a *application) newTraceCommand() *cobra.Command {
	packet := client.TraceRequest{ICMPType: new(uint8)}
	var publicAddress string
	command := newReadCommand(a, "trace PORT DESTINATION_IP", "Explain the verdict for a packet, by the desired state and on both switches",
		func(i *invocation) (client.Trace, error) {
			packet.Port, packet.DestinationIP, packet.Protocol = i.arguments[0], i.arguments[1], strings.ToLower(packet.Protocol)
			if packet.Inbound {
				packet.SourceIP, packet.DestinationIP = packet.DestinationIP, publicAddress
			} else if publicAddress != "" {
				return client.Trace{}, errors.New("--public-address needs --inbound")
			}
			if client.HasPorts(client.ParseProtocol(packet.Protocol)) && !i.flags.Changed("destination-port") {
				return client.Trace{}, errors.New("set --destination-port, or --protocol icmp")
			}
			if !i.flags.Changed("icmp-type") {
				packet.ICMPType = nil // A replica of 0.3.0 refuses the field.
			}
			tenant, err := i.resolveTenant()
			if err != nil {
				return client.Trace{}, err
			}
			return i.client.Trace(i.ctx, tenant, packet)
		}, printTrace)
	command.Example = "  fabricctl trace web-1 10.0.1.5 -t acme --destination-port 5432"
	flags := command.Flags()
	flags.StringVar(&packet.Protocol, "protocol", client.ProtocolTCP, client.ProtocolSyntax)
	flags.Uint8Var(packet.ICMPType, "icmp-type", 8, "ICMP `type`")
	flags.Uint8Var(&packet.ICMPCode, "icmp-code", 0, "ICMP `code`")
	flags.Uint16Var(&packet.DestinationPort, "destination-port", 0, "TCP, UDP or SCTP destination `port`")
	flags.Uint16Var(&packet.SourcePort, "source-port", 0, "TCP, UDP or SCTP source `port`")
	flags.StringVar(&packet.SourceIP, "source-ip", "", "source `address` (default: the primary address of PORT)")
	flags.BoolVar(&packet.Inbound, "inbound", false, "trace from the given IP, in the outside, to the public address of PORT")
	flags.StringVar(&publicAddress, "public-address", "", "with --inbound: the public `address` of a virtual IP of PORT")
	command.MarkFlagsMutuallyExclusive("inbound", "source-ip")
	return command
}
