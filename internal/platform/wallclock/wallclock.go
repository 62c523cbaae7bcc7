// Package wallclock is the daemons' only source of wall time: certificate validity, token expiry
// and command timestamps. Timeouts use the monotonic clock instead.
package wallclock

import "time"

// Now returns the current wall time.
func Now() time.Time {
	return time.Now().Add(getOffset())
}
