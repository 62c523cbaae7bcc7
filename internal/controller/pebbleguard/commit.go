package pebbleguard

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// If a commit fails to rotate the log, Pebble panics and then unlocks a mutex twice, which no recover survives. So during a commit,
// no error of the log or its directory may reach Pebble.

// logCategory is what Pebble creates its log files with.
const logCategory vfs.DiskWriteCategory = "pebble-wal"

// CommitBatch commits and syncs batch. It must be called within Run, and does not return if that abandons the database.
func (g *Guard) CommitBatch(batch *pebble.Batch) error {
	g.commitCount.Add(1)
	defer g.commitCount.Add(-1)
	return batch.Commit(pebble.Sync)
}

// handleBackgroundError ends a commit that may await a flush, which Pebble would repeat without a delay for as long as it fails.
func (g *Guard) handleBackgroundError(err error) {
	if g.ReportFailure(err); g.commitCount.Load() > 0 {
		g.abandon()
	}
}

// interceptError returns err only if that is nil, or no commit is in progress.
func (g *Guard) interceptError(err error) error {
	if err != nil && g.commitCount.Load() > 0 {
		g.abandonAndBlock(err)
	}
	return err
}

// An interceptingFileSystem passes the results for log files and directories through interceptError.
type interceptingFileSystem struct {
	vfs.FS
	guard *Guard
}

func (s interceptingFileSystem) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if s.guard.interceptError(err) != nil {
		return nil, err
	}
	return interceptingFile{file, s.guard}, nil
}

func (s interceptingFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != logCategory {
		return s.FS.Create(name, category)
	}
	return s.wrapFile(s.FS.Create(name, category))
}

func (s interceptingFileSystem) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return s.wrapFile(s.FS.ReuseForWrite(oldName, newName, category))
}

func (s interceptingFileSystem) OpenDir(name string) (vfs.File, error) {
	return s.wrapFile(s.FS.OpenDir(name))
}

type interceptingFile struct {
	vfs.File
	guard *Guard
}

func (f interceptingFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.guard.interceptError(err)
}

func (f interceptingFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.guard.interceptError(err)
}

func (f interceptingFile) SyncTo(length int64) (isFullSync bool, err error) {
	isFullSync, err = f.File.SyncTo(length)
	return isFullSync, f.guard.interceptError(err)
}

func (f interceptingFile) Sync() error     { return f.guard.interceptError(f.File.Sync()) }
func (f interceptingFile) SyncData() error { return f.guard.interceptError(f.File.SyncData()) }
func (f interceptingFile) Close() error    { return f.guard.interceptError(f.File.Close()) }
