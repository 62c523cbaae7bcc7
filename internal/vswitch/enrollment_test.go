package vswitch

import (
	"bytes"
	"encoding/pem"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/appliedreport"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/pki"
)

// newEnrolledConfig returns the configuration of host 1 without address flags, and a segment with one of its ports.
func (r *fakeReplica) newEnrolledConfig() (Config, *flowtable.EntrySet) {
	config := r.newHostConfig(1)
	addresses := addressFile{TunnelAddress: config.Datapath.TunnelAddress, Controllers: config.ReplicaAddresses}
	require.NoError(r, writeAddressFile(config.CredentialsDirectory, addresses))
	config.Datapath.TunnelAddress, config.ReplicaAddresses = netip.AddrPort{}, nil
	config.MonitoringAddress = r.getAddress(1, 9001).String()
	port := flowtable.Port{ID: 2, Bindings: []flowtable.Binding{{HostID: 1, TunnelAddress: addresses.TunnelAddress}}}
	segment, _ := flowtable.NewEntrySet(1).Apply([]flowtable.Entry{port.Encode()}, nil)
	return config, segment
}

// replaceInCertificate returns a function that edits the DER form of a file's first certificate.
func replaceInCertificate(old, replacement string) func([]byte) []byte {
	return func(content []byte) []byte {
		block, rest := pem.Decode(content)
		block.Bytes = bytes.ReplaceAll(block.Bytes, []byte(old), []byte(replacement))
		return append(pem.EncodeToMemory(block), rest...)
	}
}

func TestDamagedCredentialsFileStopsNoForwarding(t *testing.T) {
	truncate := func(content []byte) []byte { return content[:len(content)/3] }
	changePort := func(content []byte) []byte { return bytes.Replace(content, []byte(":6081"), []byte(":6080"), 1) }
	for name, test := range map[string]struct {
		fileName string
		damage   func([]byte) []byte
	}{
		"truncated authority":   {pki.AuthorityFileName, truncate},
		"modified authority":    {pki.AuthorityFileName, replaceInCertificate("cluster", "blaster")},
		"truncated certificate": {pki.NodeFileName, truncate},
		"modified host id":      {pki.NodeFileName, replaceInCertificate("host/1/", "host/3/")},
		"truncated addresses":   {addressFileName, truncate},
		"modified address":      {addressFileName, changePort},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replica := newFakeReplica(t)
			config, segment := replica.newEnrolledConfig()
			stop := startSwitch(t, config)
			replica.synchronizeSwitch(segment)
			stop()

			path := filepath.Join(config.CredentialsDirectory, test.fileName)
			intact, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, test.damage(intact), 0o600))
			observer := replica.observeReports(&config)
			startSwitch(t, config)
			waitForReport(t, observer, appliedreport.Report{Event: appliedreport.Restored, Durable: true, HostID: 1, Version: 1})
			readinessURL := "http://" + config.MonitoringAddress + "/readyz?verbose"
			require.Regexp(t, `\[-\] credentials: .*`+test.fileName, fetchPage(t, readinessURL))

			require.NoError(t, os.WriteFile(path, intact, 0o600))
			require.EqualValues(t, 6081, replica.synchronizeSwitch(segment).hello.TunnelPort)
			testutil.WaitUntil(t, "the repair is noticed", func() bool {
				return strings.Contains(fetchPage(t, readinessURL), "[+] credentials")
			})
		})
	}
}

func TestSavedAddressesReplaceADamagedEnrolledFile(t *testing.T) {
	config, _ := newFakeReplica(t).newEnrolledConfig()
	config.StateDirectory = t.TempDir()
	enrolled := readEnrollment(config.CredentialsDirectory)
	addresses, err := loadAddresses(config, enrolled, flowtable.NewTable(1))
	require.NoError(t, err)
	addresses.saveReplicas(enrolled.addresses.Controllers, nil)

	require.NoError(t, os.Truncate(filepath.Join(config.CredentialsDirectory, addressFileName), 0))
	addresses, err = loadAddresses(config, readEnrollment(config.CredentialsDirectory), flowtable.NewTable(1))
	require.NoError(t, err)
	require.Equal(t, enrolled.addresses.TunnelAddress, addresses.tunnelAddress)
	require.Equal(t, enrolled.addresses.Controllers, addresses.replicas)
}
