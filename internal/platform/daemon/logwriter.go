package daemon

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	logQueueLength  = 256
	logWriteTimeout = 20 * time.Millisecond
)

// A logWriter keeps a stalled log reader from stopping the process. While no other record is pending, Write waits up to
// logWriteTimeout for the output, so a later crash does not lose the record. Otherwise records are queued, and those beyond
// logQueueLength are counted and dropped.
type logWriter struct {
	queue                      chan logRecord
	pendingCount, droppedCount atomic.Int64
}

type logRecord struct {
	data    []byte
	written chan struct{}
}

func newLogWriter() *logWriter {
	return &logWriter{queue: make(chan logRecord, logQueueLength)}
}

// Write takes one record, and never fails.
func (w *logWriter) Write(data []byte) (int, error) {
	pendingCount := w.pendingCount.Add(1)
	if pendingCount > logQueueLength {
		w.pendingCount.Add(-1)
		w.droppedCount.Add(1)
		return len(data), nil
	}
	record := logRecord{data: bytes.Clone(data), written: make(chan struct{})}
	w.queue <- record
	if pendingCount == 1 {
		select {
		case <-record.written:
		case <-time.After(logWriteTimeout):
		}
	}
	return len(data), nil
}

// copyRecords writes the records to output until the queue is closed.
func (w *logWriter) copyRecords(output io.Writer) {
	for record := range w.queue {
		_, _ = output.Write(record.data)
		if count := w.droppedCount.Swap(0); count > 0 {
			slog.New(slog.NewJSONHandler(output, nil)).Warn("log records were dropped because the output was blocked", "count", count)
		}
		w.pendingCount.Add(-1)
		close(record.written)
	}
}
