package main

import (
	"fmt"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"norvale.example/fabric/internal/lab/workload/profile"
)

// generateGCPercent saves collections, because nearly all that the generator allocates stays live.
const generateGCPercent = 400

func newGenerateCommand() *cobra.Command {
	var options profile.Options
	var outputDirectory string
	command := &cobra.Command{
		Use:   "generate PROFILE --output-directory DIR",
		Short: "Write a workload",
		Long:  "Write a workload. Equal arguments give equal files.\n\nProfiles:" + describeProfiles(),
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			debug.SetGCPercent(generateGCPercent)
			generated, err := profile.Generate(arguments[0], options)
			if err != nil {
				return err
			}
			if err := generated.Save(outputDirectory); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "wrote %d hosts, %d tenants and %d events to %s\n",
				len(generated.Topology.Hosts), len(generated.Topology.Tenants), len(generated.Events), outputDirectory)
			return nil
		},
	}
	flags := command.Flags()
	flags.Float64Var(&options.Scale, "scale", 1, "multiplies the numbers of hosts, ports and tenants, the spans and the rates")
	flags.Int64Var(&options.Seed, "seed", 1, "seed of all random choices")
	flags.DurationVar(&options.Duration, "duration", 0, "length of the run (default: the profile's)")
	flags.Float64Var(&options.ChangeRate, "change-rate", 0, "changes per second (default: the profile's)")
	flags.Float64Var(&options.PacketRate, "packet-rate", 0, "background packets per second (default: the profile's)")
	flags.BoolVar(&options.OmitsHostChurn, "no-host-churn", false, "leave out the steady host faults")
	flags.StringVar(&outputDirectory, "output-directory", "", "directory of the workload files")
	requireFlags(command, "output-directory")
	return command
}

func describeProfiles() string {
	var description strings.Builder
	for _, p := range profile.List() {
		fmt.Fprintf(&description, "\n  %-22s %s", p.Name, p.Description)
	}
	return description.String()
}
