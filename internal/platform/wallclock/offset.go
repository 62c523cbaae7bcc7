//go:build !faultinject

package wallclock

import "time"

func getOffset() time.Duration { return 0 }
