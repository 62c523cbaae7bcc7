package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/wire/pki"
)

func newRestoreCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "restore BACKUP",
		Short: "Create a new cluster from a backup (- for standard input), with this replica as its only member",
		Args:  cobra.ExactArgs(1),
	}
	settings := addFirstReplicaFlags(command)
	afterVersion := command.Flags().Uint64("after-version", 0,
		"continue above this `version` of an earlier restore, which the backup does not know")
	authorityDirectory := command.Flags().String("authority-directory", "",
		"`directory` with the cluster's current ca.pem and ca-key.pem, if the CA was rotated after the backup")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var authority *pki.Authority
		if *authorityDirectory != "" {
			if authority, err = pki.LoadAuthority(*authorityDirectory); err != nil {
				return err
			}
		}
		restore, err := controller.Restore(command.Context(), *directory, *settings, arguments[0], *afterVersion, authority)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Restored version %d as version %d. New administrator token: %s\n"+
			"No switch changes until the restore is released. Next:\n"+
			"  1. Start this replica with `fabric-controller run`.\n"+
			"  2. Stop the former replicas with `fabricctl backup supersede`, and join new ones.\n"+
			"  3. Review `fabricctl backup restore-status`, and repeat revocations made since the backup.\n"+
			"  4. Run `fabricctl backup release`.\n",
			restore.BackupVersion, restore.Version, filepath.Join(*directory, controller.TokenFileName))
		return nil
	}
	return command
}

func newAcceptCopyCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-copy",
		Short: "Declare that a moved or copied data directory is current",
		Long: "A replica distrusts a copy of its data directory, and rejoins through the other replicas. If a majority of the\n" +
			"directories was moved, run this on each while its replica is stopped. It is safe only if the replica has not run\n" +
			"since the copy was made: an older copy can lose saved changes.",
		Args: cobra.NoArgs,
	}
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false,
		"also accept a log that may lack its last records; only if no other replica has them")
	command.RunE = func(*cobra.Command, []string) error {
		if *acceptsDataLoss {
			return controller.AcceptLogEnd(*directory)
		}
		return controller.AcceptCopy(*directory)
	}
	return command
}
