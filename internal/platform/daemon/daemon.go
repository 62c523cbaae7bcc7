// Package daemon holds the process set-up that the four programs share: signals, exit codes,
// logging and readiness notification.
package daemon

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	systemd "github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"
)

// Version identifies the build. Release builds set it with the linker's -X flag.
var Version = "development"

// exitCoder is an error that selects the exit code of the process.
type exitCoder interface {
	error
	ExitCode() int
}

// Main runs root and exits with a non-zero code if it fails. The first SIGINT or SIGTERM cancels
// the command's context.
func Main(root *cobra.Command) {
	root.Version = Version
	root.SilenceErrors = true
	root.SilenceUsage = true
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := executeStrictly(ctx, root, os.Args[1:])
	stop()
	if err == nil {
		return
	}
	fmt.Fprintf(os.Stderr, "%s: %v\n", root.Name(), err)
	if coder, ok := errors.AsType[exitCoder](err); ok && coder.ExitCode() > 0 {
		os.Exit(coder.ExitCode())
	}
	os.Exit(1)
}

// AddLogFlag adds the persistent flag --log-level to command and returns a logger that writes
// JSON lines to standard error at that level.
func AddLogFlag(command *cobra.Command) *slog.Logger {
	level := new(slog.LevelVar)
	flags := flag.NewFlagSet("", flag.ContinueOnError)
	flags.TextVar(level, "log-level", new(slog.LevelVar), "minimum log `level`: debug, info, warn or error")
	command.PersistentFlags().AddGoFlagSet(flags)
	// Without a handler, a write to standard error ends the process once its reader has exited.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	writer := newLogWriter()
	go writer.copyRecords(os.Stderr)
	return slog.New(slog.NewJSONHandler(writer, &slog.HandlerOptions{Level: level}))
}

// NotifyReady reports readiness to systemd. It has no effect outside a Type=notify unit.
func NotifyReady() {
	// systemd reports a lost notification itself, as a start timeout.
	_, _ = systemd.SdNotify(false, systemd.SdNotifyReady)
}

// defaultStartTimeout is systemd's DefaultTimeoutStartSec.
const defaultStartTimeout = 90 * time.Second

// ExtendStartTimeout makes systemd allow for a wait of duration before NotifyReady, in addition to its default timeout.
func ExtendStartTimeout(duration time.Duration) {
	_ = sendNotification(fmt.Sprint("EXTEND_TIMEOUT_USEC=", (duration+defaultStartTimeout).Microseconds()), nil) // As in NotifyReady.
}
