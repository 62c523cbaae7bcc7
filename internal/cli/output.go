package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
)

func (i *invocation) isJSON() bool { return i.outputFormat == "json" }

// printResult writes value as JSON or calls printText, according to --output.
func (i *invocation) printResult(value any, printText func()) error {
	if !i.isJSON() {
		printText()
		return nil
	}
	return i.printJSON(value)
}

func (i *invocation) printJSON(value any) error {
	encoder := json.NewEncoder(i.output)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

func (i *invocation) printLine(format string, arguments ...any) {
	fmt.Fprintln(i.output, replaceControlCharacters(fmt.Sprintf(format, arguments...)))
}

// replaceControlCharacters keeps text from files and switches from controlling the terminal.
func replaceControlCharacters(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, text)
}

// A table describes the text output of one type of row.
type table[Row any] struct {
	header    string // Column names, separated by spaces.
	listCells func(Row) []any
}

func (t table[Row]) printRows(i *invocation, rows ...Row) {
	writer := tabwriter.NewWriter(i.output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(writer, strings.ReplaceAll(t.header, " ", "\t"))
	for _, row := range rows {
		var cells []string
		for _, value := range t.listCells(row) {
			cells = append(cells, cmp.Or(replaceControlCharacters(formatCell(value)), "-"))
		}
		fmt.Fprintln(writer, strings.Join(cells, "\t"))
	}
	_ = writer.Flush() // i.output keeps the error.
}

func formatCell(value any) string {
	switch value := value.(type) {
	case []string:
		return strings.Join(value, ",")
	case *uint64:
		if value == nil {
			return "unknown"
		}
		return fmt.Sprint(*value)
	case time.Time:
		if value.IsZero() {
			return ""
		}
		return value.UTC().Format(time.RFC3339)
	default:
		return fmt.Sprint(value)
	}
}

// omitZero returns an empty cell for a zero value.
func omitZero[Value comparable](value Value) any {
	if value == *new(Value) {
		return ""
	}
	return value
}

func convertMilliseconds(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// newReadCommand returns a command that prints the result of read.
func newReadCommand[Result any](
	a *application, use, short string, read func(*invocation) (Result, error), printText func(*invocation, Result),
) *cobra.Command {
	return a.newCommand(use, short, func(i *invocation) error {
		result, err := read(i)
		if err != nil {
			return err
		}
		return i.printResult(result, func() { printText(i, result) })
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
