package conntrack

import (
	"time"

	"golang.org/x/sys/unix"
)

// Seconds is a duration, or a time counted from the boot of the host.
type Seconds uint32

var bootTime = getBootTime()

// Now returns the time since boot, which is comparable between processes.
func Now() Seconds {
	return Seconds(time.Since(bootTime) / time.Second)
}

func getBootTime() time.Time {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) // Every kernel has this clock.
	return time.Now().Add(-time.Duration(uptime.Nano()))
}
