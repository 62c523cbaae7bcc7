package pathmtu

import "slices"

const (
	// intervalCount is the number of parts into which a round divides the remaining range.
	intervalCount = 8
	// confirmationCount is the number of rounds in which a new MTU must pass while one byte more does not.
	// Random loss drops those two probes alike, so it is not mistaken for a smaller MTU.
	confirmationCount = 5
	maxRoundCount     = 24
	// maxSilentRoundCount ends the search for a peer that is down.
	maxSilentRoundCount = 2
)

// A roundFunc sends a probe of each length, in the given descending order, and returns the largest answered length, or 0.
type roundFunc func(lengths []int) (largestAnswered int)

// searchMTU returns the largest length from MinMTU to limit that reaches the peer, or 0 if the answers do not prove one.
// If that length is limit or expected, one round suffices.
func searchMTU(limit, expected int, runRound roundFunc) int {
	lengths := []int{limit, expected + 1, expected, MinMTU}
	var passed, confirmedCount, silentCount int
	for range maxRoundCount {
		lengths = slices.DeleteFunc(lengths, func(length int) bool { return length > limit })
		slices.SortFunc(lengths, func(a, b int) int { return b - a })
		lengths = slices.Compact(lengths)
		answered := runRound(lengths)
		if answered == 0 {
			silentCount++
			if silentCount == maxSilentRoundCount {
				return 0
			}
			continue
		}
		if answered > passed {
			passed, confirmedCount = answered, 0
		}
		if answered == passed && slices.Contains(lengths, passed+1) {
			confirmedCount++
		}
		if passed >= limit || confirmedCount == confirmationCount || confirmedCount > 0 && passed == expected {
			return passed
		}
		lengths = listNextLengths(lengths, passed, limit)
	}
	return 0
}

// listNextLengths divides the range between passed and the next larger of the previous lengths.
// It repeats limit, whose probe may have been lost by chance.
func listNextLengths(previous []int, passed, limit int) []int {
	failed := limit
	for _, length := range previous {
		if length > passed {
			failed = length
		}
	}
	lengths := []int{limit, passed + 1}
	for index := range intervalCount + 1 {
		lengths = append(lengths, passed+(failed-passed)*index/intervalCount)
	}
	return lengths
}
