package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// never is later than all recorded times. Adding time bounds to it does not overflow.
const never = time.Duration(math.MaxInt64 / 2)

// An observation says that something had reached a version at a time.
type observation struct {
	at      time.Duration
	version uint64
}

// A progress is a sequence of observations with nondecreasing times and increasing versions.
type progress []observation

// newProgress returns the running maximum of observations, which it overwrites.
func newProgress(observations []observation) progress {
	slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.at, b.at) })
	p := observations[:0]
	for _, o := range observations {
		if len(p) == 0 || o.version > p[len(p)-1].version {
			p = append(p, o)
		}
	}
	return p
}

// getVersion returns the highest version observed up to the given time, or 0.
func (p progress) getVersion(at time.Duration) uint64 {
	if count := sort.Search(len(p), func(index int) bool { return p[index].at > at }); count > 0 {
		return p[count-1].version
	}
	return 0
}

// getTime returns the first time at which version or a higher one was observed, or never.
func (p progress) getTime(version uint64) time.Duration {
	if index := p.findIndex(version); index < len(p) {
		return p[index].at
	}
	return never
}

// findIndex returns the index of the first observation of version or a higher one, or len(p).
func (p progress) findIndex(version uint64) int {
	return sort.Search(len(p), func(index int) bool { return p[index].version >= version })
}

// countUpTo returns the number of sortedVersions that are at most version.
func countUpTo(sortedVersions []uint64, version uint64) int {
	return sort.Search(len(sortedVersions), func(index int) bool { return sortedVersions[index] > version })
}
