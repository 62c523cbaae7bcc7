package cli_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/testutil"
)

// openTerminalWithInput returns a pseudoterminal on which a user has typed input.
func openTerminalWithInput(t *testing.T, input string) *os.File {
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR, 0)
	if err != nil {
		t.Skip("no pseudoterminal:", err)
	}
	t.Cleanup(func() { master.Close() })
	require.NoError(t, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN)
	require.NoError(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { terminal.Close() })
	_, err = master.WriteString(input)
	require.NoError(t, err)
	return terminal
}

func TestDisconnectingPortsNeedsConfirmationOnlyOnTerminal(t *testing.T) {
	testutil.Simulate(t, testDisconnectingPortsNeedsConfirmationOnlyOnTerminal)
}

func testDisconnectingPortsNeedsConfirmationOnlyOnTerminal(t *testing.T) {
	const endOfInput = "\x04"
	f := newFixtureWithTenants(t)
	executeOnTerminal := func(commandLine, input string) error {
		command, _ := f.newCommand(commandLine)
		terminal := openTerminalWithInput(t, input)
		command.SetIn(terminal)
		command.SetErr(terminal)
		return command.ExecuteContext(t.Context())
	}
	for index, tenant := range []string{"acme", "globex"} {
		f.requireSuccess(fmt.Sprintf("host create host-%s --tunnel-address 192.0.2.%d", tenant, index+1))
		f.requireSuccess(fmt.Sprintf("port create vm -t %s --network web --host host-%[1]s", tenant))
	}
	for _, input := range []string{"n\n", "\n", endOfInput} {
		require.ErrorContains(t, executeOnTerminal("tenant delete acme", input), "not confirmed")
		require.ErrorContains(t, executeOnTerminal("host fence host-acme", input), "not confirmed")
	}
	require.NoError(t, executeOnTerminal("host fence host-acme --yes", "n\n"))
	require.NoError(t, executeOnTerminal("tenant delete acme", "y\n"))

	require.Contains(t, f.requireSuccess("host fence host-globex"), "from its 1 port")
	require.Contains(t, f.requireSuccess("tenant delete globex"), "deletes its 1 port")
}
