package cli_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/testutil"
)

func TestBackupIsNotWrittenToTerminal(t *testing.T) {
	testutil.Simulate(t, testBackupIsNotWrittenToTerminal)
}

func testBackupIsNotWrittenToTerminal(t *testing.T) {
	terminal, err := os.OpenFile("/dev/ptmx", os.O_RDWR, 0)
	if err != nil {
		t.Skip("no pseudoterminal:", err)
	}
	defer terminal.Close()
	f := newFixture(t, 1)
	command, _ := f.newCommand("backup save -")
	command.SetOut(terminal)
	require.ErrorContains(t, command.ExecuteContext(t.Context()), "is a terminal")
	f.requireFailure("is a terminal", "backup save /dev/ptmx")
}

func TestBackupIsReadFromFIFO(t *testing.T) {
	t.Parallel()
	f, path, result := newFixture(t, 1), createFIFO(t), make(chan error, 1)
	save, _ := f.newCommand("backup save " + path)
	go func() { result <- save.ExecuteContext(t.Context()) }()
	f.requireSuccess("backup verify " + path)
	require.NoError(t, <-result)
	f.requireFailure("not a valid zip file", "backup verify /dev/zero")
}

func TestTokenSecretIsPrintedIfOutcomeIsUnknown(t *testing.T) {
	testutil.Simulate(t, testTokenSecretIsPrintedIfOutcomeIsUnknown)
}

func testTokenSecretIsPrintedIfOutcomeIsUnknown(t *testing.T) {
	f := newFixture(t, 1)
	output, err := f.startProxy(func(writer http.ResponseWriter, r *http.Request, replica http.Handler) {
		r.Header.Del("Fabric-Key-Sequence") // The first attempt must commit.
		replica.ServeHTTP(httptest.NewRecorder(), r)
		writer.WriteHeader(http.StatusInternalServerError)
	}).executeCommand("token create audit --role read-only", "")
	require.ErrorContains(t, err, "may have been committed")
	require.NotEmpty(t, output)
	holder, err := client.New(client.Config{URLs: []string{f.url}, DialContext: testutil.GetDialFunc(t), CAFile: f.CAFile, Token: strings.TrimSpace(output)})
	require.NoError(t, err)
	defer holder.Close()
	identity, err := holder.GetIdentity(t.Context())
	require.NoError(t, err)
	require.Equal(t, "audit", identity.Name)

	output, err = f.executeCommand("token create audit --role read-only", "")
	require.True(t, client.HasStatus(err, http.StatusConflict), err)
	require.Empty(t, output)
}

func TestSignalEndsABlockedOutput(t *testing.T) {
	testutil.Simulate(t, testSignalEndsABlockedOutput)
}

func testSignalEndsABlockedOutput(t *testing.T) {
	f, result := newFixture(t, 1), make(chan error, 1)
	reader, writer := io.Pipe()
	defer reader.Close()
	command, _ := f.newCommand("tenant create acme")
	command.SetOut(writer)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { result <- command.ExecuteContext(ctx) }()
	_, err := reader.Read(make([]byte, 1))
	cancel()
	require.NoError(t, err)
	require.ErrorContains(t, testutil.Receive(t, result), "committed")
}
