package recovery_test

import (
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/lab/cluster/partition"
	"norvale.example/fabric/internal/testutil"
	"norvale.example/fabric/internal/wire/pki"
)

// takeStep repeats a step while its predecessor is not acknowledged.
func (f *fixture) takeStep(step client.AuthorityStep) {
	if step.Phase == client.AuthorityPrepared {
		step.Certificate, step.Key = string(f.NextAuthority.CertificatePEM()), string(f.NextAuthority.KeyPEM())
	}
	testutil.WaitUntil(f.t, "the CA enters the phase "+step.Phase, func() bool {
		_, err := f.Client.AdvanceAuthority(f.t.Context(), step)
		return err == nil
	})
}

func (f *fixture) waitForAcknowledgments(pendingHostCount int) (status client.AuthorityStatus) {
	testutil.WaitUntil(f.t, "the nodes acknowledge the step", func() bool {
		var err error
		status, err = f.Client.GetAuthority(f.t.Context())
		return err == nil && len(status.PendingReplicas) == 0 && status.PendingHostCount == pendingHostCount
	})
	return status
}

func (f *fixture) runProgram(name string, arguments ...string) (string, error) {
	command := exec.CommandContext(f.t.Context(), filepath.Join(filepath.Dir(f.Replicas[0].Program), name), arguments...)
	command.Env = append(os.Environ(), f.GetEnvironment()...)
	output, err := command.CombinedOutput()
	return string(output), err
}

// dialWithAuthority connects to a replica's peer port with a certificate that authority issues. It accepts any server.
func (f *fixture) dialWithAuthority(authority *pki.Authority, replica *cluster.Replica) *tls.Conn {
	bundle, err := authority.Issue(pki.Subject{Identity: pki.Identity{Role: pki.RoleReplica, Name: "former"}})
	require.NoError(f.t, err)
	pair, err := tls.X509KeyPair(bundle.CertificatePEM, bundle.KeyPEM)
	require.NoError(f.t, err)
	connection, err := tls.Dial("tcp", replica.PeerAddress.String(), &tls.Config{
		InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil },
	})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	return connection
}

func TestRotationSurvivesCrashesAtEveryStep(t *testing.T) {
	f := newFixtureWith(t, cluster.Config{RelayCount: 1, PreparesRotation: true})
	identity, err := f.Client.GetIdentity(t.Context())
	require.NoError(t, err)
	for index, phase := range []string{client.AuthorityPrepared, client.AuthorityReissued, client.AuthoritySteady} {
		f.takeStep(client.AuthorityStep{Phase: phase, ExpectedStep: uint64(index)})
		nodes := []*cluster.Node{f.Switches[index%2].Node}
		for _, member := range f.ListMembers() {
			nodes = append(nodes, member.Node)
		}
		for _, node := range nodes {
			require.NoError(t, node.Kill())
		}
		for _, node := range nodes {
			require.NoError(t, node.Start())
		}
		f.waitForEnforcement(f.Client, f.commitOperations(f.Client, f.buildPortCreation(phase, 0)))
		f.deliverPacket(f.Client)
		if phase == client.AuthorityReissued { // A replica can join in the middle.
			f.recreateReplica(f.Replicas[2], "join", "--url", f.Replicas[0].URL, "--ca-file", f.CAFile, "--token-file", f.GetTokenFile())
		}
	}
	require.Equal(t, string(f.NextAuthority.CertificatePEM()), f.waitForAcknowledgments(0).Certificates)
	forwarded, err := f.newClient(f.Relays[0]).GetIdentity(t.Context())
	require.NoError(t, err)
	require.Equal(t, identity.ClusterID, forwarded.ClusterID)
}

func TestHostThatMissesARotationKeepsForwardingAndEnrollsAgain(t *testing.T) {
	f := newFixtureWith(t, cluster.Config{PreparesRotation: true})
	leaked, err := pki.LoadAuthority(f.Replicas[0].DataDirectory)
	require.NoError(t, err)
	earlierBackup, _ := f.saveBackup(f.Client, client.SnapshotOptions{})
	absent := f.Switches[1]
	require.NoError(t, absent.StreamEndpoint.Block(partition.Both))

	require.NoError(t, f.Replicas[2].Kill())
	f.takeStep(client.AuthorityStep{Phase: client.AuthorityPrepared})
	_, err = f.Client.AdvanceAuthority(t.Context(), client.AuthorityStep{Phase: client.AuthorityReissued, ExpectedStep: 1})
	require.ErrorContains(t, err, f.Replicas[2].Name)
	require.NoError(t, f.Replicas[2].Start())
	f.takeStep(client.AuthorityStep{Phase: client.AuthorityReissued, ExpectedStep: 1})
	require.Equal(t, absent.Name, f.waitForAcknowledgments(1).PendingHosts[0].Name)
	_, err = f.Client.AdvanceAuthority(t.Context(), client.AuthorityStep{Phase: client.AuthoritySteady, ExpectedStep: 2})
	require.True(t, client.HasStatus(err, http.StatusConflict), "%v", err)

	established := f.dialWithAuthority(leaked, f.Replicas[0])
	output, err := f.runProgram("fabricctl", "ca", "retire", "--ca-file", filepath.Join(absent.CredentialsDirectory, pki.AuthorityFileName))
	require.Error(t, err)
	require.Contains(t, output, "lacks the new CA")
	output, err = f.runProgram("fabricctl", "ca", "retire", "--abandon-hosts", "--wait=100ms")
	require.Error(t, err)
	require.Contains(t, output, "pending host "+absent.Name)
	f.waitForAcknowledgments(1)
	for _, connection := range []*tls.Conn{established, f.dialWithAuthority(leaked, f.Replicas[0])} {
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(testutil.Timeout)))
		_, err = io.ReadFull(connection, make([]byte, 1))
		require.False(t, err == nil || errors.Is(err, os.ErrDeadlineExceeded), "%v", err)
	}

	require.NoError(t, absent.StreamEndpoint.Unblock(partition.Both))
	version := f.commitOperations(f.Client, f.buildPortCreation("later", 0))
	require.Less(t, f.deliverPacket(f.Client), version, "the tunnel's cluster tag is unchanged")
	require.NoError(t, absent.Kill())
	output, err = f.runProgram("fabric-switch", "enroll", "--name", absent.Name, "--tunnel-address", absent.TunnelAddress.String(),
		"--credentials-directory", absent.CredentialsDirectory)
	require.NoError(t, err, output)
	require.NoError(t, absent.Start())
	f.waitForEnforcement(f.Client, version)
	f.waitForAcknowledgments(0)

	// A backup from before the rotation is restored with the current CA.
	require.NoError(t, errors.Join(f.Replicas[1].Kill(), f.Replicas[2].Kill()))
	f.recreateReplica(f.Replicas[0], "restore", earlierBackup, "--authority-directory", f.Replicas[1].DataDirectory)
	restored := f.newClient(f.Replicas[0])
	f.commitOperations(restored, client.Operation{Type: client.OperationRestoreRelease, DisconnectPorts: true})
	f.waitForEnforcement(restored, f.commitOperations(restored, revocation))
	require.Equal(t, uint64(3), f.waitForAcknowledgments(0).Step)
}
