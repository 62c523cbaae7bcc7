package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/platform/wallclock"
)

const defaultJoinTokenLifetime = time.Hour

var tokenTable = table[client.Token]{"NAME ROLE TENANT HOST EXPIRES_AT", func(token client.Token) []any {
	return []any{token.Name, token.Role, token.Tenant, token.Host, token.ExpiresAt}
}}

var identityTable = table[client.Identity]{"TOKEN ROLE TENANT", func(identity client.Identity) []any {
	return []any{identity.Name, identity.Role, identity.Tenant}
}}

func (a *application) newIdentityCommand() *cobra.Command {
	return identityTable.newGetCommand(a, "whoami", "Show the name and role of the token in use", readCluster((*client.Client).GetIdentity))
}

func (a *application) newTokenCommand() *cobra.Command {
	return newParentCommand("token", "Manage API tokens and host join tokens",
		tokenTable.newListCommand(a, "list", "List tokens; with --tenant, only those of that tenant", (*invocation).listTokens),
		a.newTokenCreateCommand(),
		a.newOperationCommand("revoke NAME", "Revoke a token", &client.Operation{Type: client.OperationTokenDelete}, setName),
	)
}

// listTokens ignores $FABRIC_TENANT, which must not hide a token from an audit.
func (i *invocation) listTokens() ([]client.Token, error) {
	tokens, err := i.client.ListTokens(i.ctx)
	if err != nil || !i.flags.Changed("tenant") {
		return tokens, err
	}
	if _, err := i.client.GetTenant(i.ctx, i.tenantFlag); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(tokens, func(token client.Token) bool { return token.Tenant != i.tenantFlag }), nil
}

func (a *application) newTokenCreateCommand() *cobra.Command {
	var issued struct {
		client.Token
		Secret string `json:"secret"`
	}
	var lifetime time.Duration
	const summary = "Create a token and print its secret, which cannot be read again"
	command := a.newCommand("create NAME", summary, func(i *invocation) (err error) {
		issued.Name = i.arguments[0]
		// An explicit --tenant with another role is sent so that the controller rejects it.
		if client.IsTenantRole(issued.Role) || i.flags.Changed("tenant") {
			issued.Tenant = i.tenantFlag
		}
		switch {
		case lifetime > 0:
			issued.ExpiresAt = wallclock.Now().Add(lifetime)
		case i.flags.Changed("lifetime"):
			return fmt.Errorf("invalid --lifetime %s: expected a positive duration", lifetime)
		case issued.Role == client.RoleJoin:
			issued.ExpiresAt = wallclock.Now().Add(defaultJoinTokenLifetime)
		}
		issued.Secret, err = i.client.CreateToken(i.ctx, issued.Token)
		switch {
		case err == nil:
			i.recordCommit(fmt.Sprintf("token %q", issued.Name))
		case client.IsOutcomeUnknown(err):
			ignoreBrokenPipe()
			err = fmt.Errorf("%w; the printed secret is valid only if it was: see `fabricctl token list`", err)
		default:
			return err
		}
		return errors.Join(err, i.printResult(issued, func() { i.printLine("%s", issued.Secret) }))
	})
	command.Example = "  fabricctl token create acme-ci --role tenant --tenant acme\n" +
		"  fabricctl token create rack-7 --role join --lifetime 30m"
	flags := command.Flags()
	flags.StringVar(&issued.Role, "role", "", "administrator, orchestrator, read-only, join, or with --tenant: tenant or tenant-read-only")
	flags.StringVar(&issued.Host, "host", "", "for the join role: the `name` of the only host that may enroll, even if it is registered")
	flags.DurationVar(&lifetime, "lifetime", 0, "time until the token expires (default 1h for the join role, otherwise unlimited)")
	markFlagsRequired(command, "role")
	return command
}
