package replica

import (
	"cmp"
	"context"

	"norvale.example/fabric/internal/controller/intent"
)

// FindReenrolledHost returns the named host if several machines can have a table of it, and otherwise nil.
func (r *Replica) FindReenrolledHost(hostName string) *intent.Host {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if host := r.state.FindHost(hostName); host != nil && !r.state.HasEnrolledAtMostOnce(host) {
		return host
	}
	return nil
}

// GetMinTableVersion returns the lowest version by which the machine that has just enrolled as host may forward. Another machine may
// have acknowledged that version for the host. previous is the result of FindReenrolledHost before the enrollment.
func (r *Replica) GetMinTableVersion(ctx context.Context, host, previous *intent.Host) uint64 {
	if previous == nil {
		return 0
	}
	var installation intent.Installation
	var restore intent.Restore
	var enrollmentBound uint64
	var isRecorded, isHeld bool
	r.ReadLocal(func(state *intent.State) {
		installation, isRecorded = state.GetInstallation(host.ID)
		restore, _ = state.GetLastRestore()
		isHeld, enrollmentBound = state.IsRestoreHeld(), state.GetEnrollmentBound(previous)
	})
	if isHeld { // Every version from the restore on awaits the host, so a machine that the backup lacks needs no bound.
		if !isRecorded { // A change during the hold overwrites the versions that the host has in the backup.
			return min(enrollmentBound, restore.BackupVersion)
		}
		return installation.Version
	}
	if version := r.ConfirmVersions(ctx, []uint64{host.ID}).GetVersion(host.ID); version != nil {
		return *version
	}
	if isRecorded {
		return installation.Version
	}
	// The enrollment's version exceeds every acknowledgment that the replicas have forgotten. Feature level 1 stored it only in host.Version.
	return cmp.Or(host.EnrolledVersion, host.Version)
}
