package flowtable

import (
	"strconv"
	"strings"
)

const deviceNamePrefix = "fp"

// FormatDeviceName returns the name of a port's TAP device. A device name has room for ids below 2^52.
func FormatDeviceName(portID uint64) string { return deviceNamePrefix + strconv.FormatUint(portID, 16) }

// ParseDeviceName is the inverse of FormatDeviceName.
func ParseDeviceName(name string) (portID uint64, ok bool) {
	portID, err := strconv.ParseUint(strings.TrimPrefix(name, deviceNamePrefix), 16, 64)
	return portID, err == nil && name == FormatDeviceName(portID)
}
