package replica

import (
	"github.com/zeebo/xxh3"

	"norvale.example/fabric/internal/controller/intent"
)

func (r *Replica) findTableOrigin(table collectedTable) (origin intent.TableOrigin) {
	var hash intent.VersionHash
	if claim, isAuthentic := r.witnesses.decodeClaim(table.witness); isAuthentic && claim.version == table.version {
		hash = claim.hash
	}
	r.ReadLocal(func(state *intent.State) {
		origin = state.FindTableOrigin(table.version, hash, xxh3.Hash(table.witness))
	})
	return origin
}

// hasMissedVersion reports whether the backup has version, and the installed table precedes it and is not known to have a lost change.
func (t *hostTables) hasMissedVersion(state *intent.State, version uint64) bool {
	restore, _ := state.GetLastRestore()
	return t.origin != intent.OriginLost && t.difference.InstalledVersion < version && version <= restore.BackupVersion
}
