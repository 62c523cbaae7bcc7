package datapath

import "time"

const (
	// A frame is one unit of work, and one more for each workUnitSize bytes.
	workUnitSize = 4 << 10
	// clockReadInterval is in units of work. Reading the clock costs about 3% of one unit.
	clockReadInterval = 8
)

var clockStart = time.Now()

func readMonotonicClock() time.Duration { return time.Since(clockStart) }

// A workTimer measures a worker's time without reading the clock for every frame.
type workTimer struct {
	readClock func() time.Duration
	// now is the last reading, and workCount the units of work since.
	now       time.Duration
	workCount int
}

func (t *workTimer) update() time.Duration {
	t.now, t.workCount = t.readClock(), 0
	return t.now
}

func (t *workTimer) addWork(frameSize int) {
	t.workCount += 1 + frameSize/workUnitSize
	if t.workCount >= clockReadInterval {
		t.update()
	}
}

// finishWork makes now include all added work.
func (t *workTimer) finishWork() {
	if t.workCount > 0 {
		t.update()
	}
}
