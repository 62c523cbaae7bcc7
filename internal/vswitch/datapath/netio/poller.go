package netio

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"norvale.example/fabric/internal/platform/linux"
)

const (
	initialEventCount = 8
	wakeToken         = 0
	// maxShortWait is the longest gap between packets that counts as sustained traffic.
	maxShortWait = 400 * time.Microsecond
	// From minBusyScore on, an idle worker polls for pollTimePerScore for each point. The longest time,
	// 1 ms, spans the gaps of a paced TCP stream. Waking the receiver in each took a tenth of the sender's time.
	minBusyScore, maxBusyScore = 8, 32
	pollTimePerScore           = time.Millisecond / maxBusyScore
	// minBulkByteCount is enough work to justify a wake-up. TCP's initial window exceeds it, so pauses do not limit a transfer.
	minBulkByteCount = 8 << 10
)

// A Handler does a bounded amount of work, and reports whether more remains. tokens has those of all readable descriptors.
type Handler func(tokens []uint64) (hasMore bool)

// A Poller calls a Handler, on one goroutine, while descriptors are readable or the Handler has work.
type Poller struct {
	// ReportStarvation, if set, is called repeatedly while the thread of RunDedicated lacks CPU time.
	ReportStarvation func()

	epollFD int
	// wakeFD is an eventfd and timerFD a timerfd. Both are edge-triggered and never read.
	wakeFD, timerFD int
	isStopped       atomic.Bool
	events          []unix.EpollEvent
	tokens          []uint64
	// byteCount is the work since the thread last had a chance to pause.
	byteCount int
	// runStartTime is when the thread last returned from a sleep or a yield.
	runStartTime time.Time
}

// NewPoller returns a Poller with no descriptors.
func NewPoller() (*Poller, error) {
	epollFD, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeFD, wakeErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	timerFD, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	p := &Poller{epollFD: epollFD, wakeFD: wakeFD, timerFD: timerFD, events: make([]unix.EpollEvent, initialEventCount)}
	err := errors.Join(epollErr, wakeErr, timerErr)
	if err == nil {
		const events = unix.EPOLLIN | unix.EPOLLET
		err = errors.Join(p.addEvents(wakeFD, wakeToken, events), p.addEvents(timerFD, wakeToken, events))
	}
	if err != nil {
		p.Close()
		return nil, fmt.Errorf("create poller: %w", err)
	}
	return p, nil
}

// Close releases the Poller. No Run method may be in progress.
func (p *Poller) Close() {
	for _, fd := range []int{p.timerFD, p.wakeFD, p.epollFD} {
		_ = unix.Close(fd)
	}
}

// WakeAfter requests a call of the Handler after delay > 0. It replaces the previous request.
func (p *Poller) WakeAfter(delay time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_ = unix.TimerfdSettime(p.timerFD, 0, &setting, nil) // It fails only for an invalid argument.
}

// Add starts to watch fd. The token must not be 0. Closing fd ends the watch.
func (p *Poller) Add(fd int, token uint64) error {
	return p.addEvents(fd, token, unix.EPOLLIN)
}

// Remove stops watching fd.
func (p *Poller) Remove(fd int) error {
	return unix.EpollCtl(p.epollFD, unix.EPOLL_CTL_DEL, fd, nil)
}

// Stop makes the current or next Run method return.
func (p *Poller) Stop() {
	p.isStopped.Store(true)
	p.Wake()
}

// A busyScore counts recent short waits, so that an isolated exchange of a few packets causes no busy polling.
// After sustained traffic, it survives one long wait.
type busyScore int

// recordWait returns the time for which the next wait should poll.
func (s *busyScore) recordWait(duration time.Duration) (pollTime time.Duration) {
	if duration > maxShortWait {
		*s /= 2
	} else {
		*s = min(*s+1, maxBusyScore)
	}
	if *s < minBusyScore {
		return 0
	}
	return time.Duration(*s) * pollTimePerScore
}

// RunDedicated calls handle until Stop, and blocks its thread while idle. Packets
// then wake no other thread, but the rest of the process needs a processor of its own.
// While packets keep arriving less than maxShortWait apart, it polls instead of blocking.
// While its thread is starved of CPU time, it pauses after light work.
func (p *Poller) RunDedicated(handle Handler) error {
	var score busyScore
	var meter linux.RunDelayMeter
	defer meter.Close()
	pauses := moderator{measureDelay: meter.MeasureDelay, reportStarvation: p.ReportStarvation}
	for pollTime, hasMore := time.Duration(0), false; !p.isStopped.Load(); {
		p.yieldIfStarved(&pauses, linux.YieldThread)
		if hasMore {
			hasMore = p.dispatchEvents(p.pollEvents(), handle)
			continue
		}
		start, count := time.Now(), 0
		for count == 0 && time.Since(start) < pollTime {
			count = p.pollEvents()
		}
		if count == 0 && pollTime == 0 {
			p.pauseAfterLightWork(pauses.getPause(start))
		}
		for count <= 0 {
			var err error
			count, err = linux.WaitForEvents(p.epollFD, p.events)
			if err != nil {
				return fmt.Errorf("wait for packets: %w", err)
			}
			if now := time.Now(); now.Sub(start) > maxStarvedRunTime { // The thread has slept.
				p.runStartTime = now
			}
		}
		pollTime = score.recordWait(time.Since(start))
		hasMore = p.dispatchEvents(count, handle)
	}
	return nil
}

// yieldIfStarved ends a time slice between two batches. A preemption within one would block a publication, and any stop of
// the garbage collector, until all other runnable threads have had their turns.
func (p *Poller) yieldIfStarved(pauses *moderator, yieldThread func()) {
	if now := time.Now(); now.Sub(p.runStartTime) > maxStarvedRunTime && pauses.getPause(now) > 0 {
		yieldThread()
		p.runStartTime = time.Now()
	}
}

// CountBytes records the size of a frame that the Handler has processed.
func (p *Poller) CountBytes(byteCount int) { p.byteCount += byteCount }

func (p *Poller) pauseAfterLightWork(pause time.Duration) {
	if pause > 0 && p.byteCount < minBulkByteCount {
		linux.SleepOnThread(pause)
	}
	p.byteCount = 0
}

// RunShared calls handle until Stop, and waits in the runtime's network poller
// after every round. Other goroutines that wait for I/O on the same processor
// are therefore delayed by at most one round, also under a flood.
func (p *Poller) RunShared(handle Handler) error {
	fd, err := unix.FcntlInt(uintptr(p.epollFD), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		err = unix.SetNonblock(fd, true) // os.NewFile polls only non-blocking descriptors.
	}
	if err != nil {
		return fmt.Errorf("duplicate epoll descriptor: %w", err)
	}
	file := os.NewFile(uintptr(fd), "epoll")
	defer file.Close()
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	// One Read call spans all rounds, because each new call would discard a pending edge.
	return connection.Read(func(uintptr) bool {
		if p.dispatchEvents(p.pollEvents(), handle) {
			p.Wake()
		}
		return p.isStopped.Load()
	})
}

func (p *Poller) pollEvents() int {
	// With a zero timeout the kernel returns before it checks for signals, so the call cannot fail.
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollFD),
		uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
	return int(count)
}

func (p *Poller) dispatchEvents(count int, handle Handler) (hasMore bool) {
	p.tokens = p.tokens[:0]
	for _, event := range p.events[:count] {
		if token := uint64(uint32(event.Pad))<<32 | uint64(uint32(event.Fd)); token != wakeToken {
			p.tokens = append(p.tokens, token)
		}
	}
	// With too few events, a quiet descriptor would wait for several rounds behind the busy ones.
	isTruncated := count == len(p.events)
	if isTruncated {
		p.events = make([]unix.EpollEvent, 2*count)
	}
	return handle(p.tokens) || isTruncated
}

func (p *Poller) addEvents(fd int, token uint64, events uint32) error {
	return unix.EpollCtl(p.epollFD, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: events, Fd: int32(token), Pad: int32(token >> 32)})
}

// Wake requests a call of the Handler. Any goroutine may call it.
func (p *Poller) Wake() {
	increment := uint64(1)
	// The write fails only after 2^64 increments.
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wakeFD), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}
