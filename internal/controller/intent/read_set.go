package intent

import "norvale.example/fabric/internal/controller/intent/syntax"

// A readKey names a value outside the tenant of a fork.
type readKey struct {
	subject string
	id      uint64
	name    string
}

// A readSet holds all that a fork has read outside its tenant. Its preparation is valid in any state in which each read holds.
type readSet map[readKey]recordedRead

type recordedRead struct {
	value any
	holds func(current *State) bool
}

func (r readSet) holdsIn(current *State) bool {
	for _, read := range r { // The order does not affect the result.
		if !read.holds(current) {
			return false
		}
	}
	return true
}

// observe returns read(s) for a value outside the current tenant. On a fork it reads the origin as of the fork's creation, and
// adds the value to the read set. There, read may use only the shared tables and the metadata, unless recordRead has stored key.
// The fork must not write what it reads.
func observe[V comparable](s *State, key readKey, read func(*State) V) V {
	if s.fork == nil {
		return read(s)
	}
	return recordRead(s.fork.reads, s.fork.outside, key, read)
}

// recordRead returns the value that reads has for key. If there is none, it first stores that of read in source.
func recordRead[V comparable](reads readSet, source *State, key readKey, read func(*State) V) V {
	if recorded, exists := reads[key]; exists {
		return recorded.value.(V)
	}
	value := read(source)
	reads[key] = recordedRead{value, func(current *State) bool { return read(current) == value }}
	return value
}

// requireAtApply makes the preparation of a fork depend on a condition that is no equality.
func (f *forkContext) requireAtApply(key readKey, holds func(current *State) bool) {
	f.reads[key] = recordedRead{holds: holds}
}

// getSharedTables is for every use of the shared tables that observe does not record. It voids the results of a fork, so the
// applier executes the transaction.
func (s *State) getSharedTables() *sharedTables {
	if s.fork == nil {
		return s.shared
	}
	s.fork.isInsufficient = true
	return s.fork.outside.shared
}

// IsInsufficient reports whether s is a fork whose results are void, because they need the whole state.
func (s *State) IsInsufficient() bool { return s.fork != nil && s.fork.isInsufficient }

// requireWholeState returns an error, which only ends the transaction, if s is a fork.
func (s *State) requireWholeState() *Error {
	if s.fork == nil {
		return nil
	}
	s.fork.isInsufficient = true
	return syntax.NewError(CodeStateConflict, "", "the transaction depends on the state outside tenant %q", s.fork.tenant.Name)
}
