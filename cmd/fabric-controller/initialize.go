package main

import (
	"fmt"
	"net/netip"
	"path/filepath"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/wire/pki"
)

// addSettingsFlags adds the flags that describe a new replica.
func addSettingsFlags(command *cobra.Command) *controller.Settings {
	var settings controller.Settings
	flags := command.Flags()
	flags.StringVar(&settings.Name, "name", "", "name of the replica, unique in the cluster (required)")
	flags.TextVar(&settings.Address, "address", netip.Addr{},
		"`IP` address at which clients, replicas and switches reach this replica (required)")
	flags.TextVar(&settings.SwitchIP, "switch-ip", netip.Addr{}, "`IP` address for switches, if it differs from --address")
	flags.Uint16Var(&settings.APIPort, "api-port", controller.DefaultAPIPort, "TCP port of the HTTPS API")
	flags.Uint16Var(&settings.PeerPort, "peer-port", controller.DefaultPeerPort, "TCP port for other replicas")
	flags.Uint16Var(&settings.SwitchPort, "switch-port", controller.DefaultSwitchPort, "TCP port for switches")
	flags.StringSliceVar(&settings.DNSNames, "dns-name", nil, "further name or address by which clients reach the API (repeatable)")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	cobra.CheckErr(command.MarkFlagRequired("address"))
	return &settings
}

// addFirstReplicaFlags is addSettingsFlags for the first replica of a cluster.
func addFirstReplicaFlags(command *cobra.Command) *controller.Settings {
	settings := addSettingsFlags(command)
	command.Flags().IntVar(&settings.ExpectedReplicaCount, "expected-replicas", 0,
		"refuse reads and writes until this `number` of replicas votes, so that a rollback of this disk cannot fork the cluster")
	return settings
}

func newInitCommand(directory *string) *cobra.Command {
	command := &cobra.Command{Use: "init", Short: "Create a new cluster with this replica as its only member", Args: cobra.NoArgs}
	settings := addFirstReplicaFlags(command)
	authorityDirectory := command.Flags().String("authority-directory", "",
		"use the ca.pem and ca-key.pem in this directory instead of generating a CA")
	tokenFile := command.Flags().String("token-file", "", "use the administrator token in this file instead of generating one")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		var credentials controller.ClusterCredentials
		if *authorityDirectory != "" {
			if credentials.Authority, err = pki.LoadAuthority(*authorityDirectory); err != nil {
				return err
			}
		}
		if *tokenFile != "" {
			readToken := func() (string, error) { return client.ReadTokenFile(*tokenFile) }
			if credentials.Token, err = daemon.RunInterruptibly(command.Context(), readToken); err != nil {
				return err
			}
		}
		if err := controller.Initialize(*directory, *settings, credentials); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Created a cluster with replica %s. Start it with `fabric-controller run`.\n"+
			"  API URL:             https://%s\n  CA certificate:      %s\n  Administrator token: %s\n",
			settings.Name, netip.AddrPortFrom(settings.Address, settings.APIPort),
			filepath.Join(*directory, pki.AuthorityFileName), filepath.Join(*directory, controller.TokenFileName))
		return nil
	}
	return command
}

func newJoinCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "join",
		Short: "Add this replica to a running cluster, or replace the replica that has the same name",
		Args:  cobra.NoArgs,
	}
	settings := addSettingsFlags(command)
	command.Flags().BoolVar(&settings.IsRelay, "relay", false, "add a relay, which serves switches and never votes")
	newClient := daemon.AddClientFlags(command.Flags(), client.LoadConfigFromEnvironment())
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := newClient(command.Context())
		if err != nil {
			return err
		}
		defer cluster.Close()
		if err := controller.Join(command.Context(), *directory, *settings, cluster); err != nil {
			return err
		}
		kind, task := "replica", "votes"
		if settings.IsRelay {
			kind, task = "relay", "serves switches"
		}
		fmt.Fprintf(command.OutOrStdout(), "Added %s %s. Start it with `fabric-controller run`; it %s once it has caught up.\n",
			kind, settings.Name, task)
		return nil
	}
	return command
}
