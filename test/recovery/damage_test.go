package recovery_test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/lab/cluster"
	"norvale.example/fabric/internal/testutil"
)

const (
	sectorSize     = 512
	logPattern     = "state/log/*.wal"
	endMarkPattern = "state/end-mark"
)

// rewriteFiles changes the contents of the matching files of a stopped replica, and keeps their identity.
func (f *fixture) rewriteFiles(replica *cluster.Replica, pattern string, change func(contents []byte) []byte) {
	for _, path := range f.listFiles(replica, pattern) {
		contents, err := os.ReadFile(path)
		require.NoError(f.t, err)
		require.NoError(f.t, os.WriteFile(path, change(contents), 0o600))
	}
}

// captureFile returns a function that rolls the matching file back, as the rollback of a block device does.
func (f *fixture) captureFile(replica *cluster.Replica, pattern string) (rollBack func()) {
	var captured []byte
	for _, path := range f.listFiles(replica, pattern) {
		var err error
		captured, err = os.ReadFile(path)
		require.NoError(f.t, err)
	}
	return func() { f.rewriteFiles(replica, pattern, func([]byte) []byte { return captured }) }
}

func (f *fixture) requireRevocationOnAllReplicas() {
	require.NoError(f.t, f.WaitForVoters(f.t.Context(), f.Replicas...))
	for _, replica := range f.Replicas {
		f.requireRevocation(replica)
	}
}

func (f *fixture) requireRevocation(replica *cluster.Replica) {
	apiClient := f.newClient(replica)
	testutil.WaitUntil(f.t, replica.Name+" has the revocation", func() bool {
		_, err := apiClient.GetRule(f.t.Context(), tenantName, ruleName)
		require.Error(f.t, err)
		return client.HasStatus(err, http.StatusNotFound)
	})
	f.getPort(apiClient, "source")
}

// findRevocationSector returns the offset of the log's sector that holds the revocation.
func findRevocationSector(log []byte) int {
	return bytes.LastIndex(log, []byte(client.OperationRuleDelete)) / sectorSize * sectorSize
}

func TestDamageToOnlyOtherHolderLosesNoCommit(t *testing.T) {
	t.Parallel()
	truncateLog := func(log []byte) []byte { return log[:findRevocationSector(log)] }
	zeroLogEnd := func(log []byte) []byte {
		clear(log[findRevocationSector(log):])
		return log
	}
	zeroEarlierRecordToo := func(log []byte) []byte {
		clear(log[findRevocationSector(log)-sectorSize:])
		return log
	}
	erase := func([]byte) []byte { return nil }
	const restorableCase = "zeroed log end" // If it destroys only the last record, the end mark has a copy.
	for name, changes := range map[string]map[string]func([]byte) []byte{
		restorableCase:               {logPattern: zeroLogEnd},
		"several zeroed records":     {logPattern: zeroEarlierRecordToo},
		"truncated log and end mark": {logPattern: truncateLog, endMarkPattern: erase},
		"truncated snapshot":         {"state/snapshot": erase},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			holder, damaged, lagging := f.Replicas[0], f.Replicas[1], f.Replicas[2]
			require.NoError(t, errors.Join(lagging.Kill(), f.Switches[0].Kill(), f.Switches[1].Kill()))
			f.commitOperations(f.Client, revocation)
			require.NoError(t, errors.Join(damaged.Kill(), holder.Kill()))
			for pattern, change := range changes {
				f.rewriteFiles(damaged, pattern, change)
			}

			require.NoError(t, errors.Join(os.Truncate(damaged.LogFile, 0), damaged.Start(), lagging.Start()))
			const joining, current = `"role":"joining"`, "replica is current"
			f.waitForLog(damaged.Node, joining, current)
			log, err := os.ReadFile(damaged.LogFile)
			require.NoError(t, err)
			if bytes.Contains(log, []byte(current)) {
				require.Equal(t, restorableCase, name)
				f.requireRevocation(lagging)
			}
			require.NoError(t, holder.Start())
			f.requireRevocationOnAllReplicas()
		})
	}
}

func TestFirstReplicaWithTruncatedLogRejoins(t *testing.T) {
	f := newFixture(t)
	version := f.commitOperations(f.Client, revocation)
	first := f.Replicas[0]
	require.NoError(t, first.Kill())
	f.rewriteFiles(first, logPattern, func(log []byte) []byte { return log[:256] })
	require.NoError(t, first.Start())
	// A replica that elected itself would save this under a version that the cluster has used.
	singleAttempt, err := client.New(client.Config{URLs: []string{first.URL}, Token: f.Token, CAFile: f.CAFile, DisableRetry: true})
	require.NoError(t, err)
	defer singleAttempt.Close()
	require.Greater(t, f.commitOperations(singleAttempt, client.Operation{Type: client.OperationTenantCreate, Tenant: "later"}), version)
	f.requireRevocationOnAllReplicas()
}

func TestWritesResumeAfterPowerLossWithOneReplicaLost(t *testing.T) {
	f := newFixture(t)
	survivors := f.Replicas[1:]
	var rollbacks []func()
	for _, replica := range survivors {
		require.NoError(t, replica.Kill())
		rollbacks = append(rollbacks, f.captureFile(replica, endMarkPattern))
		require.NoError(t, replica.Start())
	}
	f.commitOperations(f.Client, revocation)
	for _, replica := range f.Replicas {
		require.NoError(t, replica.Kill())
	}
	for index, replica := range survivors {
		rollbacks[index]() // The last writes of the mark were not synced.
		f.rewriteFiles(replica, logPattern, func(log []byte) []byte {
			end := (len(bytes.TrimRight(log, "\x00")) + 7) / 8 * 8
			copy(log[end:], "\x00\x10\x00\x00\x00\x00\x00\x00the first bytes of a record of 4096")
			return log
		})
		require.NoError(t, replica.Start())
	}
	f.waitForEnforcement(f.Client, f.commitOperations(f.Client, f.buildPortCreation("resumed", 0)))
	for _, replica := range survivors {
		f.requireRevocation(replica)
		require.Empty(t, f.listFiles(replica, "suspect-*"))
	}
}
