package process

import (
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// A Process is a child that a Launcher started. It is safe for concurrent use.
type Process struct {
	PID int

	pidfd  *os.File
	exited chan struct{}
	// exitErr is valid once exited is closed.
	exitErr error
}

// IsRunning reports whether the process has not exited. A stopped process counts as running.
func (process *Process) IsRunning() bool {
	select {
	case <-process.exited:
		return false
	default:
		return true
	}
}

// Wait waits until the process exits. It returns an error unless the exit status is 0.
func (process *Process) Wait(ctx context.Context) error {
	select {
	case <-process.exited:
		return process.exitErr
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Signal sends signal to the process. It has no effect after the process has exited.
func (process *Process) Signal(signal unix.Signal) error {
	connection, err := process.pidfd.SyscallConn()
	if err != nil {
		return err
	}
	// Control fails only if reap has closed the descriptor.
	_ = connection.Control(func(pidfd uintptr) { err = unix.PidfdSendSignal(int(pidfd), signal, nil, 0) })
	if err != nil && !errors.Is(err, unix.ESRCH) {
		return fmt.Errorf("send %s to pid %d: %w", unix.SignalName(signal), process.PID, err)
	}
	return nil
}

// Stop sends SIGSTOP and waits until all threads have stopped or the process has exited.
func (process *Process) Stop() error {
	if err := process.Signal(unix.SIGSTOP); err != nil {
		return err
	}
	var err error = unix.EINTR
	for process.IsRunning() && errors.Is(err, unix.EINTR) {
		// The only other error is ECHILD, after the process has exited.
		err = unix.Waitid(unix.P_PID, process.PID, &unix.Siginfo{}, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	}
	return nil
}

// Kill sends SIGKILL and waits until the process has exited.
func (process *Process) Kill() error {
	if err := process.Signal(unix.SIGKILL); err != nil {
		return err
	}
	<-process.exited
	return nil
}

func (process *Process) reap() {
	defer close(process.exited)
	defer process.pidfd.Close()
	status, err := process.waitForStatus()
	switch {
	case err != nil:
		process.exitErr = fmt.Errorf("wait for pid %d: %w", process.PID, err)
	case status.Signaled():
		process.exitErr = fmt.Errorf("terminated by %s", unix.SignalName(status.Signal()))
	case status.ExitStatus() != 0:
		process.exitErr = fmt.Errorf("exit status %d", status.ExitStatus())
	}
}

func (process *Process) waitForStatus() (status unix.WaitStatus, err error) {
	connection, err := process.pidfd.SyscallConn()
	if err != nil {
		return 0, err
	}
	pollErr := connection.Read(func(uintptr) bool {
		var pid int
		pid, err = unix.Wait4(process.PID, &status, unix.WNOHANG, nil)
		return pid != 0
	})
	return status, errors.Join(pollErr, err)
}
