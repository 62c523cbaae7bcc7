// Package parallel divides the lab's large loops among all processors.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// maxChunkSize is small because the costs of indexes are uneven: one change affects 16,000 hosts, and the next affects 2.
const maxChunkSize = 64

// ForEach calls process for each index below count, and returns the error of the lowest index. After an error, some calls are skipped.
func ForEach(count int, process func(index int) error) (lowestErr error) {
	workerCount := runtime.GOMAXPROCS(0)
	chunkSize := min(max(count/(8*workerCount), 1), maxChunkSize)
	var nextIndex atomic.Int64
	var mutex sync.Mutex
	lowestIndex := count
	runWorker := func() {
		for {
			end := int(nextIndex.Add(int64(chunkSize)))
			for index := end - chunkSize; index < min(end, count); index++ {
				if err := process(index); err != nil {
					nextIndex.Add(int64(count)) // All lower chunks are already assigned.
					mutex.Lock()
					if index < lowestIndex {
						lowestIndex, lowestErr = index, err
					}
					mutex.Unlock()
					return
				}
			}
			if end >= count {
				return
			}
		}
	}
	var group sync.WaitGroup
	for range min(workerCount, count) {
		group.Go(runWorker)
	}
	group.Wait()
	return lowestErr
}

// Run is ForEach for a process that cannot fail.
func Run(count int, process func(index int)) {
	_ = ForEach(count, func(index int) error {
		process(index)
		return nil
	})
}
