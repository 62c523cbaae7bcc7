package vswitch

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/appliedreport"
	"norvale.example/fabric/internal/wire/flowtable"
)

func startSwitch(t *testing.T, config Config) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- Run(ctx, config) }()
	stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, testutil.Receive(t, result))
	})
	t.Cleanup(stop)
	return stop
}

func waitForReport(t *testing.T, observer net.Conn, expected appliedreport.Report) {
	require.NoError(t, observer.SetDeadline(time.Now().Add(testutil.Timeout)))
	for datagram := make([]byte, appliedreport.Size); string(datagram) != string(expected.Append(nil)); {
		_, err := observer.Read(datagram)
		require.NoError(t, err, "expected %+v", expected)
	}
}

func fetchPage(t *testing.T, url string) string {
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestRestartWithoutAReplicaUsesTheStoredTable(t *testing.T) {
	replica := newFakeReplica(t)
	config := replica.newHostConfig(1)
	observer := replica.observeReports(&config)

	stop := startSwitch(t, config)
	s := replica.synchronizeSwitch(newMedianTable()...)
	require.True(t, strings.HasPrefix(s.RemoteAddr().String(), config.Datapath.TunnelAddress.Addr().String()+":"))
	waitForReport(t, observer, appliedreport.Report{Event: appliedreport.Synchronized, Durable: true, HostID: 1, Version: 1})
	stop()

	config.MonitoringAddress = replica.getAddress(1, 9001).String()
	startSwitch(t, config)
	waitForReport(t, observer, appliedreport.Report{Event: appliedreport.Restored, Durable: true, HostID: 1, Version: 1})
	var metrics string
	testutil.WaitUntil(t, "the metrics describe the published table", func() bool {
		metrics = fetchPage(t, "http://"+config.MonitoringAddress+"/metrics")
		return strings.Contains(metrics, metricPrefix+"applied_version")
	})
	for _, expected := range []string{"applied_version 1", "table_entries 800", "synchronized 0", "digest_mismatches_total 0"} {
		require.Contains(t, metrics, "\n"+metricPrefix+expected+"\n")
	}
	require.Contains(t, fetchPage(t, "http://"+config.MonitoringAddress+"/readyz"), "[-] controller")
	require.Equal(t, "witness", string(replica.synchronizeSwitch(newMedianTable()...).hello.CommitProof))
}

func TestRunRefusesAnUnusableConfig(t *testing.T) {
	replica := newFakeReplica(t)
	running := replica.newHostConfig(1)
	startSwitch(t, running)
	replica.synchronizeSwitch()
	for expected, modify := range map[string]func(*Config){
		durable.ErrLocked.Error():       func(c *Config) { c.StateDirectory = running.StateDirectory },
		syscall.EADDRINUSE.Error():      func(*Config) {},
		"fabric-switch enroll":          func(c *Config) { c.CredentialsDirectory = t.TempDir() },
		`has role "replica"`:            func(c *Config) { c.CredentialsDirectory = filepath.Join(replica.directory, "replica") },
		"--tunnel-address are required": func(c *Config) { c.Datapath.TunnelAddress = netip.AddrPort{} },
		"missing port":                  func(c *Config) { c.ReplicaAddresses = []string{replica.block.GetAddress(0).String()} },
	} {
		config := running
		config.StateDirectory = t.TempDir()
		modify(&config)
		require.ErrorContains(t, Run(t.Context(), config), expected)
	}
}

func TestReplicasThatJoinedLaterSurviveARestart(t *testing.T) {
	config := Config{StateDirectory: t.TempDir(), ReplicaAddresses: []string{"a:1"}, Logger: testutil.NewLogger(t)}
	config.Datapath.TunnelAddress = netip.MustParseAddrPort("127.0.0.1:6081")
	load := func() *addressSet {
		addresses, err := loadAddresses(config, new(enrollment), flowtable.NewTable(1))
		require.NoError(t, err)
		return addresses
	}
	load().saveReplicas([]string{"a:1"}, nil)
	require.NoFileExists(t, filepath.Join(config.StateDirectory, addressFileName))
	load().saveReplicas([]string{"b:1"}, nil)
	require.Equal(t, []string{"a:1", "b:1"}, load().replicas)
	config.UseStaticReplicas = true
	require.Equal(t, []string{"a:1"}, load().replicas)
}
