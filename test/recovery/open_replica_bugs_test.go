package recovery_test

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/testutil"
)

// hasRevocation waits until replica commits a transaction, and reports whether its state then lacks the rule.
func (f *fixture) hasRevocation(replica *cluster.Replica) (isRevoked bool) {
	apiClient := f.newClient(replica)
	f.commitOperations(apiClient, client.Operation{Type: client.OperationTenantCreate, Tenant: "later"})
	testutil.WaitUntil(f.t, replica.Name+" answers a read", func() bool {
		_, err := apiClient.GetRule(f.t.Context(), tenantName, ruleName)
		isRevoked = client.HasStatus(err, http.StatusNotFound)
		return err == nil || isRevoked
	})
	return isRevoked
}

func TestKnownBugReplicaDiskRollbackLosesCommit(t *testing.T) {
	f := newFixture(t)
	r := f.rollBackRevocation()
	require.NoError(t, errors.Join(f.Switches[0].Kill(), f.Switches[1].Kill(), r.lagging.Start(), r.rolledBack.Start()))
	testutil.ExpectKnownBug(t, "replica-disk-rollback-loses-commit", f.hasRevocation(r.lagging))
}

// The two clusters never run at the same time, which to each of them equals a partition.
func TestKnownBugUnreachableFormerReplicasCommit(t *testing.T) {
	f := newFixture(t)
	restored, former := f.Replicas[0], f.Replicas[1:]
	path, _ := f.saveBackup(f.Client, client.SnapshotOptions{})
	// The reads and the commit make both former replicas learn and store the commit of their promotion to voters.
	for _, replica := range former {
		f.getPort(f.newClient(replica), "source")
	}
	require.NoError(t, restored.Kill())
	f.commitOperations(f.newClient(former...), f.buildPortCreation("late", 0))
	require.NoError(t, errors.Join(f.Switches[0].Kill(), f.Switches[1].Kill(), former[0].Kill(), former[1].Kill()))
	f.recreateReplica(restored, "restore", path)
	restoredClient := f.newClient(restored)
	result, err := restoredClient.FenceFormerReplicas(t.Context())
	require.NoError(t, err)
	require.Len(t, result.Unreachable, len(former))
	f.commitOperations(restoredClient, client.Operation{Type: client.OperationRestoreRelease, DisconnectPorts: true})

	require.NoError(t, errors.Join(restored.Kill(), former[0].Start(), former[1].Start()))
	f.commitOperations(f.newClient(former...), revocation)
	require.NoError(t, errors.Join(former[0].Kill(), former[1].Kill(), restored.Start()))
	testutil.ExpectKnownBug(t, "unreachable-former-replicas-commit", f.hasRevocation(restored))
}
