package recovery_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/injection"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

func TestReplicaRefusesToStartWithAnothersCertificate(t *testing.T) {
	f := newFixture(t)
	replica := f.Replicas[2]
	require.NoError(t, replica.Kill())
	foreign, err := os.ReadFile(filepath.Join(f.Replicas[0].DataDirectory, pki.NodeFileName))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(replica.DataDirectory, pki.NodeFileName), foreign, 0o600))
	output, err := f.runController(replica, "run")
	require.Error(t, err)
	require.Contains(t, output, `expected replica "`+replica.Name+`"`)
}

func TestNameAddedToSettingsIsCertifiedAtStart(t *testing.T) {
	f := newFixtureWith(t, cluster.Config{ReplicaCount: 1})
	replica := f.Replicas[0]
	require.NoError(t, replica.Kill())
	f.rewriteFiles(replica, "../replica.json", func(settings []byte) []byte {
		return bytes.Replace(settings, []byte(`"dns_names": []`), []byte(`"dns_names": ["api.example"]`), 1)
	})
	require.NoError(t, replica.Start())
	f.waitForRole(replica, "verifying", "leader")
	credentials, err := pki.LoadCredentials(replica.DataDirectory)
	require.NoError(t, err)
	require.NoError(t, credentials.GetCertificate().VerifyHostname("api.example"))
}

func TestNodesRecoverAfterTheirClocksWereAhead(t *testing.T) {
	f := newFixtureWith(t, cluster.Config{ProgramDirectory: testutil.BuildVariant(t, "faultinject", "-tags", "faultinject")})
	nodes := map[*cluster.Node]string{f.Switches[0].Node: f.Switches[0].CredentialsDirectory}
	for _, replica := range f.Replicas {
		nodes[replica.Node] = replica.DataDirectory
	}
	restartWithOffset := func(offset time.Duration) {
		for node := range nodes {
			require.NoError(t, errors.Join(node.Kill(), injection.SetClockOffset(node.Directory, offset), node.Start()))
		}
		for _, directory := range nodes {
			testutil.WaitUntil(t, directory+" has a certificate for the clock", func() bool {
				credentials, err := pki.LoadCredentials(directory)
				require.NoError(t, err)
				return credentials.GetCertificate().NotBefore.After(time.Now()) == (offset > 0)
			})
		}
	}
	restartWithOffset(46 * 24 * time.Hour)
	restartWithOffset(0)
	f.waitForEnforcement(f.Client, f.commitOperations(f.Client, revocation))
}

func TestSoleReplicaWithDamagedEndMarkNeedsAcceptanceOfDataLoss(t *testing.T) {
	f := newFixtureWith(t, cluster.Config{ReplicaCount: 1})
	f.commitOperations(f.Client, revocation)
	replica := f.Replicas[0]
	require.NoError(t, replica.Kill())
	f.rewriteFiles(replica, endMarkPattern, func(mark []byte) []byte { return make([]byte, len(mark)) })
	output, err := f.runController(replica, "accept-copy")
	require.Error(t, err)
	require.Contains(t, output, "end-mark is missing or damaged")
	output, err = f.runController(replica, "accept-copy", "--accept-data-loss")
	require.NoError(t, err, output)
	require.NoError(t, replica.Start())
	f.requireRevocation(replica)
}
