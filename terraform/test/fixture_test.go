// Package provider_test runs OpenTofu with the installed provider, against a real controller and switches on loopback addresses.
package provider_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
)

const providerBlock = `terraform {
  required_providers {
    fabric = { source = "norvale.example/norvale/fabric" }
  }
}
`

// buildDirectory has the programs in bin, and is the home directory of tofu.
var buildDirectory string

func TestMain(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "provider"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(buildDirectory)
	for _, arguments := range [][]string{
		{"make", "--directory", "../..", "install-terraform-provider", "PROVIDER_DIRECTORY=" + buildDirectory + "/.terraform.d/plugins"},
		{"go", "build", "-C", "../..", "-trimpath", "-o", buildDirectory + "/bin/", "./cmd/fabric-controller", "./cmd/fabric-switch"},
	} {
		command := exec.Command(arguments[0], arguments[1:]...)
		command.Env = append(os.Environ(), "CGO_ENABLED=0") // As in `make build`, whose cache this shares.
		if output, err := command.CombinedOutput(); err != nil {
			log.Panicf("%s: %v\n%s", arguments, err, output)
		}
	}
	m.Run()
}

// A cluster has one replica, the address pool "public", and the tenants shop and partner.
type cluster struct {
	*testing.T
	directory, subnet string
	config            client.Config // With the administrator's token.
	api               *client.Client
}

func newCluster(t *testing.T) *cluster {
	if _, err := exec.LookPath("tofu"); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	c := &cluster{T: t, directory: t.TempDir(), subnet: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250))}
	c.runProgram("fabric-controller", "init", "--data-directory", "controller", "--name", "controller", "--address", c.subnet+"1")
	c.startProgram("fabric-controller", "run", "--data-directory", "controller")
	token, err := client.ReadTokenFile(filepath.Join(c.directory, "controller/admin-token"))
	require.NoError(t, err)
	c.config = client.Config{
		URLs: []string{"https://" + c.subnet + "1:7443"}, Token: token, CAFile: filepath.Join(c.directory, "controller/ca.pem"), RetryTimeout: time.Minute,
	}
	c.api, err = client.New(c.config)
	require.NoError(t, err)
	c.commit(client.Operation{Type: client.OperationAddressPoolCreate, Name: "public", CIDR: "203.0.113.0/24"},
		client.Operation{Type: client.OperationTenantCreate, Tenant: "shop"}, client.Operation{Type: client.OperationTenantCreate, Tenant: "partner"})
	return c
}

func (c *cluster) newCommand(name string, arguments []string) *exec.Cmd {
	command := exec.Command(filepath.Join(buildDirectory, "bin", name), arguments...)
	command.Dir, command.Env = c.directory, listEnvironment(c.config)
	return command
}

func listEnvironment(config client.Config) []string {
	return []string{"HOME=" + buildDirectory, "FABRIC_URLS=" + strings.Join(config.URLs, ","), "FABRIC_TOKEN=" + config.Token, "FABRIC_CA_FILE=" + config.CAFile}
}

func (c *cluster) runProgram(name string, arguments ...string) {
	output, err := c.newCommand(name, arguments).CombinedOutput()
	require.NoError(c, err, "%s", output)
}

// startProgram returns a function that kills the process, as the end of the test does.
func (c *cluster) startProgram(name string, arguments ...string) (kill func()) {
	command := c.newCommand(name, arguments)
	require.NoError(c, command.Start())
	kill = func() { _, _ = command.Process.Kill(), command.Wait() } // A second call fails.
	c.Cleanup(kill)
	return kill
}

// enrollHost returns a function that starts the switch of host-NUMBER.
func (c *cluster) enrollHost(number int) (startSwitch func() (kill func())) {
	name := fmt.Sprint("host-", number)
	c.runProgram("fabric-switch", "enroll", "--name", name, "--tunnel-address", fmt.Sprint(c.subnet, 10+number), "--credentials-directory", name)
	return func() func() {
		return c.startProgram("fabric-switch", "run", "--unprivileged-tunnel", "--credentials-directory", name, "--state-directory", name+"-state")
	}
}

// commit gives the tenant shop to each operation that is about a tenant's resource and names no tenant.
func (c *cluster) commit(operations ...client.Operation) {
	for index := range operations {
		if operation := &operations[index]; operation.Type != client.OperationAddressPoolCreate {
			operation.Tenant = cmp.Or(operation.Tenant, "shop")
		}
	}
	_, err := c.api.Commit(c.Context(), operations...)
	require.NoError(c, err)
}

func (c *cluster) readPolicy() client.Policy {
	policy, err := c.api.GetPolicy(c.Context(), "shop")
	require.NoError(c, err)
	return policy
}

// listTransactions returns the operations of each version of the tenant shop that action causes, such as "rule_put a, rule_delete b".
func (c *cluster) listTransactions(action func()) (transactions []string) {
	version := c.readPolicy().Version
	action()
	entries, err := c.api.ListHistory(c.Context(), client.HistoryOptions{After: version, Tenant: "shop"})
	require.NoError(c, err)
	for _, entry := range entries {
		var operations []string
		for _, operation := range entry.Operations {
			operations = append(operations, operation.Type+" "+operation.Name)
		}
		transactions = append(transactions, strings.Join(operations, ", "))
	}
	return transactions
}

// A workspace is a directory with a configuration and its state.
type workspace struct {
	*testing.T
	directory, tenant string
	config            client.Config
}

// newWorkspace gives tofu a new token with role.
func (c *cluster) newWorkspace(role, tenant, configuration string) *workspace {
	w := &workspace{T: c.T, directory: c.TempDir(), config: c.config}
	token := client.Token{Name: "token-" + filepath.Base(w.directory), Role: role}
	if client.IsTenantRole(role) {
		token.Tenant = tenant
	} else {
		w.tenant = tenant
	}
	var err error
	w.config.Token, err = c.api.CreateToken(c.Context(), token)
	require.NoError(c, err)
	w.write(configuration)
	w.run("init")
	return w
}

func (w *workspace) write(configuration string) {
	if !strings.Contains(configuration, providerBlock) {
		configuration = providerBlock + configuration
	}
	require.NoError(w, os.WriteFile(filepath.Join(w.directory, "main.tf"), []byte(configuration), 0o600))
}

// tryRun returns the output with single spaces, because tofu wraps lines.
func (w *workspace) tryRun(subcommand string, arguments ...string) (output string, exitCode int) {
	command := exec.Command("tofu", append([]string{subcommand}, arguments...)...)
	command.Dir, command.Env = w.directory, append(listEnvironment(w.config), "FABRIC_TENANT="+w.tenant, "TF_INPUT=0", "TF_CLI_ARGS=-no-color")
	combined, err := command.CombinedOutput()
	if _, hasExited := errors.AsType[*exec.ExitError](err); !hasExited {
		require.NoError(w, err)
	}
	return string(bytes.Join(bytes.Fields(combined), []byte(" "))), command.ProcessState.ExitCode()
}

func (w *workspace) run(subcommand string, arguments ...string) string {
	w.Helper()
	output, exitCode := w.tryRun(subcommand, arguments...)
	require.Zero(w, exitCode, output)
	return output
}

// apply also requires that the next plan is empty.
func (w *workspace) apply(arguments ...string) string {
	w.Helper()
	output := w.run("apply", append(arguments, "-auto-approve")...)
	w.run("plan", append(arguments, "-detailed-exitcode")...)
	return output
}

func (w *workspace) expectApplyError(expected ...string) string {
	w.Helper()
	output, exitCode := w.tryRun("apply", "-auto-approve")
	require.Equal(w, 1, exitCode, output)
	for _, text := range expected {
		require.Contains(w, output, text)
	}
	return output
}

func convertJSON[Result any](t *testing.T, value any) (result Result) {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &result))
	return result
}
