package scheduler

// memoryUse is the state of one member of a memoryGroup.
type memoryUse struct {
	queueSize int
	// groupIndex is valid if queueSize > 0.
	groupIndex int
}

func (m *memoryUse) getMemoryUse() *memoryUse { return m }

// A memoryGroup holds the tenants, or one tenant's ports, that use queue memory.
type memoryGroup[T interface{ getMemoryUse() *memoryUse }] struct {
	members   []T
	totalSize int
	// searchIndex is where the last search ended, so that repeated searches do not rescan the same members.
	searchIndex int
}

func (g *memoryGroup[T]) addSize(member T, difference int) {
	use := member.getMemoryUse()
	if use.queueSize == 0 {
		use.groupIndex = len(g.members)
		g.members = append(g.members, member)
	}
	use.queueSize += difference
	g.totalSize += difference
	if use.queueSize == 0 {
		last := g.members[len(g.members)-1]
		last.getMemoryUse().groupIndex = use.groupIndex
		g.members[use.groupIndex] = last
		g.members = g.members[:len(g.members)-1]
	}
}

// selectVictim returns a member that uses at least the mean size: requester, if it does. The group must not be empty.
func (g *memoryGroup[T]) selectVictim(requester T) T {
	victim := requester
	for victim.getMemoryUse().queueSize*len(g.members) < g.totalSize {
		g.searchIndex = (g.searchIndex + 1) % len(g.members)
		victim = g.members[g.searchIndex]
	}
	return victim
}
