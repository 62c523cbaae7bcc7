package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"norvale.example/fabric/client"
	"norvale.example/fabric/internal/controller/backup"
	"norvale.example/fabric/internal/controller/consensus"
	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/platform/daemon"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/platform/wallclock"
	"norvale.example/fabric/internal/wire/pki"
)

// Restore creates a new cluster of one replica in directory from the backup at path. It uses no
// network. It adds an administrator token, because those in the backup may have been lost.
// The new versions exceed afterVersion, which is 0 or a version of another cluster that was restored from the same history.
// authority is nil, or the cluster's CA after a rotation that the backup precedes.
func Restore(ctx context.Context, directory string, settings Settings, path string, afterVersion uint64, authority *pki.Authority) (intent.Restore, error) {
	const maxAfterVersion = 1 << 52 // It leaves the later versions exact as JSON numbers.
	if afterVersion > maxAfterVersion {
		return intent.Restore{}, fmt.Errorf("invalid --after-version %d: expected at most %d", afterVersion, uint64(maxAfterVersion))
	}
	archive, err := daemon.RunInterruptibly(ctx, func() (backup.Archive, error) { return backup.Read(path) })
	if err != nil {
		return intent.Restore{}, err
	}
	if err := adoptAuthority(&archive, cmp.Or(authority, archive.Authority)); err != nil {
		return intent.Restore{}, err
	}
	// The new versions and ids are derived from the clock.
	now := wallclock.Now()
	if now.Before(archive.CreatedAt) {
		return intent.Restore{}, fmt.Errorf("the clock reads %s, before the backup's creation at %s: correct the clock first",
			now.Format(time.RFC3339), archive.CreatedAt.Format(time.RFC3339))
	}
	archive.State.AdvanceForRestoreAfter(now, now.Sub(archive.CreatedAt), max(archive.HighestEpoch, afterVersion))
	restore, _ := archive.State.GetLastRestore()
	if archive.State.IsReplayOnly() {
		if _, err := archive.State.Apply(new(intent.NewRaiseCommand(now))); err != nil {
			return restore, fmt.Errorf("raise the backup to feature level %d: %w", intent.MinFeatureLevel, err)
		}
	}
	return restore, createCluster(directory, settings, newCluster{
		ClusterCredentials: ClusterCredentials{Authority: archive.Authority, Token: client.NewTokenSecret()},
		tokenName:          fmt.Sprint("restore-", restore.Version),
		state:              archive.State,
		epoch:              restore.Version,
		formerMembers:      archive.Members,
		usage:              archive.Usage,
	})
}

// adoptAuthority brings the CA and the state of archive to the same step of the rotation.
func adoptAuthority(archive *backup.Archive, authority *pki.Authority) error {
	if err := archive.Authority.CheckSuccessor(authority); err != nil {
		return fmt.Errorf("the CA in --authority-directory cannot replace that of the backup: %w", err)
	}
	archive.Authority = authority
	step, phase := authority.GetStep()
	if step <= archive.State.GetAuthority().Number {
		return nil
	}
	if !archive.State.HasLevel(intent.Level4) {
		return fmt.Errorf("a rotated CA needs feature level %d, but the backup has level %d: restore it with its own CA", intent.Level4, archive.State.FeatureLevel())
	}
	archive.State.SetAuthority(intent.AuthorityStep{Number: step, Keys: authority.KeyPEM(), AwaitsHosts: phase != pki.PhasePrepared})
	return nil
}

// AcceptCopy lets the stopped replica in directory keep its Raft id after the directory was moved.
func AcceptCopy(directory string) error { return acceptDirectory(directory, false) }

// AcceptLogEnd is AcceptCopy for a log that may have lost its last records, and with them saved changes.
func AcceptLogEnd(directory string) error { return acceptDirectory(directory, true) }

func acceptDirectory(directory string, acceptsLogEnd bool) error {
	if _, err := loadSettings(directory); err != nil {
		return err
	}
	err := consensus.AcceptCopy(filepath.Join(directory, ConsensusDirectoryName), acceptsLogEnd)
	if err != nil && !errors.Is(err, durable.ErrLocked) {
		return errors.Join(err, restoreServiceOwner(directory)) // The attempt may have created files, such as the lock's.
	}
	return err
}
