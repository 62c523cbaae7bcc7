// Command fabric-controller is one replica of the fabric's controller.
package main

import (
	"errors"

	"github.com/spf13/cobra"

	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/api"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/wire/pki"
)

// A removalError has the exit code after which the packaged unit does not restart the replica.
type removalError struct{ error }

func (removalError) ExitCode() int { return 3 }

func main() {
	configureRuntime()
	root := &cobra.Command{Use: "fabric-controller", Short: "One replica of the fabric's controller"}
	directory := root.PersistentFlags().String("data-directory", controller.ServiceDirectory,
		"directory of the replica's credentials, settings and log")
	root.AddCommand(newRunCommand(directory))
	for _, command := range []*cobra.Command{
		newInitCommand(directory), newJoinCommand(directory), newRestoreCommand(directory), newAcceptCopyCommand(directory),
	} {
		command.PostRunE = func(*cobra.Command, []string) error { return controller.AssignToServiceUser(*directory) }
		root.AddCommand(command)
	}
	daemon.Main(root)
}

func newRunCommand(directory *string) *cobra.Command {
	var config controller.Config
	command := &cobra.Command{
		Use:   "run",
		Short: "Run the replica that init or join prepared",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config.Directory = *directory
			err := controller.Run(command.Context(), config)
			if errors.Is(err, consensus.ErrRemoved) {
				return removalError{err}
			}
			return err
		},
	}
	config.Logger = daemon.AddLogFlag(command)
	flags := command.Flags()
	flags.StringVar(&config.MonitoringAddress, "monitoring-address", "",
		"IP:port for /metrics, /livez and /readyz over plain HTTP, without a token")
	flags.IntVar(&config.TenantRateLimit, "tenant-rate-limit", api.DefaultTenantRateLimit,
		"transactions per second of a tenant's tokens, unless its quota sets a rate")
	flags.DurationVar(&config.CertificateLifetime, "certificate-lifetime", pki.DefaultLifetime,
		"validity of the certificates that this replica signs")
	return command
}
