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

// addLabels stores each "key=value" of texts in labels.
func addLabels(labels map[string]string, flagName string, texts []string) error {
	keys := map[string]bool{}
	for _, text := range texts {
		key, value, hasValue := strings.Cut(text, "=")
		if !hasValue || keys[key] {
			return fmt.Errorf("invalid --%s %q: expected KEY=VALUE, and each key once", flagName, text)
		}
		labels[key], keys[key] = value, true
	}
	return nil
}

func formatLabels(labels map[string]string) (texts []string) {
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		texts = append(texts, key+"="+labels[key])
	}
	return texts
}

func setInitialLabels(i *invocation, operation *client.Operation) error {
	texts, _ := i.flags.GetStringArray("label")
	operation.Port.Labels = map[string]string{}
	return addLabels(operation.Port.Labels, "label", texts)
}

// newPortLabelCommand fails instead of overwriting a concurrent change of the port.
func (a *application) newPortLabelCommand() *cobra.Command {
	var added, removed []string
	command := a.newOperationCommand("label NAME", "Set or remove labels of a port, and keep the others",
		&client.Operation{Type: client.OperationPortUpdate}, setTenant, setName,
		func(i *invocation, operation *client.Operation) error {
			port, err := i.client.GetPort(i.ctx, operation.Tenant, operation.Name)
			if err != nil {
				return err
			}
			operation.ExpectedVersion, operation.Labels = cmp.Or(operation.ExpectedVersion, &port.Version), map[string]string{}
			maps.Copy(operation.Labels, port.Labels)
			for _, key := range removed {
				delete(operation.Labels, key)
			}
			return addLabels(operation.Labels, "set", added)
		})
	command.Example = "  fabricctl port label web-1 -t acme --set environment=staging --remove owner"
	command.Flags().StringArrayVar(&added, "set", nil, "label as `KEY=VALUE`; repeatable")
	command.Flags().StringArrayVar(&removed, "remove", nil, "`KEY` of a label to remove; repeatable")
	command.MarkFlagsOneRequired("set", "remove")
	return command
}
