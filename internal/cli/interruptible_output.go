package cli

import (
	"bytes"
	"context"
	"io"
	"time"

	"norvale.example/fabric/internal/platform/daemon"
)

// outputGracePeriod is the time that a write may take after a signal, so that a command can still report its result.
const outputGracePeriod = time.Second

// An interruptibleWriter ends a blocked write after ctx has ended.
type interruptibleWriter struct {
	ctx    context.Context
	writer io.Writer
}

func (w interruptibleWriter) Write(data []byte) (int, error) {
	writeCtx, cancel := context.WithCancel(context.WithoutCancel(w.ctx))
	defer cancel()
	defer context.AfterFunc(w.ctx, func() { time.AfterFunc(outputGracePeriod, cancel) })()
	data = bytes.Clone(data) // An interrupted write retains it.
	return daemon.RunInterruptibly(writeCtx, func() (int, error) { return w.writer.Write(data) })
}
