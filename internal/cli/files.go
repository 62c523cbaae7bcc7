package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/cli/policyfile"
	"norvale.example/fabric/internal/platform/daemon"
)

// readInput calls read with the content of the file at path, or of standard input if path is "-".
// After a signal it returns at once, although opening or reading a pipe may still block.
func (i *invocation) readInput(path string, read func(fileName string, content io.Reader) error) error {
	_, err := daemon.RunInterruptibly(i.ctx, func() (struct{}, error) { return struct{}{}, i.readInputBlocking(path, read) })
	return err
}

func (i *invocation) readInputBlocking(path string, read func(fileName string, content io.Reader) error) error {
	if path == "-" {
		return read("stdin", i.input)
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return read(path, file)
}

func (a *application) newExportCommand() *cobra.Command {
	var version uint64
	command := a.newCommand("export", "Print a tenant's policy file as YAML, or as JSON with -o json", func(i *invocation) error {
		current, err := readByTenant(func(apiClient *client.Client, ctx context.Context, tenant string) (client.Policy, error) {
			if i.flags.Changed("at-version") {
				return apiClient.GetPastPolicy(ctx, tenant, version)
			}
			return apiClient.GetPolicy(ctx, tenant)
		})(i)
		if err != nil {
			return err
		}
		document := policyfile.Export(current)
		if i.isJSON() {
			return i.printJSON(document)
		}
		return document.WriteYAML(i.output)
	})
	command.Flags().Uint64Var(&version, "at-version", 0, "print the policy as it was at this `version`")
	return command
}

func (a *application) newTransactionCommand() *cobra.Command {
	var path string
	var options client.CommitOptions
	command := a.newCommand("transaction", "Commit a JSON file of API operations atomically", func(i *invocation) error {
		var transaction client.Transaction
		err := i.readInput(path, func(fileName string, content io.Reader) error {
			return readTransaction(fileName, content, &transaction)
		})
		if err != nil {
			return err
		}
		result, err := i.commitOperations(transaction.Operations, options)
		if err != nil {
			return err
		}
		return i.reportCommit(result, result)
	})
	command.Flags().StringVarP(&path, "file", "f", "", "`path` of a file with {\"operations\": [...]}, or - for standard input")
	markFlagsRequired(command, "file")
	addCommitFlags(command, &options)
	return command
}

// readTransaction accepts what the API accepts as a body.
func readTransaction(fileName string, content io.Reader, transaction *client.Transaction) error {
	text, err := policyfile.ReadText(fileName, content)
	if err != nil {
		return err
	}
	err = json.Unmarshal(text, transaction, client.StrictDecoding)
	if err == nil {
		return nil
	}
	var offset int64
	if semantic, ok := errors.AsType[*json.SemanticError](err); ok {
		offset = semantic.ByteOffset
	} else if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		offset = syntactic.ByteOffset
	}
	line := 1 + bytes.Count(text[:min(int(offset), len(text))], []byte("\n"))
	return fmt.Errorf("%s:%d: %w", fileName, line, err)
}
