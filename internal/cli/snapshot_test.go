package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

func TestSnapshotRestoreNamesTheProcedureWithoutACluster(t *testing.T) {
	for _, arguments := range []string{"snapshot restore", "snapshot restore fabric.zip --name replica-0"} {
		command := NewCommand(client.Config{})
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs(strings.Fields(arguments))
		require.ErrorContains(t, command.Execute(), "fabric-controller restore FILE", arguments)
	}
}
