package replica

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// A gatedLock is a read lock whose writer holds it until isOpen is closed.
type gatedLock struct {
	isOpen           chan struct{}
	acquisitionCount atomic.Int32
}

func (l *gatedLock) Lock() {
	l.acquisitionCount.Add(1)
	<-l.isOpen
}

func (*gatedLock) Unlock() {}

func TestAnyNumberOfWaitingSwitchesTakesTheStateLockTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const switchCount = 5000
		lock := &gatedLock{isOpen: make(chan struct{})}
		queue := readQueue{lock: lock}
		var readCount atomic.Int32
		var switches sync.WaitGroup
		for range switchCount {
			switches.Go(func() { queue.runRead(func() { readCount.Add(1) }) })
		}
		synctest.Wait()
		require.Zero(t, readCount.Load())
		close(lock.isOpen)
		switches.Wait()
		require.EqualValues(t, switchCount, readCount.Load())
		require.EqualValues(t, maxQueueReaderCount, lock.acquisitionCount.Load())
	})
}
