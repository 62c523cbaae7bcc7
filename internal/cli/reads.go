package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

// newReadCommand returns a command that prints the result of read. It prints a local answer too, and then fails.
func newReadCommand[Result any](
	a *application, use, short string, read func(*invocation) (Result, error), printText func(*invocation, Result),
) *cobra.Command {
	return a.newCommand(use, short, func(i *invocation) error {
		result, err := read(i)
		if err != nil && !errors.Is(err, client.ErrLocalAnswer) {
			return err
		}
		return errors.Join(i.printResult(result, func() { printText(i, result) }), err)
	})
}

// newListCommand returns a command that prints rows. Its JSON output is {"items": [...]}, as in the API.
func (t table[Row]) newListCommand(a *application, use, short string, list func(*invocation) ([]Row, error)) *cobra.Command {
	return newReadCommand(a, use, short,
		func(i *invocation) (client.List[Row], error) {
			rows, err := list(i)
			return client.List[Row]{Items: append([]Row{}, rows...)}, err
		},
		func(i *invocation, list client.List[Row]) { t.printRows(i, list.Items...) })
}

func (t table[Row]) newGetCommand(a *application, use, short string, get func(*invocation) (Row, error)) *cobra.Command {
	return newReadCommand(a, use, short, get, func(i *invocation, row Row) { t.printRows(i, row) })
}

// The read functions adapt methods of client.Client to commands.

func readCluster[Result any](method func(*client.Client, context.Context) (Result, error)) func(*invocation) (Result, error) {
	return func(i *invocation) (Result, error) { return method(i.client, i.ctx) }
}

// readByName passes the first argument to method.
func readByName[Result any](method func(*client.Client, context.Context, string) (Result, error)) func(*invocation) (Result, error) {
	return func(i *invocation) (Result, error) { return method(i.client, i.ctx, i.arguments[0]) }
}

// readByTenant passes the selected tenant to method.
func readByTenant[Result any](method func(*client.Client, context.Context, string) (Result, error)) func(*invocation) (Result, error) {
	return func(i *invocation) (result Result, err error) {
		tenant, err := i.resolveTenant()
		if err != nil {
			return result, err
		}
		return method(i.client, i.ctx, tenant)
	}
}

// readByTenantAndName passes the selected tenant and the first argument to method.
func readByTenantAndName[Result any](
	method func(*client.Client, context.Context, string, string) (Result, error),
) func(*invocation) (Result, error) {
	return func(i *invocation) (Result, error) {
		return readByTenant(func(apiClient *client.Client, ctx context.Context, tenant string) (Result, error) {
			return method(apiClient, ctx, tenant, i.arguments[0])
		})(i)
	}
}
