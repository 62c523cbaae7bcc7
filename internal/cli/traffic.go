package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

const usageHeader = "INTERNAL_SENT_BYTES OUTSIDE_SENT_BYTES OUTSIDE_RECEIVED_BYTES"

func listUsageCells(bytes client.UsageBytes, leadingCells ...any) []any {
	return append(leadingCells, bytes.InternalSentBytes, bytes.OutsideSentBytes, bytes.OutsideReceivedBytes)
}

var trafficTable = table[client.Usage]{"NAME ID " + usageHeader, func(usage client.Usage) []any {
	return listUsageCells(usage.UsageBytes, cmp.Or(usage.Name, "(deleted)"), usage.ID)
}}

var usageSampleTable = table[client.UsageSample]{"START_TIME " + usageHeader, func(sample client.UsageSample) []any {
	return listUsageCells(sample.UsageBytes, sample.StartTime)
}}

func (a *application) newUsageCommand() *cobra.Command {
	var interval string
	samples := usageSampleTable.newListCommand(a, "samples", "List a tenant's recent bytes by interval", func(i *invocation) ([]client.UsageSample, error) {
		tenant, err := i.resolveTenant()
		if err != nil {
			return nil, err
		}
		return i.client.ListUsageSamples(i.ctx, tenant, interval)
	})
	samples.Flags().StringVar(&interval, "interval", "hour", "minute, hour or day")
	return newParentCommand("usage", "Show the bytes of tenants and ports, for billing",
		trafficTable.newGetCommand(a, "get [PORT]", "Show the bytes of a tenant, or of one of its ports", func(i *invocation) (client.Usage, error) {
			if len(i.arguments) == 0 {
				return readByTenant((*client.Client).GetUsage)(i)
			}
			return readByTenantAndName((*client.Client).GetPortUsage)(i)
		}),
		trafficTable.newListCommand(a, "ports", "List the bytes of a tenant's ports, including deleted ones", readByTenant((*client.Client).ListPortUsage)),
		trafficTable.newListCommand(a, "tenants", "List the bytes of all tenants, including deleted ones", readCluster((*client.Client).ListUsage)),
		samples,
	)
}

var portStatusTable = table[client.PortStatus]{"HOST DEVICE GUEST SENT_BYTES RECEIVED_BYTES DROPS", func(status client.PortStatus) []any {
	var drops []string
	for _, reason := range slices.Sorted(maps.Keys(status.Drops)) {
		drops = append(drops, fmt.Sprintf("%s=%d", reason, status.Drops[reason]))
	}
	return []any{status.Host, formatPresence(status.HasDevice), formatPresence(status.HasGuest), status.SentBytes, status.ReceivedBytes, drops}
}}

func formatPresence(isPresent *bool) string {
	switch {
	case isPresent == nil:
		return "unknown"
	case *isPresent:
		return "yes"
	default:
		return "no"
	}
}

func (a *application) newPortStatusCommand() *cobra.Command {
	return newReadCommand(a, "status NAME", "Show a port's guest and drops, and name what stops its traffic",
		readByTenantAndName((*client.Client).GetPortStatus), func(i *invocation, status client.PortStatus) {
			portStatusTable.printRows(i, status)
			for _, problem := range status.Problems {
				i.printLine("problem: %s: %s", problem.Reason, problem.Detail)
			}
			if len(status.Problems) == 0 {
				i.printLine("no problem is known")
			}
			if status.UnloggedPacketCount > 0 {
				i.printLine("the flow log lacks %d packets", status.UnloggedPacketCount)
			}
		})
}

var ruleHitTable = table[client.RuleHits]{"RULE PACKETS BYTES LAST_HIT", func(hits client.RuleHits) []any {
	return []any{cmp.Or(hits.Rule, "(default deny)"), hits.PacketCount, hits.ByteCount, hits.LastHitTime}
}}

func (a *application) newRuleHitsCommand() *cobra.Command {
	return newReadCommand(a, "hits NETWORK", "Count the packets that each rule of a network has decided",
		readByTenantAndName((*client.Client).GetRuleHits), func(i *invocation, hits client.NetworkRuleHits) {
			ruleHitTable.printRows(i, append(hits.Items, hits.DefaultDenials)...)
			if !hits.Complete {
				i.printWarning(strings.TrimSpace("the counts lack switches that did not answer " + strings.Join(hits.UnansweredHosts, ", ")))
			}
		})
}
