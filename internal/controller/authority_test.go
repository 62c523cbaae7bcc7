package controller_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/controller"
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
