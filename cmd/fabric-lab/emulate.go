package main

import (
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/emulator"
	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/platform/monitoring"
)

// controlDescriptor is the first descriptor after standard error.
const controlDescriptor = 3

func newEmulateCommand() *cobra.Command {
	var monitoringAddress string
	command := &cobra.Command{
		Use:    cluster.EmulatorCommand,
		Short:  "Run emulated hosts for the lab that has started this process",
		Args:   cobra.NoArgs,
		Hidden: true,
	}
	logger := daemon.AddLogFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		connection, err := net.FileConn(os.NewFile(controlDescriptor, "lab"))
		if err != nil {
			return fmt.Errorf("descriptor %d is not the lab's socket: %w", controlDescriptor, err)
		}
		listener, err := net.Listen("tcp4", monitoringAddress)
		if err != nil {
			return err
		}
		go func() {
			_ = monitoring.Serve(command.Context(), listener, monitoring.NewHandler(monitoring.NewRegistry()))
		}() // Only profiles need it.
		return emulator.Serve(command.Context(), connection, logger)
	}
	command.Flags().StringVar(&monitoringAddress, "monitoring-address", "", "address of the metrics and profiles")
	requireFlags(command, "monitoring-address")
	return command
}
