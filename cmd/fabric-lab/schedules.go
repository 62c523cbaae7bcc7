package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"norvale.example/fabric/internal/lab/run/schedule"
	"norvale.example/fabric/internal/platform/daemon"
)

func newSchedulesCommand() *cobra.Command {
	var config schedule.Config
	command := newCampaignCommand(&config, "schedules --output-directory DIR",
		"Run random schedules of changes, operators' actions, damaged files and packet loss")
	command.Flags().BoolVar(&config.HasNoRelays, "no-relays", false, "give no seed relays, as programs before 0.4.0 require")
	return command
}

func newUpgradeCommand() *cobra.Command {
	var config schedule.Config
	command := newCampaignCommand(&config, "upgrade --release-directory DIR --output-directory DIR",
		"Upgrade a cluster of the previous release under changes and traffic, and raise its feature level")
	command.Flags().StringVar(&config.ReleaseDirectory, "release-directory", "", "directory of the previous release's programs")
	requireFlags(command, "release-directory")
	command.PreRunE = func(*cobra.Command, []string) error { return resolveProgramDirectory(&config.ReleaseDirectory) }
	return command
}

// newCampaignCommand returns a command that runs itself once for each seed, with --schedule-directory.
func newCampaignCommand(config *schedule.Config, use, short string) *cobra.Command {
	var campaign schedule.Campaign
	command := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		if config.Timeout <= 0 {
			return fmt.Errorf("--timeout is %s, expected a positive duration", config.Timeout)
		}
		if len(config.ProgramDirectories) == 0 {
			config.ProgramDirectories = []string{filepath.Dir(executable)}
		}
		for index := range config.ProgramDirectories {
			if err := resolveProgramDirectory(&config.ProgramDirectories[index]); err != nil {
				return err
			}
		}
		if config.Directory != "" {
			return runSchedule(command, *config)
		}
		campaign.FirstSeed, campaign.Output = config.Seed, command.OutOrStdout()
		campaign.BuildCommand = func(ctx context.Context, seed uint64, directory string) *exec.Cmd {
			child := exec.CommandContext(ctx, executable, os.Args[1:]...)
			child.Args = append(child.Args, "--seed", strconv.FormatUint(seed, 10), "--schedule-directory", directory)
			return child
		}
		return campaign.Run(command.Context())
	}
	flags := command.Flags()
	flags.StringVar(&campaign.OutputDirectory, "output-directory", "", "directory of report.json and of the logs of failed runs")
	flags.Uint64Var(&config.Seed, "seed", 1, "first seed")
	daemon.AllowOverride(flags, "seed")
	flags.IntVar(&campaign.Count, "count", 1, "number of consecutive seeds")
	flags.IntVar(&campaign.ParallelCount, "parallel", 4, "number of clusters that run at a time")
	flags.BoolVar(&campaign.KeepsLogs, "keep-logs", false, "also keep the logs of runs that passed")
	flags.StringArrayVar(&config.ProgramDirectories, "program-directory", nil,
		"directory of the programs (default: that of fabric-lab); if repeated, each start of a daemon selects one")
	flags.DurationVar(&config.Timeout, "timeout", 20*time.Second, "how long to wait for each condition that must become true")
	flags.StringVar(&config.Directory, "schedule-directory", "", "run one seed in this process, which must have a new network namespace")
	cobra.CheckErr(flags.MarkHidden("schedule-directory"))
	requireFlags(command, "output-directory")
	return command
}

func runSchedule(command *cobra.Command, config schedule.Config) error {
	config.Log = command.ErrOrStderr()
	report, err := schedule.Run(command.Context(), config)
	if err != nil {
		report.Error = err.Error()
	}
	return json.NewEncoder(command.OutOrStdout()).Encode(report)
}

// resolveProgramDirectory makes directory absolute, and checks that it holds the programs.
func resolveProgramDirectory(directory *string) (err error) {
	if *directory, err = filepath.Abs(*directory); err != nil {
		return err
	}
	for _, program := range []string{"fabric-controller", "fabric-switch", "fabricctl"} {
		if _, err := exec.LookPath(filepath.Join(*directory, program)); err != nil {
			return err
		}
	}
	return nil
}
