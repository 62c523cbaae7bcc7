package cli_test

import (
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
)

func TestOutputErrorNamesTheCommit(t *testing.T) {
	testutil.Simulate(t, testOutputErrorNamesTheCommit)
}

func testOutputErrorNamesTheCommit(t *testing.T) {
	f := newFixture(t, 1)
	reader, closedOutput := io.Pipe()
	require.NoError(t, reader.Close())
	for _, commandLine := range []string{"tenant create acme", "tenant create globex -o json --wait", "token create ci --role read-only"} {
		command, _ := f.newCommand(commandLine)
		command.SetOut(closedOutput)
		require.ErrorContains(t, command.ExecuteContext(t.Context()), "is committed, but", commandLine)
	}
}

func TestSignalEndsReadOfStandardInput(t *testing.T) {
	testutil.Simulate(t, testSignalEndsReadOfStandardInput)
}

func testSignalEndsReadOfStandardInput(t *testing.T) {
	f := newFixture(t, 1)
	for _, commandLine := range []string{"apply -f -", "transaction -f -"} {
		input, writer := io.Pipe()
		defer writer.Close()
		command, _ := f.newCommand(commandLine)
		command.SetIn(input)
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error, 1)
		go func() { result <- command.ExecuteContext(ctx) }()
		cancel()
		require.ErrorIs(t, testutil.Receive(t, result), context.Canceled)
	}
}

func TestFilterByUnknownNetworkFails(t *testing.T) {
	testutil.Simulate(t, testFilterByUnknownNetworkFails)
}

func testFilterByUnknownNetworkFails(t *testing.T) {
	f := newFixture(t, 1)
	f.requireSuccess("tenant create acme --network web=10.0.0.0/24")
	for _, kind := range []string{"rule", "port", "group"} {
		f.requireSuccess(kind + " list -t acme --network web")
		f.requireFailure("HTTP 404", kind+" list -t acme --network typo")
	}
}

func TestEnforcementRefusesVersionWithTenant(t *testing.T) {
	testutil.Simulate(t, testEnforcementRefusesVersionWithTenant)
}

func testEnforcementRefusesVersionWithTenant(t *testing.T) {
	newFixture(t, 1).requireFailure("excludes --tenant", "enforcement 1 -t acme")
}

func TestHostListNamesAnUnknownRack(t *testing.T) {
	testutil.Simulate(t, testHostListNamesAnUnknownRack)
}

func testHostListNamesAnUnknownRack(t *testing.T) {
	f := newFixture(t, 1)
	f.requireSuccess("host create h1 --tunnel-address 127.0.0.1 --rack r1")
	require.Contains(t, f.requireSuccess("host list --pending --rack r2"), `no host has the rack "r2"`)
	require.NotContains(t, f.requireSuccess("host list --pending --rack r1"), "no host")
}
