// Package parallel divides the lab's large loops among all processors.
package parallel

import (
	"cmp"
	"runtime"
	"sync"
)

// ForEach calls process for each index below count, and returns the error of the lowest index. After an error, some calls are skipped.
func ForEach(count int, process func(index int) error) error {
	errs := make([]error, runtime.GOMAXPROCS(0))
	var group sync.WaitGroup
	for worker := range errs {
		group.Go(func() {
			for index := count * worker / len(errs); index < count*(worker+1)/len(errs); index++ {
				if err := process(index); err != nil {
					errs[worker] = err
					return
				}
			}
		})
	}
	group.Wait()
	return cmp.Or(errs...)
}
