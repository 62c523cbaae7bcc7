package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/backup"
	"norvale.example/fabric/internal/platform/daemon"
)

const restoreProcedure = `a restore creates a new cluster, so it starts on the machine of the first replica:
  1. fabric-controller restore FILE --name NAME --address IP, then fabric-controller run
  2. fabricctl backup supersede          stops the former replicas
  3. fabric-controller join              on each other replica, with an empty data directory
  4. fabricctl backup restore-status     lists what would change: repeat the revocations made after the backup
  5. fabricctl backup release            reconciles the switches`

var hostImpactTable = table[client.HostImpact]{
	"HOST INSTALLED_VERSION ADDED_ENTRIES REMOVED_ENTRIES ERROR",
	func(impact client.HostImpact) []any {
		return []any{impact.Host, omitZero(impact.InstalledVersion), impact.AddedEntryCount, impact.RemovedEntryCount, impact.Error}
	},
}

func (a *application) newSnapshotCommand() *cobra.Command {
	var options client.SnapshotOptions
	save := newReadCommand(a, "save FILE", "Download and verify a backup (- for standard output); it contains the CA's private key",
		func(i *invocation) (backup.Manifest, error) { return i.saveBackup(options) }, printManifest)
	save.Flags().BoolVar(&options.Stale, "stale", false,
		"on a replica's machine: accept its state without a quorum, which may lack the latest versions")
	save.Flags().StringVar(&options.DataDirectory, "data-directory", "",
		"for --stale: the replica's `directory`, which must be readable ($FABRIC_DATA_DIRECTORY, or /var/lib/fabric-controller)")
	verify := newReadCommand(a, "verify FILE", "Check a backup (- for standard input) without contacting a cluster",
		func(i *invocation) (backup.Manifest, error) {
			archive, err := daemon.RunInterruptibly(i.ctx, func() (backup.Archive, error) { return backup.Read(i.arguments[0]) })
			return archive.Manifest, err
		}, printManifest)
	verify.Annotations = map[string]string{offlineAnnotation: ""}
	restore := &cobra.Command{
		Use: "restore", Short: "Show the steps of a restore, which starts with fabric-controller restore", Long: restoreProcedure,
		FParseErrWhitelist: cobra.FParseErrWhitelist{UnknownFlags: true},
		RunE:               func(*cobra.Command, []string) error { return errors.New("nothing was restored: " + restoreProcedure) },
	}

	status := newReadCommand(a, "restore-status", "Show what releasing a restore would change on the switches",
		(*invocation).fetchRestoreReport, printRestoreReport)
	command := newParentCommand("backup", "Save backups, and finish a restore that fabric-controller restore began",
		save, verify, restore, a.newSupersedeCommand(), status, a.newReleaseCommand())
	command.Aliases = []string{"snapshot"}
	return command
}

// fetchRestoreReport prints each distinct refusal at once, because the retries last over a minute so that replicas can finish joining.
func (i *invocation) fetchRestoreReport() (client.RestoreReport, error) {
	printedDetails := map[string]bool{}
	return i.client.GetRestoreReport(client.WithRetryObserver(i.ctx, func(err error) {
		if problem, isProblem := errors.AsType[*client.Problem](err); isProblem && !printedDetails[problem.Detail] {
			printedDetails[problem.Detail] = true
			i.printWarning(problem.Error() + "; retrying")
		}
	}))
}

func (i *invocation) downloadBackup(path string, options client.SnapshotOptions) (backup.Manifest, error) {
	for deadline := time.Now().Add(i.getTimeout()); ; {
		manifest, err := backup.Save(path, func(file io.Writer) error { return i.client.DownloadSnapshot(i.ctx, file, options) })
		if !errors.Is(err, client.ErrDownloadInterrupted) || i.ctx.Err() != nil || time.Now().After(deadline) {
			return manifest, err
		}
	}
}

func (a *application) newSupersedeCommand() *cobra.Command {
	const summary = "Permanently stop the replicas of the cluster whose backup was restored"
	var options client.FenceOptions
	command := a.newCommand("supersede", summary, func(i *invocation) error {
		result, err := i.supersedeFormerReplicas(options)
		if err != nil {
			return err
		}
		if len(result.Skipped) == 0 {
			i.recordCommit("the order to stop the former replicas")
		}
		return i.printResult(result, func() {
			i.printLine("former replicas that did not confirm: %d", len(result.Unreachable))
			i.printLine("this covers the replicas in the backup, and those that a reachable one of them knows")
		})
	})
	command.Flags().BoolVar(&options.Force, "force", false,
		"also stop a former cluster that has a quorum, or whose switches have not dialed this one; discards its changes since the backup")
	command.Aliases = []string{"fence"}
	return command
}

func (a *application) newReleaseCommand() *cobra.Command {
	operation := &client.Operation{Type: client.OperationRestoreRelease}
	command := a.newOperationCommand("release", "Supersede the former replicas and reconcile the switches with the restored state",
		operation, prepareRelease)
	command.Flags().BoolVar(&operation.DisconnectPorts, "disconnect-ports", false,
		"release although the ports that restore-status lists lose their network")
	return command
}

// prepareRelease supersedes the former replicas, but not for a release that the controller would refuse.
func prepareRelease(i *invocation, operation *client.Operation) error {
	if dryRun, _ := i.flags.GetBool("dry-run"); dryRun {
		return nil
	}
	if _, err := i.client.CommitWithOptions(i.ctx, []client.Operation{*operation}, client.CommitOptions{DryRun: true}); err != nil {
		// After a release, the commit returns either the refusal or the first result of --idempotency-key.
		if status, statusErr := i.client.GetStatus(i.ctx); statusErr == nil && status.Quorum && !status.RestoreHeld {
			return nil
		}
		return err
	}
	result, err := i.supersedeFormerReplicas(client.FenceOptions{})
	if len(result.Skipped) > 0 {
		return fmt.Errorf("nothing was released, because former replica %q still runs", result.Skipped[0].Name)
	}
	return err
}

func printManifest(i *invocation, manifest backup.Manifest) {
	i.printLine("%s: valid backup of version %d, created at %s", i.arguments[0], manifest.Version, formatCell(manifest.CreatedAt))
}

// supersedeFormerReplicas only warns about an unreachable replica, because its loss is the usual reason for a restore.
func (i *invocation) supersedeFormerReplicas(options client.FenceOptions) (client.FenceResult, error) {
	result, err := i.client.FenceFormerReplicasWithOptions(i.ctx, options)
	if len(result.Skipped) > 0 {
		fmt.Fprintf(i.warnings, "warning: no switch has dialed the restored cluster, so it may be a rehearsal, and %d running former "+
			"replicas were not stopped. If it replaces them, run fabricctl backup supersede --force\n", len(result.Skipped))
		return result, err
	}
	for _, replica := range result.Unreachable {
		fmt.Fprintf(i.warnings, "warning: former replica %q (%s) did not confirm that it has stopped: make sure that it never runs again\n",
			replica.Name, replica.PeerAddress)
	}
	return result, err
}

func printRestoreReport(i *invocation, report client.RestoreReport) {
	i.printLine("backup of version %d restored as version %d, released: %t", report.BackupVersion, report.Version, !report.Held)
	addedRules, removedRules := slices.Clone(report.AddedRules), []string(nil)
	var listedHosts []client.HostImpact
	for _, impact := range report.Hosts {
		addedRules, removedRules = append(addedRules, impact.AddedRules...), append(removedRules, impact.RemovedRules...)
		if impact.Error != "" || impact.AddedEntryCount+impact.RemovedEntryCount > 0 {
			listedHosts = append(listedHosts, impact)
		}
	}
	printRules := func(symbol string, rules []string) {
		for _, rule := range slices.Compact(slices.Sorted(slices.Values(rules))) {
			i.printLine("%s rule %s", symbol, rule)
		}
	}
	printRules("+", addedRules)
	printRules("-", removedRules)
	for _, port := range report.RevivedPorts {
		i.printLine("+ port %s", port)
	}
	for _, port := range report.DisconnectedPorts {
		i.printLine("! port %s", port)
	}
	if count := len(report.DisconnectedPorts); count > 0 && report.Held {
		i.printLine("ports that would lose their network: %d; repeat their changes, or release with --disconnect-ports", count)
	}
	printRestoredAddresses(i, report)
	for _, impact := range report.Hosts {
		if impact.Unregistered {
			i.printLine("! host %s is unregistered: every version is pending until it enrolls again or is decommissioned", impact.Host)
		}
	}
	i.printLine("")
	i.printLine("switches that would change or did not answer: %d of %d", len(listedHosts), len(report.Hosts))
	hostImpactTable.printRows(i, listedHosts...)
	i.printLine("")
	i.printLine("valid tokens, including any that were revoked after the backup:")
	tokenTable.printRows(i, report.Tokens...)
}
