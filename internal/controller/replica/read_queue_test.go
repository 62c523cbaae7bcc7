package replica

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

func TestPanicOfAReadReachesItsCallerAndReleasesTheLock(t *testing.T) {
	var mutex sync.RWMutex
	queue := readQueue{lock: mutex.RLocker()}
	require.PanicsWithValue(t, "read", func() { queue.runRead(func() { panic("read") }) })
	require.True(t, mutex.TryLock())
}

func TestResyncsFollowABacklogButAreNotStarvedByIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queues readQueues
		measureWait := func(transactionCount int, duration time.Duration) time.Duration {
			startTime := time.Now()
			var applier sync.WaitGroup
			defer applier.Wait()
			applier.Go(func() {
				for ; time.Since(startTime) < duration; time.Sleep(backlogPollInterval) {
					queues.recordBatch(transactionCount)
				}
			})
			synctest.Wait()
			queues.waitForBacklog()
			return time.Since(startTime)
		}
		require.Zero(t, measureWait(minBacklogCount-1, time.Second))
		require.InDelta(t, 50*time.Millisecond+backlogMemory, measureWait(minBacklogCount, 50*time.Millisecond), float64(backlogPollInterval))
		require.Equal(t, maxBacklogWait, measureWait(minBacklogCount, time.Second))
	})
}
