package raftstore

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"go.etcd.io/raft/v3/raftpb"

	"norvale.example/fabric/internal/controller/consensus/recordlog"
	"norvale.example/fabric/internal/platform/durable"
	"norvale.example/fabric/internal/platform/wallclock"
)

// A SuspectError says why the stored state must not be used although it is readable.
type SuspectError struct {
	FormatVersion int    `json:"format_version"`
	Reason        string `json:"reason"`
	// MinimumEpoch keeps a replica from rejoining the cluster that a restore superseded.
	MinimumEpoch uint64 `json:"minimum_epoch"`
	// Retirement is the committed position and membership with which a peer showed that the Raft id is retired.
	// That peer may crash before it stores them, and would then wait for this replica's vote.
	Retirement *Header `json:"retirement,omitzero"`
}

func (e *SuspectError) Error() string { return "stored state is suspect: " + e.Reason }

// MarkSuspect makes Open return suspicion until Create replaces the state.
func MarkSuspect(directory *durable.Directory, suspicion SuspectError) error {
	suspicion.FormatVersion = formatVersion
	encoded, err := json.Marshal(suspicion)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(getStatePath(directory), suspectName), encoded, 0o600)
}

// HasState reports whether directory holds Raft state, usable or not.
func HasState(directory *durable.Directory) bool {
	_, err := os.Stat(getStatePath(directory))
	return !errors.Is(err, os.ErrNotExist)
}

// IsDiskFull reports whether directory has no room for a file of minFreeSize bytes. Unlike statfs, a write also meets quotas.
func IsDiskFull(directory *durable.Directory) bool {
	const minFreeSize = 1 << 20
	path := filepath.Join(directory.Path(), temporaryPrefix+"probe")
	defer os.Remove(path)
	err := os.WriteFile(path, make([]byte, minFreeSize), 0o600)
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// Create stores the initial state of the replica with id, and consumes the staged snapshot. Existing
// state is renamed, never deleted.
func Create(directory *durable.Directory, id uint64, snapshot *Snapshot) error {
	return replaceState(directory, State{ID: id}, nil, snapshot)
}

func replaceState(directory *durable.Directory, state State, entries []*raftpb.Entry, snapshot *Snapshot) (err error) {
	defer func() { err = wrapStorageError(err) }()
	defer snapshot.Discard()
	path, err := os.MkdirTemp(directory.Path(), temporaryPrefix)
	if err != nil {
		return err
	}
	defer os.RemoveAll(path)
	store := &Store{path: path}
	if store.log, err = recordlog.Create(directory, filepath.Join(path, logName)); err != nil {
		return err
	}
	if err = store.Append(state, entries); err == nil {
		err = store.InstallSnapshot(snapshot)
	}
	if err := errors.Join(err, store.Close()); err != nil {
		return err
	}
	if HasState(directory) {
		name := suspectName + wallclock.Now().UTC().Format("-20060102T150405.000000Z")
		if err := os.Rename(getStatePath(directory), filepath.Join(directory.Path(), name)); err != nil {
			return err
		}
	}
	return renameDurably(path, getStatePath(directory))
}

// prepareDirectory deletes temporary files, and fails unless there is state that is not suspect.
func prepareDirectory(directory *durable.Directory) error {
	files, err := os.ReadDir(directory.Path())
	for _, file := range files {
		if strings.HasPrefix(file.Name(), temporaryPrefix) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory.Path(), file.Name())))
		}
	}
	if err != nil {
		return err
	}
	if err := checkState(directory); err != nil {
		return err
	}
	return durable.SyncDirectory(directory.Path())
}

func checkState(directory *durable.Directory) error {
	if !HasState(directory) {
		return ErrEmpty
	}
	encoded, err := os.ReadFile(filepath.Join(getStatePath(directory), suspectName))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	suspicion := &SuspectError{}
	if err := json.Unmarshal(encoded, suspicion); err != nil {
		suspicion.Reason = "unreadable marker: " + err.Error()
	}
	return suspicion
}

func getStatePath(directory *durable.Directory) string {
	return filepath.Join(directory.Path(), stateName)
}

func renameDurably(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return durable.SyncDirectory(filepath.Dir(newPath))
}
