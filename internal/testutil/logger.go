package testutil

import (
	"bytes"
	"log/slog"
	"sync"
	"testing"
)

// NewLogger returns a logger whose output is printed only if the test fails. It remains usable
// after the test has ended.
func NewLogger(t testing.TB) *slog.Logger {
	output := new(Buffer)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("log output:\n%s", output)
		}
	})
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelDebug}))
}

// Buffer collects output. It is safe for concurrent use.
type Buffer struct {
	mutex   sync.Mutex
	content bytes.Buffer
}

func (buffer *Buffer) Write(data []byte) (int, error) {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	return buffer.content.Write(data)
}

func (buffer *Buffer) String() string {
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	return buffer.content.String()
}
