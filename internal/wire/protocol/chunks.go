package protocol

import "iter"

// ChunkSize is the largest update chunk that a replica sends, in bytes. With its header it fills four TLS records.
const ChunkSize = 64<<10 - 64

// SplitUpdates returns the concatenation of updates in chunks. Each chunk is valid until the next.
func SplitUpdates(updates [][]byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var chunk []byte
		for _, update := range updates {
			for len(update) > 0 {
				count := min(len(update), ChunkSize-len(chunk))
				part := update[:count]
				update = update[count:]
				if count < ChunkSize { // Only a chunk that spans several updates, or the last one, is copied.
					chunk = append(chunk, part...)
					part = chunk
				}
				if len(part) == ChunkSize {
					if !yield(part) {
						return
					}
					chunk = chunk[:0]
				}
			}
		}
		if len(chunk) > 0 {
			yield(chunk)
		}
	}
}
