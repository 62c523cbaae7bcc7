//go:build faultinject

package wallclock

import (
	"os"
	"strings"
	"time"
)

// getOffset returns the duration in the file that FABRIC_CLOCK_OFFSET_FILE names, or 0 if there
// is none. Linux has one wall clock per machine, so a test cannot step it for a single process.
func getOffset() time.Duration {
	content, _ := os.ReadFile(os.Getenv("FABRIC_CLOCK_OFFSET_FILE"))
	offset, _ := time.ParseDuration(strings.TrimSpace(string(content)))
	return offset
}
