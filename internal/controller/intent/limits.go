package intent

import (
	"cmp"

	"norvale.example/fabric/client"
)

// The largest port limits are above what any host forwards, and keep a switch's arithmetic from overflowing.
const (
	maxBitsPerSecond = 10_000_000_000_000
	maxCountLimit    = 1_000_000_000
)

// assignLimits replaces the limits of port unless limits is nil. A tenant may restate the current limits, so
// that it can write back a port that it has read.
func (t *transaction) assignLimits(field string, port *Port, limits *client.PortLimits) *Error {
	if limits == nil || *limits == port.Limits {
		return nil
	}
	if t.actor.isTenant() {
		return newError(CodeForbidden, field, "role %q may not change %s", t.actor.Role, field)
	}
	port.Limits = *limits
	return cmp.Or(
		validateRange(field+".bits_per_second", limits.BitsPerSecond, 0, maxBitsPerSecond),
		validateRange(field+".packets_per_second", limits.PacketsPerSecond, 0, maxCountLimit),
		validateRange(field+".new_connections_per_second", limits.NewConnectionsPerSecond, 0, maxCountLimit),
		validateRange(field+".concurrent_connections", limits.ConcurrentConnections, 0, maxCountLimit),
	)
}
