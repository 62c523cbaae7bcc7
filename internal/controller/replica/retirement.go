package replica

import "norvale.example/fabric/internal/controller/intent"

func (s targetSource) IsRetired(machine intent.Machine, version uint64, commitProof []byte) (isRetired bool) {
	s.readForSwitch(func() {
		isRetired = !s.state.IsRegistered(machine) && version <= s.state.Version() && s.wasDeclaredStopped(machine, version, commitProof)
	})
	return isRetired
}

// wasDeclaredStopped judges an unregistered machine by the version and the commit proof of its table. It requires r.mutex.
func (r *Replica) wasDeclaredStopped(machine intent.Machine, version uint64, commitProof []byte) bool {
	return r.state.IsRetired(machine, version) || r.state.IsDecommissioned(machine) && !r.isFromLaterRestore(commitProof)
}
