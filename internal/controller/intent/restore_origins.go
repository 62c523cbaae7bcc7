package intent

import "slices"

// A TableOrigin is the relation of a switch's table to a restored state. A version number alone does not show it, because
// the numbers of lost commits are used again.
type TableOrigin int

const (
	// OriginUnknown means that the backup or the table has no hash for the table's version.
	OriginUnknown TableOrigin = iota
	// OriginBackup means that the backup includes every change in the table.
	OriginBackup
	// OriginLost means that the table has a version that the backup lacks.
	OriginLost
)

// retainBackupEvidence keeps what FindTableOrigin needs of a backup that is about to be restored.
func (s *State) retainBackupEvidence() {
	if !s.HasLevel(Level3) {
		return
	}
	m := &s.metadata.Machines
	m.backupChains = append(slices.Clip(m.backupChains), s.hashChain)
	for _, fault := range m.faults {
		if fault.Reason == ReasonDiverged {
			m.divergedCommitProofChecksums = append(slices.Clip(m.divergedCommitProofChecksums), fault.CommitProofChecksum)
		}
	}
}

// IsLevel3BackupHeld reports whether the restore of a backup that had Level3 awaits its release.
func (s *State) IsLevel3BackupHeld() bool { return len(s.metadata.Machines.backupChains) > 0 }

// FindTableOrigin judges a table of version. hash is 0 if the table's commit proof has none.
func (s *State) FindTableOrigin(version uint64, hash VersionHash, commitProofChecksum uint64) TableOrigin {
	m := &s.metadata.Machines
	if s.checkVersionExists(version) != nil || slices.Contains(m.divergedCommitProofChecksums, commitProofChecksum) {
		return OriginLost
	}
	for _, chain := range m.backupChains {
		switch expected := chain.GetHash(version); {
		case expected == 0 || hash == 0:
		case expected == hash:
			return OriginBackup
		default:
			return OriginLost
		}
	}
	return OriginUnknown
}

// HasReleasedRestoreBetween reports whether the version of a released restore is above afterVersion and at most lastVersion.
func (s *State) HasReleasedRestoreBetween(afterVersion, lastVersion uint64) bool {
	return slices.ContainsFunc(s.metadata.Restores, func(restore Restore) bool {
		return restore.Released && afterVersion < restore.Version && restore.Version <= lastVersion
	})
}

// GetLastNetworkChange returns the last version that changed a network, or 0 for a deleted one that no host may hold.
func (s *State) GetLastNetworkChange(networkID uint64) uint64 {
	last := s.lastChanges.deletedNetworks[networkID]
	if network := s.GetNetworkByID(networkID); network != nil {
		last, _ = s.lastChanges.networks.Get(networkVersion{tenantID: network.TenantID, networkID: networkID})
	}
	return last.version
}
