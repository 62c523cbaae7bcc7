package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"norvale.example/fabric/client"
)

func (i *invocation) showVersion(text string) error {
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil || number == 0 {
		return fmt.Errorf("invalid version %q: expected a positive integer", text)
	}
	if slices.ContainsFunc([]string{"after", "before", "limit"}, i.flags.Changed) {
		return errors.New("a VERSION excludes --after, --before and --limit")
	}
	version, err := i.client.GetVersionChanges(i.ctx, number, i.getTenantFilter())
	if err != nil {
		return err
	}
	return i.printResult(version, func() { i.printVersion(version) })
}

// showVersions leaves Changes nil for a version whose values have expired.
func (i *invocation) showVersions(entries []client.HistoryEntry) error {
	versions := make([]client.Version, len(entries))
	for index, entry := range entries {
		version, err := i.client.GetVersionChanges(i.ctx, entry.Version, i.getTenantFilter())
		if problem, _ := errors.AsType[*client.Problem](err); err != nil && (problem == nil || problem.Status != http.StatusGone) {
			return err
		}
		versions[index] = client.Version{HistoryEntry: entry, Changes: version.Changes}
	}
	return i.printResult(client.List[client.Version]{Items: versions}, func() {
		for _, version := range versions {
			i.printVersion(version)
		}
	})
}

func (i *invocation) printVersion(version client.Version) {
	i.printEntryLine(version.HistoryEntry)
	if version.Changes == nil {
		i.printLine("  (the values are not retained)")
	}
	for _, change := range version.Changes {
		before, after := decodeFields(change.Before), decodeFields(change.After)
		symbol := "~"
		if before == nil {
			symbol = "+"
		} else if after == nil {
			symbol = "-"
		}
		i.printLine("  %s %s %s", symbol, change.Kind, qualifyName(change.Tenant, change.Name))
		names := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after)))))
		for _, name := range names {
			switch {
			case name == "name" || name == "id" || name == "version" || before[name] == after[name]:
			case before == nil || after == nil:
				i.printLine("      %s: %s", name, before[name]+after[name])
			default:
				i.printLine("      %s: %s -> %s", name, cmp.Or(before[name], "(unset)"), cmp.Or(after[name], "(unset)"))
			}
		}
	}
}

// decodeFields returns the compact JSON of each field of a resource, or nil if it is null.
func decodeFields(resource json.RawMessage) map[string]string {
	var values map[string]json.RawMessage
	if json.Unmarshal(resource, &values) != nil || values == nil {
		return nil
	}
	fields := make(map[string]string, len(values))
	for name, value := range values {
		var compact bytes.Buffer
		_ = json.Compact(&compact, value) // Unmarshal has validated it.
		fields[name] = compact.String()
	}
	return fields
}
