package flowtable

// maxDependencyCount covers the local endpoint's segment and one peer's.
const maxDependencyCount = 2

// A Dependency is the revision at which a decision consulted a segment. Revision is 0 if the table lacked the segment.
type Dependency struct {
	NetworkID, Revision uint64
}

// Dependencies lists the segments that a decision consulted. The unused elements are zero.
type Dependencies [maxDependencyCount]Dependency

// consultSegment returns a network's segment, or nil, and adds it to dependencies. A decision must do so for each segment that it reads.
func (t *Table) consultSegment(networkID uint64, dependencies *Dependencies) *segment {
	index := 0
	for dependencies[index].NetworkID != 0 && dependencies[index].NetworkID != networkID {
		index++
	}
	installed, _ := t.segments.Get(networkID)
	dependencies[index] = Dependency{networkID, installed.getRevision()}
	return installed
}

// getRevision returns 0 if s is nil.
func (s *segment) getRevision() uint64 {
	if s == nil {
		return 0
	}
	return s.revision
}

// IsCurrent reports whether t would repeat the decision that has these
// dependencies. It is false after DropUnknownPort, which depends on every segment.
func (t *Table) IsCurrent(dependencies *Dependencies) bool {
	for _, dependency := range dependencies {
		if dependency.NetworkID == 0 {
			break
		}
		if installed, _ := t.segments.Get(dependency.NetworkID); installed.getRevision() != dependency.Revision {
			return false
		}
	}
	return dependencies[0].NetworkID != 0
}
