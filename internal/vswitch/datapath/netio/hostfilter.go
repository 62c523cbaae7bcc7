package netio

import (
	"fmt"
	"os"
	"strings"
)

const (
	defaultReversePathFilterPath = "/proc/sys/net/ipv4/conf/default/rp_filter"
	reversePathFilterOff         = "0"
	reversePathFilterLoose       = "2"
)

// EnableReversePathFilter makes the host's IP stack drop every packet that arrives on a new device
// without an address. The kernel passes the frames of a macvtap device to that stack while no guest
// has the device open, and a tenant chooses their addresses. A stricter setting is kept.
func EnableReversePathFilter() error {
	mode, err := os.ReadFile(defaultReversePathFilterPath)
	if err == nil && strings.TrimSpace(string(mode)) == reversePathFilterOff {
		err = os.WriteFile(defaultReversePathFilterPath, []byte(reversePathFilterLoose), 0)
	}
	if err != nil {
		return fmt.Errorf("set net.ipv4.conf.default.rp_filter=%s: %w", reversePathFilterLoose, err)
	}
	return nil
}
