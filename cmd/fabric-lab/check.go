package main

import (
	"cmp"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"norvale.example/fabric/internal/lab/check/checker"
	"norvale.example/fabric/internal/lab/check/history"
)

func newCheckCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "check DIR...",
		Short: "Check the recorded history of a run, merging the output directories of its shards",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			return checkHistories(directories, cmp.Or(outputDirectory, directories[0]), command.OutOrStdout())
		},
	}
	command.Flags().StringVar(&outputDirectory, "output-directory", "", "existing directory for report.json (default: the first DIR)")
	return command
}

func checkHistories(directories []string, outputDirectory string, summary io.Writer) error {
	merged, err := history.Load(directories...)
	if err != nil {
		return err
	}
	report := checker.Check(merged)
	report.WriteSummary(summary)
	return errors.Join(report.Save(outputDirectory), report.Err())
}
