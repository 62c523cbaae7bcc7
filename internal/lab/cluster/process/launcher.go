// Package process starts and controls thousands of child processes.
//
// Invariants:
//   - A child never outlives its Launcher or this process, even if this process gets SIGKILL.
//   - A running child costs one goroutine and one file descriptor, and no thread.
package process

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// A Command describes a child process.
type Command struct {
	Program     string
	Arguments   []string
	Environment []string
	// LogFile receives standard output and standard error, in append mode.
	LogFile string
	// InheritedFiles become the descriptors from 3 on.
	InheritedFiles []*os.File
}

// A Launcher starts processes from dedicated threads. The kernel sends the parent-death signal
// when the creating thread exits, so an ordinary goroutine's thread is not a safe parent.
type Launcher struct {
	requests chan func(threadErr error)
	closed   chan struct{}
}

// Scheduling describes how the kernel schedules a Launcher's children. With the zero value, they
// inherit this process's settings.
type Scheduling struct {
	// NiceIncrement, if positive, selects SCHED_BATCH and is added to the nice value.
	NiceIncrement int
	// CPUs is the CPU affinity. It may be nil.
	CPUs *unix.CPUSet
	// PrepareThread, if not nil, runs once on each locked thread that starts children. They inherit that thread's state.
	PrepareThread func() error
}

// NewLauncher returns a Launcher that the caller must close.
func NewLauncher(scheduling Scheduling) *Launcher {
	launcher := &Launcher{requests: make(chan func(error)), closed: make(chan struct{})}
	for range runtime.GOMAXPROCS(0) {
		go launcher.serveRequests(scheduling)
	}
	return launcher
}

// Close ends the Launcher's threads. Kill its children first to wait for their exit.
func (launcher *Launcher) Close() { close(launcher.closed) }

// Start starts command in its own process group, so that a terminal's signals do not reach it.
func (launcher *Launcher) Start(command Command) (*Process, error) {
	var child *Process
	result := make(chan error)
	request := func(err error) {
		if err == nil {
			child, err = startProcess(command)
		}
		result <- err
	}
	select {
	case launcher.requests <- request:
	case <-launcher.closed:
		return nil, fmt.Errorf("start %s: %w", command.Program, os.ErrClosed)
	}
	if err := <-result; err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Program, err)
	}
	return child, nil
}

func (launcher *Launcher) serveRequests(scheduling Scheduling) {
	// The thread stays locked, so the runtime never reuses it with its changed priority.
	runtime.LockOSThread()
	threadErr := scheduling.applyToThread()
	if threadErr == nil && scheduling.PrepareThread != nil {
		threadErr = scheduling.PrepareThread()
	}
	for {
		select {
		case request := <-launcher.requests:
			request(threadErr)
		case <-launcher.closed:
			return
		}
	}
}

func (scheduling Scheduling) applyToThread() error {
	if scheduling.CPUs != nil {
		if err := unix.SchedSetaffinity(0, scheduling.CPUs); err != nil {
			return os.NewSyscallError("sched_setaffinity", err)
		}
	}
	if scheduling.NiceIncrement <= 0 {
		return nil
	}
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return os.NewSyscallError("sched_getattr", err)
	}
	lowered := unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: attributes.Nice + int32(scheduling.NiceIncrement)}
	return os.NewSyscallError("sched_setattr", unix.SchedSetAttr(0, &lowered, 0))
}

func startProcess(command Command) (*Process, error) {
	input, err := os.Open(os.DevNull)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	output, err := os.OpenFile(command.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer output.Close()

	descriptors := []uintptr{input.Fd(), output.Fd(), output.Fd()}
	for _, file := range command.InheritedFiles {
		descriptors = append(descriptors, file.Fd())
	}
	pidfd := -1
	pid, err := syscall.ForkExec(command.Program, append([]string{command.Program}, command.Arguments...), &syscall.ProcAttr{
		Env:   command.Environment,
		Files: descriptors,
		Sys:   &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true, PidFD: &pidfd},
	})
	if err != nil {
		return nil, err
	}
	// os.NewFile registers a non-blocking descriptor with the network poller.
	if err := unix.SetNonblock(pidfd, true); err != nil {
		return nil, errors.Join(os.NewSyscallError("fcntl", err), unix.Kill(pid, unix.SIGKILL))
	}
	child := &Process{PID: pid, pidfd: os.NewFile(uintptr(pidfd), "pidfd"), exited: make(chan struct{})}
	go child.reap()
	return child, nil
}
