package restore

import (
	"github.com/zeebo/xxh3"

	"norvale.example/fabric/internal/controller/intent"
)

func (r *Reporter) findTableOrigin(table collectedTable) (origin intent.TableOrigin) {
	hash := r.replica.GetProvenHash(table.commitProof, table.version)
	r.replica.ReadLocal(func(state *intent.State) {
		origin = state.FindTableOrigin(table.version, hash, xxh3.Hash(table.commitProof))
	})
	return origin
}

// hasMissedVersion reports whether the backup has version, and the installed table precedes it. If the table has a lost
// change, only a released restore between the two shows that order.
func (t *hostTables) hasMissedVersion(state *intent.State, version uint64) bool {
	restore, _ := state.GetLastRestore()
	isComparable := t.origin != intent.OriginLost || state.HasReleasedRestoreBetween(t.Difference.InstalledVersion, version)
	return isComparable && t.Difference.InstalledVersion < version && version <= restore.BackupVersion
}
