package daemon

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A blockedBuffer accepts data once unblocked is closed.
type blockedBuffer struct {
	bytes.Buffer
	unblocked chan struct{}
}

func (b *blockedBuffer) Write(data []byte) (int, error) {
	<-b.unblocked
	return b.Buffer.Write(data)
}

func TestBlockedOutputDelaysOneRecordAndDropsTheExcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output, writer := &blockedBuffer{unblocked: make(chan struct{})}, newLogWriter()
		go writer.copyRecords(output)
		defer close(writer.queue)

		startTime := time.Now()
		for range logQueueLength + 7 {
			fmt.Fprintln(writer, "queued")
		}
		require.Equal(t, logWriteTimeout, time.Since(startTime))

		close(output.unblocked)
		synctest.Wait()
		fmt.Fprintln(writer, "synchronous")
		actual := output.String()
		require.Equal(t, logQueueLength, strings.Count(actual, "queued\n"))
		require.Contains(t, actual, `"count":7}`)
		require.True(t, strings.HasSuffix(actual, "synchronous\n"), actual)
	})
}
