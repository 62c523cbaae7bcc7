package main

import (
	"github.com/spf13/cobra"

	"norvale.example/fabric/internal/lab/run/demo"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Show five promises and a public IP on a temporary cluster of 3 replicas and 20 switches",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return demo.Run(command.Context(), command.OutOrStdout())
		},
	}
}
