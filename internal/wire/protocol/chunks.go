package protocol

import "iter"

// ChunkSize is the largest update chunk that a replica sends, in bytes. With its header it fills four TLS records.
const ChunkSize = 64<<10 - 64

// SplitUpdates divides the concatenation of updates into chunks, without copying. It yields the parts of each chunk, in a list that
// is valid until the next.
func SplitUpdates(updates [][]byte) iter.Seq[[][]byte] {
	return func(yield func([][]byte) bool) {
		var parts [][]byte
		freeSize := ChunkSize
		for _, update := range updates {
			for len(update) > 0 {
				size := min(len(update), freeSize)
				parts, update, freeSize = append(parts, update[:size]), update[size:], freeSize-size
				if freeSize == 0 {
					if !yield(parts) {
						return
					}
					parts, freeSize = parts[:0], ChunkSize
				}
			}
		}
		if len(parts) > 0 {
			yield(parts)
		}
	}
}
