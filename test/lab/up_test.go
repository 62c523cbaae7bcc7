package lab_test

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster/synthetic"
	"norvale.example/fabric/internal/testutil"
)

// clusterFile is the documented content of cluster.json.
type clusterFile struct {
	Token       string `json:"token"`
	CAFile      string `json:"ca_file"`
	Controllers []struct {
		URL string `json:"url"`
		PID int    `json:"pid"`
	} `json:"controllers"`
	Switches []struct {
		Name                 string         `json:"name"`
		PID                  int            `json:"pid"`
		SyntheticAddress     netip.AddrPort `json:"synthetic_address"`
		SyntheticPeerAddress netip.AddrPort `json:"synthetic_peer_address"`
	} `json:"switches"`
}

type upCluster struct {
	*program
	clusterFile
	directory string
	client    *client.Client
}

func startUp(t *testing.T, directory string) *upCluster {
	t.Helper()
	c := &upCluster{directory: directory, program: startProgram(t, getLabPath(t), "up", "--hosts", "3", "--directory", directory)}
	testutil.WaitUntil(t, "cluster.json exists", func() bool {
		require.True(t, c.IsRunning())
		content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		if err == nil {
			require.NoError(t, json.Unmarshal(content, &c.clusterFile))
		}
		return err == nil
	})
	require.Len(t, c.listRunningChildren(), 6)
	config := client.Config{Token: c.Token, CAFile: c.CAFile, RetryTimeout: testutil.Timeout}
	for _, controller := range c.Controllers {
		config.URLs = append(config.URLs, controller.URL)
	}
	var err error
	c.client, err = client.New(config)
	require.NoError(t, err)
	t.Cleanup(c.client.Close)
	return c
}

// listRunningChildren compares command lines, so it lists neither a zombie nor a reused pid.
func (c *upCluster) listRunningChildren() []int {
	var pids []int
	for _, controller := range c.Controllers {
		pids = append(pids, controller.PID)
	}
	for _, s := range c.Switches {
		pids = append(pids, s.PID)
	}
	return slices.DeleteFunc(pids, func(pid int) bool {
		commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		return !strings.Contains(string(commandLine), c.directory)
	})
}

func (c *upCluster) createTenant(t *testing.T) {
	t.Helper()
	_, err := c.client.Commit(t.Context(),
		client.Operation{Type: "tenant_create", Tenant: "red", Networks: []client.Network{{Name: "main", CIDR: "10.0.0.0/24"}}},
		client.Operation{Type: "port_create", Tenant: "red", Port: &client.Port{Name: "a", Network: "main", Host: c.Switches[0].Name}},
		client.Operation{Type: "port_create", Tenant: "red", Port: &client.Port{Name: "b", Network: "main", Host: c.Switches[1].Name}},
		client.Operation{Type: "rule_put", Tenant: "red", Rule: &client.Rule{Name: "all", Network: "main", Direction: "ingress", Priority: 1, Action: "allow"}})
	require.NoError(t, err)
}

func (c *upCluster) requireDelivery(t *testing.T) {
	t.Helper()
	ports, err := c.client.ListPorts(t.Context(), "red")
	require.NoError(t, err)
	var connections [2]*synthetic.Conn
	for index := range connections {
		connections[index], err = synthetic.Dial(c.Switches[index].SyntheticPeerAddress, c.Switches[index].SyntheticAddress)
		require.NoError(t, err)
		defer connections[index].Close()
	}
	var delivered synthetic.Datagram
	testutil.WaitUntil(t, "a packet is delivered", func() bool {
		require.NoError(t, connections[0].Send(synthetic.NewUDPDatagram(ports[0], ports[1], 1000, 53, "payload")))
		delivered, err = connections[1].Receive(100 * time.Millisecond)
		return err == nil
	})
	require.Equal(t, ports[1].ID, delivered.PortID)
	require.Equal(t, "payload", string(delivered.Payload))
}

func TestUpSurvivesChildrenAndReusesState(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new", "cluster directory")
	first := startUp(t, directory)
	require.Contains(t, runFailingLab(t, "up", "--hosts", "3", "--directory", directory), "lock")
	require.FileExists(t, filepath.Join(directory, "cluster.json"))

	require.NoError(t, unix.Kill(first.Controllers[0].PID, unix.SIGKILL))
	require.NoError(t, unix.Kill(first.Switches[2].PID, unix.SIGKILL))
	testutil.WaitUntil(t, "both children have exited", func() bool { return len(first.listRunningChildren()) == 4 })
	first.createTenant(t)
	first.requireDelivery(t)

	require.NoError(t, unix.Kill(first.Switches[0].PID, unix.SIGSTOP))
	require.NoError(t, first.Signal(unix.SIGTERM))
	require.NoError(t, first.waitForExit())
	require.Empty(t, first.listRunningChildren())

	second := startUp(t, directory)
	require.Equal(t, first.Token, second.Token)
	second.requireDelivery(t)

	require.NoError(t, unix.Kill(second.Switches[0].PID, unix.SIGSTOP))
	require.NoError(t, second.Kill())
	testutil.WaitUntil(t, "no child outlives the killed lab", func() bool { return len(second.listRunningChildren()) == 0 })
}
