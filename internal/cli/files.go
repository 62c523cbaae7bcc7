package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/cli/policyfile"
)

// readInput calls read with the content of the file at path, or of standard input if path is "-".
func (i *invocation) readInput(path string, read func(fileName string, content io.Reader) error) error {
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
	return a.newCommand("export", "Print a tenant's policy file as YAML, or as JSON with -o json", func(i *invocation) error {
		current, err := readByTenant((*client.Client).GetPolicy)(i)
		if err != nil {
			return err
		}
		document := policyfile.Export(current)
		if i.isJSON() {
			return i.printJSON(document)
		}
		return document.WriteYAML(i.output)
	})
}

func (a *application) newTransactionCommand() *cobra.Command {
	var path string
	var options client.CommitOptions
	command := a.newCommand("transaction", "Commit a JSON file of API operations atomically", func(i *invocation) error {
		var transaction client.Transaction
		if err := i.readInput(path, func(fileName string, content io.Reader) error {
			text, err := policyfile.ReadText(fileName, content)
			if err != nil {
				return err
			}
			return json.Unmarshal(text, &transaction, client.StrictDecoding)
		}); err != nil {
			return fmt.Errorf("read transaction from %q: %w", path, err)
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
