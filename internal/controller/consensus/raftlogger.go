package consensus

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
)

// A raftLogger logs the library's warnings and errors as such. Its information is logged at debug level,
// because the engine logs the events of interest.
type raftLogger struct {
	*raft.DefaultLogger // For errors, fatal errors and panics. It discards debug messages.
	logger              *slog.Logger
}

func newRaftLogger(logger *slog.Logger) raft.Logger {
	return raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelError)}, logger}
}

func (l raftLogger) Info(values ...any)    { l.logger.Debug(fmt.Sprint(values...)) }
func (l raftLogger) Warning(values ...any) { l.logger.Warn(fmt.Sprint(values...)) }

func (l raftLogger) Infof(format string, values ...any) {
	l.logger.Debug(fmt.Sprintf(format, values...))
}

func (l raftLogger) Warningf(format string, values ...any) {
	l.logger.Warn(fmt.Sprintf(format, values...))
}
