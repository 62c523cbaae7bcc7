package collection

import (
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// RunParallel calls task for each index below taskCount, on at most one goroutine per processor. It returns the first error.
func RunParallel(taskCount int, task func(index int) error) error {
	var workers errgroup.Group
	var startedCount atomic.Int64
	for range min(taskCount, runtime.GOMAXPROCS(0)) {
		workers.Go(func() (err error) {
			for index := int(startedCount.Add(1)) - 1; index < taskCount; index = int(startedCount.Add(1)) - 1 {
				if err = task(index); err != nil {
					break
				}
			}
			return err
		})
	}
	return workers.Wait()
}
