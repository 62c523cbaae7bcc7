package controller_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller"
	"norvale.example/fabric/internal/controller/controllertest"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

func TestClustersWithOneCAHaveDifferentIDs(t *testing.T) {
	settings := controller.Settings{Name: "replica", Address: netip.MustParseAddr("127.0.0.1"), APIPort: 1, PeerPort: 2, SwitchPort: 3}
	var authority *pki.Authority
	var clusterIDs [][]byte
	for range 3 {
		directory, hostDirectory := t.TempDir(), t.TempDir()
		require.NoError(t, controller.Initialize(directory, settings, controller.ClusterCredentials{Authority: authority}))
		var err error
		authority, err = pki.LoadAuthority(directory)
		require.NoError(t, err)
		bundle, err := authority.Issue(pki.Subject{Identity: pki.Identity{Role: pki.RoleHost, Name: "host", ID: 1}})
		require.NoError(t, err)
		require.NoError(t, bundle.Save(hostDirectory))
		host, err := pki.LoadCredentials(hostDirectory)
		require.NoError(t, err)
		// A switch derives its cluster id from this field.
		require.NotContains(t, clusterIDs, host.GetCertificate().AuthorityKeyId)
		clusterIDs = append(clusterIDs, host.GetCertificate().AuthorityKeyId)
	}
}

func TestReplicaRemovesTheKeyFromItsAuthorityFile(t *testing.T) {
	testutil.Simulate(t, testReplicaRemovesTheKeyFromItsAuthorityFile)
}

func testReplicaRemovesTheKeyFromItsAuthorityFile(t *testing.T) {
	cluster := controllertest.StartCluster(t, 1)
	replica := cluster.Replicas[0]
	require.NoError(t, replica.Stop())
	authority, err := pki.LoadAuthority(replica.Config.Directory)
	require.NoError(t, err)
	path := filepath.Join(replica.Config.Directory, pki.AuthorityFileName)
	require.NoError(t, os.WriteFile(path, slices.Concat(authority.CertificatePEM(), authority.KeyPEM()), 0o600))

	replica.Start()
	cluster.WaitUntilVoter(replica)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(authority.CertificatePEM()), string(actual))
}
