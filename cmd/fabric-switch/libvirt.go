package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/vswitch"
	"norvale.example/fabric/internal/vswitch/libvirt"
	"norvale.example/fabric/internal/vswitch/services/guestdata"
)

func newHostTokenCommand() *cobra.Command {
	var credentialsDirectory string
	command := &cobra.Command{
		Use:   "host-token",
		Short: "Print an API token, valid for an hour, that can bind only the ports granted to this host",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			token, err := vswitch.NewHostToken(credentialsDirectory)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), token)
			}
			return err
		},
	}
	addCredentialsFlag(command, &credentialsDirectory)
	return command
}

func newLibvirtCommand() *cobra.Command {
	var config vswitch.HostClientConfig
	host := &libvirt.Host{RootDirectory: "/", HasDevice: libvirt.HasDevice}
	hook := &cobra.Command{
		Use:   "hook DOMAIN OPERATION [ARGUMENT...]",
		Short: "Handle a call of libvirt's qemu hook, with the domain's XML on standard input",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			// libvirt shows standard error as the reason of a failure. The daemons' logger would lose its last lines at the exit.
			host.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
			host.Connect = config.NewClient
			return host.RunHook(command.Context(), arguments[1], command.InOrStdin())
		},
	}
	watch := &cobra.Command{Use: "watch", Short: "Offer the migrations that libvirt begins, and finish what the hook has left", Args: cobra.NoArgs}
	logger := daemon.AddLogFlag(watch)
	watch.Run = func(command *cobra.Command, _ []string) {
		host.Logger, host.Connect = logger, config.NewClient
		host.Watch(command.Context())
	}
	parent := &cobra.Command{Use: "libvirt", Short: "Bind, migrate and release the ports of libvirt's domains"}
	for _, command := range []*cobra.Command{hook, watch} {
		addCredentialsFlag(command, &config.CredentialsDirectory)
		flags := command.Flags()
		flags.StringVar(&config.StateDirectory, "state-directory", defaultStateDirectory, "the switch's directory of the table store")
		flags.StringVar((*string)(&host.GuestData), "guest-data-directory", guestdata.DefaultDirectory, "the switch's directory of guest data")
		flags.StringSliceVar(&config.URLs, "url", nil, "`URLs` of the API (default: port 7443 of the replicas that the switch knows)")
		parent.AddCommand(command)
	}
	return parent
}
