// Package cli implements fabricctl on the public Go client. Results go to standard output, as text or as
// JSON, and errors go to standard error.
package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/platform/daemon"
)

// Exit codes besides 0 for success and 1 for an error.
const (
	exitCodeDifferences = 2
	exitCodePending     = 3
)

const (
	defaultTimeout = "10s"
	// offlineAnnotation marks a command that gets no client.
	offlineAnnotation = "offline"
)

// NewCommand returns the root command of fabricctl. Its flags override defaults.
func NewCommand(defaults client.Config) *cobra.Command {
	root := &cobra.Command{
		Use:   "fabricctl",
		Short: "Manage and diagnose a tenant switch fabric",
		Long: "Manage and diagnose a tenant switch fabric.\n\n" +
			"Set FABRIC_URLS (comma-separated), FABRIC_TOKEN and FABRIC_CA_FILE to reach a cluster.",
	}
	flags := root.PersistentFlags()
	a := &application{newClient: daemon.AddClientFlags(flags, defaults)}
	flags.StringVarP(&a.outputFormat, "output", "o", "text", "output `format`: text or json")
	flags.StringVarP(&a.tenantFlag, "tenant", "t", os.Getenv("FABRIC_TENANT"), "tenant `name` ($FABRIC_TENANT; a tenant token implies it)")
	timeout := flags.Lookup("timeout")
	timeout.DefValue, timeout.Usage = defaultTimeout, "limit for --wait, and for retries while the cluster is unavailable"
	cobra.CheckErr(timeout.Value.Set(defaultTimeout))
	// These are no part of a request, so a command may override those of an alias or a wrapper.
	daemon.AllowOverride(flags, "timeout")
	daemon.AllowOverride(flags, "output")

	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	addGroup("Resources", a.newTenantCommand(), a.newNetworkCommand(), a.newPortCommand(), a.newMigrationCommand(),
		groupKind.newCommand(a), ruleKind.newCommand(a, a.newRulePutCommand(), a.newRuleHitsCommand()), a.newPeeringCommand(), a.newPublicIPCommand(),
		routeKind.newCommand(a, a.newRoutePutCommand()), virtualIPKind.newCommand(a, a.newVirtualIPPutCommand()))
	addGroup("Files", a.newApplyCommand(), a.newDiffCommand(), a.newExportCommand(), a.newTransactionCommand())
	addGroup("Diagnosis", a.newStatusCommand(), a.newEnforcementCommand(), a.newPendingCommand(), a.newTraceCommand(),
		a.newSearchCommand(), a.newHistoryCommand(), a.newWatchCommand(), a.newTopCommand(), a.newUsageCommand(), a.newIdentityCommand())
	addGroup("Administration", a.newHostCommand(), a.newReplicaCommand(), a.newTokenCommand(), a.newSnapshotCommand(),
		a.newAuthorityCommand(), a.newFeatureLevelCommand(), a.newAddressPoolCommand())
	return root
}

// An application holds the global flags.
type application struct {
	newClient    func(context.Context) (*client.Client, error)
	outputFormat string
	tenantFlag   string
}

// An invocation is one execution of a command.
type invocation struct {
	*application
	ctx       context.Context
	client    *client.Client
	arguments []string
	flags     *pflag.FlagSet
	input     io.Reader
	warnings  io.Writer
	output    *bufio.Writer // Keeps the first write error, which the final Flush reports.
	// standardOutput is the destination of output, without its buffer.
	standardOutput io.Writer
	// standardError is the destination of warnings.
	standardError io.Writer
	// committedChange is set by recordCommit.
	committedChange string
}

// newCommand returns a command that takes one argument for each word of use after the first. A word in brackets
// is optional.
func (a *application) newCommand(use, short string, run func(*invocation) error) *cobra.Command {
	return &cobra.Command{
		Use:   use,
		Short: short,
		Args: func(command *cobra.Command, arguments []string) error {
			maxCount := strings.Count(use, " ")
			if len(arguments) > maxCount || len(arguments) < maxCount-strings.Count(use, "[") {
				return fmt.Errorf("wrong number of arguments %q; usage: %s", arguments, command.UseLine())
			}
			if slices.Contains(arguments, "") {
				return fmt.Errorf("empty argument in %q; usage: %s", arguments, command.UseLine())
			}
			return rejectEmptyFlags(command.Flags())
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if a.outputFormat != "text" && a.outputFormat != "json" {
				return fmt.Errorf("invalid --output %q: expected text or json", a.outputFormat)
			}
			i := &invocation{
				application: a, ctx: command.Context(), arguments: arguments, flags: command.Flags(),
				input: command.InOrStdin(), output: bufio.NewWriter(interruptibleWriter{command.Context(), command.OutOrStdout()}),
				warnings:       interruptibleWriter{command.Context(), command.ErrOrStderr()},
				standardOutput: command.OutOrStdout(), standardError: command.ErrOrStderr(),
			}
			if _, isOffline := command.Annotations[offlineAnnotation]; !isOffline {
				var err error
				if i.client, err = a.newClient(i.ctx); err != nil {
					return err
				}
				defer i.client.Close()
			}
			return errors.Join(run(i), i.flushOutput())
		},
	}
}

// rejectEmptyFlags keeps an unset shell variable from selecting a default, which could widen a rule or a token,
// remove a filter, or use other credentials.
func rejectEmptyFlags(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if flag.Value.Type() == "string" && flag.Value.String() == "" {
			err = fmt.Errorf("invalid --%s: the value is empty; set it or omit the flag", flag.Name)
		}
	})
	return err
}

// newParentCommand returns a command that also answers to the plural of name, and fails on an unknown subcommand.
func newParentCommand(name, short string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use: name, Aliases: []string{name + "s"}, Short: short, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(subcommands...)
	return parent
}

func markFlagsRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
		command.Flag(name).Usage += " (required)"
	}
}

// resolveTenant returns the value of --tenant, or else the tenant of the token.
func (i *invocation) resolveTenant() (string, error) {
	if i.tenantFlag != "" {
		return i.tenantFlag, nil
	}
	identity, err := i.client.GetIdentity(i.ctx)
	if err == nil && identity.Tenant == "" {
		err = errors.New("no tenant is selected: set --tenant or FABRIC_TENANT")
	}
	return identity.Tenant, err
}

// getWaitDuration returns the value of --wait, which is 0 if the flag is absent.
func (i *invocation) getWaitDuration() time.Duration {
	if !i.flags.Changed("wait") {
		return 0
	}
	wait, _ := i.flags.GetDuration("wait")
	if wait == waitUntilTimeout {
		wait = i.getTimeout()
	}
	return max(wait, time.Millisecond) // Even with no time to wait, a pending version must fail.
}

func (i *invocation) getTimeout() time.Duration {
	timeout, _ := i.flags.GetDuration("timeout")
	return timeout
}

func addWaitFlag(command *cobra.Command) {
	command.Flags().Duration("wait", 0, "wait until every affected switch enforces the version; without a duration, up to --timeout")
	flag := command.Flag("wait")
	flag.Value, flag.DefValue, flag.NoOptDefVal = waitValue{flag.Value}, "", bareWaitText
}

// A --wait without a duration is set to bareWaitText, and stored as waitUntilTimeout.
const (
	bareWaitText     = "timeout"
	waitUntilTimeout = time.Duration(-1)
)

// A waitValue is a duration flag that accepts bareWaitText and no negative duration.
type waitValue struct{ pflag.Value }

func (v waitValue) Set(text string) error {
	if strings.HasPrefix(text, "-") {
		return errors.New("the duration is negative")
	}
	if text == bareWaitText {
		text = waitUntilTimeout.String()
	}
	return v.Value.Set(text)
}

// getIfSet returns value if the user set the flag, and otherwise nil.
func getIfSet[Value any](flags *pflag.FlagSet, name string, value *Value) *Value {
	if !flags.Changed(name) {
		return nil
	}
	return value
}

// An exitError selects the exit code of the process.
type exitError struct {
	error
	code int
}

func (e exitError) ExitCode() int { return e.code }
