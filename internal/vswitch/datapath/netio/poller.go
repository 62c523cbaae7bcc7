package netio

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount = 32
	wakeToken     = 0
	busyPollTime  = 200 * time.Microsecond
)

// A Handler reads at most one batch from the descriptor that was added with
// token, and reports whether more input may be queued.
type Handler func(token uint64) (hasMore bool)

// A Poller serves readable descriptors round-robin, one batch at a time, on one goroutine.
type Poller struct {
	epollFD int
	// wakeFD is an edge-triggered eventfd that is written and never read.
	wakeFD    int
	isStopped atomic.Bool
	events    [maxEventCount]unix.EpollEvent
}

// NewPoller returns a Poller with no descriptors.
func NewPoller() (*Poller, error) {
	epollFD, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	p := &Poller{epollFD: epollFD}
	if p.wakeFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
		err = p.addEvents(p.wakeFD, wakeToken, unix.EPOLLIN|unix.EPOLLET)
	}
	if err != nil {
		p.Close()
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	return p, nil
}

// Close releases the Poller. No Run method may be in progress.
func (p *Poller) Close() {
	_ = unix.Close(p.wakeFD)
	_ = unix.Close(p.epollFD)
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
	p.wake()
}

// RunDedicated calls handle until Stop, and blocks its thread while idle. Packets
// then wake no other thread, but the rest of the process needs a processor of its own.
// While packets arrive less than busyPollTime apart, it polls instead of blocking.
func (p *Poller) RunDedicated(handle Handler) error {
	for isBusy := false; !p.isStopped.Load(); {
		start, count := time.Now(), 0
		for isBusy && count == 0 && time.Since(start) < busyPollTime {
			count = p.pollEvents()
		}
		for count <= 0 {
			var err error
			if count, err = unix.EpollWait(p.epollFD, p.events[:], -1); err != nil && !errors.Is(err, unix.EINTR) {
				return fmt.Errorf("wait for packets: %w", err)
			}
		}
		isBusy = time.Since(start) < 2*busyPollTime
		p.dispatchEvents(count, handle)
	}
	return nil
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
			p.wake()
		}
		return p.isStopped.Load()
	})
}

func (p *Poller) pollEvents() int {
	// With a zero timeout the kernel returns before it checks for signals, so the call cannot fail.
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollFD), uintptr(unsafe.Pointer(&p.events)), maxEventCount, 0, 0, 0)
	return int(count)
}

func (p *Poller) dispatchEvents(count int, handle Handler) (hasMore bool) {
	for _, event := range p.events[:count] {
		token := uint64(uint32(event.Pad))<<32 | uint64(uint32(event.Fd))
		if token != wakeToken && handle(token) {
			hasMore = true
		}
	}
	return hasMore || count == maxEventCount
}

func (p *Poller) addEvents(fd int, token uint64, events uint32) error {
	return unix.EpollCtl(p.epollFD, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: events, Fd: int32(token), Pad: int32(token >> 32)})
}

func (p *Poller) wake() {
	increment := uint64(1)
	// The write fails only after 2^64 increments.
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wakeFD), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}
