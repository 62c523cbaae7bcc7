package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

// maxPrintedOperationCount bounds the operations of one version in text output.
const maxPrintedOperationCount = 5

var historyTable = table[client.HistoryEntry]{"VERSION TIME ACTOR OPERATIONS", func(entry client.HistoryEntry) []any {
	return []any{entry.Version, entry.Time, entry.Actor, formatOperations(entry)}
}}

func formatOperations(entry client.HistoryEntry) string {
	var descriptions []string
	for _, operation := range entry.Operations[:min(len(entry.Operations), maxPrintedOperationCount)] {
		descriptions = append(descriptions, strings.TrimSpace(operation.Type+" "+qualifyName(operation.Tenant, operation.Name)))
	}
	if omittedCount := entry.OperationCount - len(descriptions); omittedCount > 0 {
		descriptions = append(descriptions, fmt.Sprintf("%d more", omittedCount))
	}
	return strings.Join(descriptions, ", ")
}

// qualifyName returns "tenant/name". Either may be empty, and the name of a peering is already qualified.
func qualifyName(tenant, name string) string {
	if strings.Contains(name, "/") {
		return name
	}
	return strings.Trim(tenant+"/"+name, "/")
}

func addAllTenantsFlag(command *cobra.Command) {
	command.Flags().Bool("all-tenants", false, "ignore $FABRIC_TENANT")
}

func (i *invocation) getTenantFilter() string {
	if isUnfiltered, _ := i.flags.GetBool("all-tenants"); isUnfiltered && !i.flags.Changed("tenant") {
		return ""
	}
	return i.tenantFlag
}

func (a *application) newHistoryCommand() *cobra.Command {
	var options client.HistoryOptions
	var showsChanges bool
	const short = "Show who changed what, by default in the newest versions; or the old and new values of one version"
	command := a.newCommand("history [VERSION]", short, func(i *invocation) error {
		if len(i.arguments) > 0 {
			return i.showVersion(i.arguments[0])
		}
		entries, err := i.listHistory(options)
		if err != nil {
			return err
		}
		if showsChanges {
			return i.showVersions(entries)
		}
		return i.printResult(client.List[client.HistoryEntry]{Items: entries}, func() { historyTable.printRows(i, entries...) })
	})
	flags := command.Flags()
	flags.Uint64Var(&options.After, "after", 0, "show the oldest versions above this `version`")
	flags.Uint64Var(&options.Before, "before", 0, "show the newest versions below this `version`")
	flags.IntVar(&options.Limit, "limit", 20, "maximum `number` of versions")
	flags.BoolVar(&showsChanges, "changes", false, "also show the old and new values of each version")
	command.MarkFlagsMutuallyExclusive("after", "before")
	addAllTenantsFlag(command)
	return command
}

// listHistory returns the entries in ascending order.
func (i *invocation) listHistory(options client.HistoryOptions) ([]client.HistoryEntry, error) {
	options.Tenant = i.getTenantFilter()
	if i.flags.Changed("after") {
		return i.client.ListHistory(i.ctx, options)
	}
	if !i.flags.Changed("before") {
		options.Before = math.MaxInt64
	} else if options.Before == 0 {
		return nil, errors.New("invalid --before 0: expected a positive version")
	}
	entries, err := i.client.ListHistory(i.ctx, options)
	slices.Reverse(entries)
	return entries, err
}

func (a *application) newWatchCommand() *cobra.Command {
	var after uint64
	command := a.newCommand("watch", "Print one line for each version as it is committed, until interrupted", func(i *invocation) error {
		if !i.flags.Changed("after") {
			var err error
			after, err = i.client.GetVersion(i.ctx)
			if err != nil {
				return err
			}
		}
		for entry, err := range i.client.Watch(i.ctx, client.HistoryOptions{After: after, Tenant: i.getTenantFilter()}) {
			if err == nil {
				err = i.printWatchEntry(entry)
			}
			if err != nil && i.ctx.Err() == nil {
				return err
			}
		}
		return nil
	})
	command.Flags().Uint64Var(&after, "after", 0, "start above this `version` (default: the current version)")
	addAllTenantsFlag(command)
	return command
}

func (i *invocation) printWatchEntry(entry client.HistoryEntry) error {
	if !i.isJSON() {
		i.printEntryLine(entry)
	} else if err := json.NewEncoder(i.output).Encode(entry); err != nil {
		return err
	}
	return i.output.Flush()
}

func (i *invocation) printEntryLine(entry client.HistoryEntry) {
	i.printLine("%d  %s  %s  %s", entry.Version, formatCell(entry.Time), entry.Actor, formatOperations(entry))
}
