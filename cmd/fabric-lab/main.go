// Command fabric-lab runs the controller and the switch as a test cluster, replays workloads on it
// and checks the recorded histories.
package main

import (
	"github.com/spf13/cobra"

	"norvale.example/fabric/internal/platform/daemon"
)

func main() {
	root := &cobra.Command{
		Use:   "fabric-lab",
		Short: "Run the fabric's daemons as a test cluster",
		Long:  "Run the fabric's daemons as a test cluster. fabric-controller and fabric-switch must be in the directory of this program.",
	}
	root.AddCommand(newUpCommand(), newGenerateCommand(), newRunCommand(), newCheckCommand(), newDemoCommand())
	root.AddCommand(newSchedulesCommand(), newUpgradeCommand(), newEmulateCommand())
	daemon.Main(root)
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
