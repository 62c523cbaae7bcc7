package protocol

import "iter"

// ChunkSize is the largest update chunk that a replica sends, in bytes. With its header it fills four TLS records.
const ChunkSize = 64<<10 - 64

// SplitUpdates returns the concatenation of updates in chunks. Each chunk is valid until the next.
func SplitUpdates(updates [][]byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		chunk := make([]byte, 0, ChunkSize)
		for _, update := range updates {
			for len(update) > 0 {
				if len(chunk) == ChunkSize {
					if !yield(chunk) {
						return
					}
					chunk = chunk[:0]
				}
				count := min(len(update), ChunkSize-len(chunk))
				chunk = append(chunk, update[:count]...)
				update = update[count:]
			}
		}
		if len(chunk) > 0 {
			yield(chunk)
		}
	}
}
