package compiler

import (
	"slices"

	"norvale.example/fabric/internal/controller/intent"
	"norvale.example/fabric/internal/wire/flowtable"
)

// preparedSegments is the value of intent.Change.Compiled, by network id.
type preparedSegments map[uint64]*SegmentChange

// hasBase reports whether s is a change of entries. A fence changes segments without changing their tenant.
func (s *SegmentChange) hasBase(entries *flowtable.EntrySet) bool {
	return s.Previous == entries || s.Previous.Len()+entries.Len() == 0
}

// Fork returns a Compiler of the result of intent.State.ForkForTransaction, or nil. It needs no lock afterwards.
func (c *Compiler) Fork(command *intent.Command) *Compiler {
	state := c.state.ForkForTransaction(command)
	if state == nil {
		return nil
	}
	c.WaitForBackgroundTask()
	fork := &Compiler{state: state, segments: map[uint64]segment{}}
	for networkID := range state.NetworkIDs() {
		fork.segments[networkID] = c.segments[networkID]
	}
	return fork
}

// Prepare extends intent.State.Prepare to the segments, for a result of Fork. It returns the work that it did.
func (c *Compiler) Prepare(command *intent.Command) intent.Work {
	if change := c.state.Prepare(command); change != nil {
		prepared := preparedSegments{}
		// A fork lacks the provider's segments, so the applier compiles those.
		own := *change
		own.Networks = slices.DeleteFunc(slices.Clone(change.Networks), func(n intent.NetworkChange) bool { return flowtable.IsProviderSegment(n.NetworkID) })
		for _, segment := range c.Compile(&own) {
			prepared[segment.NetworkID] = &segment
		}
		change.Compiled = prepared
	}
	return c.state.GetWork()
}
