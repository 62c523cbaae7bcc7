package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
)

// RunWatchdog takes the TUN device down whenever heartbeats is silent for silenceTimeout. It returns at the end of heartbeats, or of ctx.
// It needs a process of its own, because the BFD session of BIRD stays up while the switch hangs or is stopped.
func RunWatchdog(ctx context.Context, heartbeats io.Reader, logger *slog.Logger) error {
	timer := time.AfterFunc(silenceTimeout, func() {
		link, err := netlink.LinkByName(DeviceName)
		if err == nil {
			err = netlink.LinkSetDown(link)
		}
		logger.Error("the gateway's switch does not forward, so its routes are withdrawn", "error", err)
	})
	defer timer.Stop()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for buffer := make([]byte, 64); ; timer.Reset(silenceTimeout) {
			if _, err := heartbeats.Read(buffer); err != nil {
				return
			}
		}
	}()
	select {
	case <-ended:
	case <-ctx.Done():
	}
	return nil
}

// A watchdogProcess is a child that calls RunWatchdog.
type watchdogProcess struct {
	command    *exec.Cmd
	heartbeats *os.File
}

func startWatchdog(arguments []string) (*watchdogProcess, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin, command.Stderr = reader, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // A signal to the switch's process group must not stop it.
	if err := command.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("start the gateway's watchdog: %w", err), writer.Close())
	}
	return &watchdogProcess{command, writer}, nil
}

// sendHeartbeat fails if the child has ended, or has not read for so long that the pipe is full.
func (p *watchdogProcess) sendHeartbeat() error {
	_ = p.heartbeats.SetWriteDeadline(time.Now().Add(silenceTimeout)) // A pipe has deadlines.
	if _, err := p.heartbeats.Write([]byte{0}); err != nil {
		return fmt.Errorf("send a heartbeat to the gateway's watchdog: %w", err)
	}
	return nil
}

func (p *watchdogProcess) stop() {
	// The errors can only say that the child has ended.
	_, _, _ = p.heartbeats.Close(), p.command.Process.Kill(), p.command.Wait()
}
