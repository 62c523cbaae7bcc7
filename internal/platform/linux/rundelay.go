package linux

import (
	"bytes"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// A RunDelayMeter measures how long the calling thread waits for a CPU. The zero value is ready for use.
type RunDelayMeter struct {
	// fd is the schedstat file of threadID, unless that is 0.
	threadID, fd         int
	totalDelay, runCount int64
}

// MeasureDelay returns the mean wait since the previous call. It returns
// 0 if that call was on another thread, or if the kernel keeps no statistics.
func (m *RunDelayMeter) MeasureDelay() time.Duration {
	threadID := unix.Gettid()
	isSameThread := threadID == m.threadID
	if !isSameThread {
		m.Close()
		fd, err := unix.Open("/proc/thread-self/schedstat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err != nil {
			return 0
		}
		m.threadID, m.fd = threadID, fd
	}
	var buffer [64]byte
	length, _ := unix.Pread(m.fd, buffer[:], 0)
	// The file has the CPU time, the delay and the number of runs. A missing field counts as 0.
	_, fields, _ := bytes.Cut(bytes.TrimSpace(buffer[:max(length, 0)]), []byte(" "))
	delayField, countField, _ := bytes.Cut(fields, []byte(" "))
	previous := *m
	m.totalDelay, _ = strconv.ParseInt(string(delayField), 10, 64)
	m.runCount, _ = strconv.ParseInt(string(countField), 10, 64)
	if !isSameThread || m.runCount <= previous.runCount {
		return 0
	}
	return time.Duration((m.totalDelay - previous.totalDelay) / (m.runCount - previous.runCount))
}

// Close releases the meter's file.
func (m *RunDelayMeter) Close() {
	if m.threadID != 0 {
		_ = unix.Close(m.fd) // It was only read.
		m.threadID = 0
	}
}
