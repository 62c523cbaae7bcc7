package recovery_test

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/testutil"
)

func TestFullDisksOfMajorityRefuseWritesAndRecover(t *testing.T) {
	f := newFixture(t)
	for _, replica := range f.Replicas[:2] {
		require.NoError(t, replica.LimitFileSize(0))
	}
	singleAttempt, err := client.New(client.Config{URLs: f.GetURLs(), Token: f.Token, CAFile: f.CAFile, DisableRetry: true})
	require.NoError(t, err)
	defer singleAttempt.Close()
	for _, replica := range f.Replicas[:2] {
		f.waitForStatus(replica, "reports its full disk", func(status client.ReplicaStatus) bool {
			_, err := singleAttempt.Commit(t.Context(), f.buildPortCreation("unsaved", 0))
			require.Error(t, err)
			return status.Role == "storage_failed" && strings.Contains(status.Detail, "file too large")
		})
	}
	for _, replica := range f.Replicas[:2] {
		require.NoError(t, replica.LimitFileSize(math.MaxUint64))
	}
	f.waitForEnforcement(f.Client, f.commitOperations(f.Client, revocation))
	require.NoError(t, f.WaitForVoters(t.Context(), f.Replicas...))
	require.Empty(t, f.listFiles(f.Replicas[0], "suspect-*"))
}

// A rollback is a stopped cluster in which only holder has the last commits.
type rollback struct {
	holder, rolledBack, lagging *cluster.Replica
}

// rollBackRevocation commits a revocation on two replicas, and then rolls back the disk of one.
func (f *fixture) rollBackRevocation() (r rollback) {
	r = rollback{holder: f.Replicas[0], rolledBack: f.Replicas[1], lagging: f.Replicas[2]}
	require.NoError(f.t, r.rolledBack.Kill())
	rollBackLog, rollBackEndMark := f.captureFile(r.rolledBack, logPattern), f.captureFile(r.rolledBack, endMarkPattern)
	f.commitOperations(f.Client, f.buildPortCreation("shared", 0))
	// The two never run together, so the lagging replica has no evidence of the rollback.
	require.NoError(f.t, errors.Join(r.lagging.Kill(), r.rolledBack.Start()))

	holderClient := f.newClient(r.holder)
	f.commitOperations(holderClient, revocation)
	// The record of this transaction stores the revocation's commit index.
	f.waitForEnforcement(holderClient, f.commitOperations(holderClient, f.buildPortCreation("last", 0)))
	require.NoError(f.t, errors.Join(r.holder.Kill(), r.rolledBack.Kill()))
	rollBackLog()
	rollBackEndMark()
	return r
}

func TestSwitchesProveBlockRollback(t *testing.T) {
	f := newFixture(t)
	r := f.rollBackRevocation()
	require.NoError(t, r.lagging.Start())
	f.waitForStatus(r.lagging, "has heard from a switch", func(status client.ReplicaStatus) bool {
		return strings.Contains(status.Detail, "witness")
	})
	require.NoError(t, r.rolledBack.Start())
	f.waitForRole(r.rolledBack, "candidate", "learner")
	lagging, err := client.New(client.Config{
		URLs: []string{r.lagging.URL}, Token: f.Token, CAFile: f.CAFile, RetryTimeout: 2 * time.Second,
	})
	require.NoError(t, err)
	defer lagging.Close()
	_, err = lagging.Commit(t.Context(), f.buildPortCreation("refused", 0))
	require.Error(t, err)

	require.NoError(t, r.holder.Start())
	f.requireRevocationOnAllReplicas()
}

func TestRollbackWithoutCommitProofIsReportedAfterwards(t *testing.T) {
	f := newFixture(t)
	r := f.rollBackRevocation()
	require.NoError(t, errors.Join(f.Switches[0].Kill(), f.Switches[1].Kill(), r.lagging.Start(), r.rolledBack.Start()))
	f.commitOperations(f.Client, f.buildPortCreation("diverged", 0))
	// A read shows that a replica knows of the commit.
	f.getPort(f.newClient(r.lagging), "diverged")
	f.getPort(f.newClient(r.rolledBack), "diverged")

	require.NoError(t, r.holder.Start())
	testutil.WaitUntil(t, "the holder exits", func() bool { return !r.holder.IsRunning() })
	require.ErrorContains(t, r.holder.CheckExit(), "committed histories diverge")
	require.NoError(t, errors.Join(r.holder.Start(), f.WaitForVoters(t.Context(), f.Replicas...)))
	require.NotEmpty(t, f.listFiles(r.holder, "suspect-*/log/*.wal"))
}
