package intent

import (
	"iter"
	"slices"
	"strings"

	"norvale.example/fabric/internal/controller/intent/syntax"
)

// The raise to Level4 cannot check a switch that is cut off. So it lists every host as unverified, until a replica has seen it
// with a switch of that level. A host that is registered later needs no check, because no older switch gets a table.

// maxNamedHostCount bounds the hosts that an error names.
const maxNamedHostCount = 20

func (t *transaction) listUnverifiedHosts() {
	t.addWork(workPerStep, t.CountHosts())
	t.metadata.UnverifiedHostIDs = t.getSharedTables().hosts.Keys()
}

// ListUnverifiedHostIDs returns, in order, the hosts that may run a switch of release 0.3.0. The slice is immutable.
func (s *State) ListUnverifiedHostIDs() []uint64 { return s.metadata.UnverifiedHostIDs }

// verifyHosts also drops the hosts that are decommissioned.
func (s *State) verifyHosts(hostIDs []uint64) {
	s.metadata.UnverifiedHostIDs = s.listRemainingHosts(s.metadata.UnverifiedHostIDs, hostIDs)
}

// checkSwitchesUpgraded refuses feature while one of hostIDs may run a switch of release 0.3.0, unless that host is fenced.
func (t *transaction) checkSwitchesUpgraded(field, feature string, hostIDs iter.Seq[uint64]) *Error {
	if observe(t.State, readKey{subject: "verification of all hosts"}, func(s *State) bool { return len(s.metadata.UnverifiedHostIDs) == 0 }) {
		return nil
	}
	if err := t.requireWholeState(); err != nil {
		return err
	}
	var names []string
	for hostID := range hostIDs {
		t.addWork(workPerStep, 1)
		_, isUnverified := slices.BinarySearch(t.metadata.UnverifiedHostIDs, hostID)
		if host := t.GetHostByID(hostID); isUnverified && host != nil && !host.Fenced {
			names = append(names, host.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	if t.actor.IsTenant() {
		return syntax.NewError(CodeStateConflict, field, "%s needs newer switches on hosts that it concerns: the provider must upgrade them", feature)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	return syntax.NewError(CodeStateConflict, field,
		"%s needs switches of release 0.4.0, but %d hosts have not connected with one since the feature level was raised: upgrade or fence %s",
		feature, len(names), strings.Join(names[:min(len(names), maxNamedHostCount)], ", "))
}
