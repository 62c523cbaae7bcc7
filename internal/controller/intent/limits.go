package intent

import (
	"cmp"

	"norvale.example/fabric/client/apitypes"
	"norvale.example/fabric/internal/controller/intent/syntax"
)

// The largest port limits are above what any host forwards, and keep a switch's arithmetic from overflowing.
const (
	maxBitsPerSecond = 10_000_000_000_000
	maxCountLimit    = 1_000_000_000
)

// assignLimits replaces the limits of port unless limits is nil. A tenant may restate the current limits, so
// that it can write back a port that it has read.
func (t *transaction) assignLimits(field string, port *Port, limits *apitypes.PortLimits) *Error {
	if limits == nil || *limits == port.Limits {
		return nil
	}
	if t.actor.IsTenant() {
		return syntax.NewError(CodeForbidden, field, "role %q may not change %s", t.actor.Role, field)
	}
	port.Limits = *limits
	return cmp.Or(
		syntax.ValidateRange(field+".bits_per_second", limits.BitsPerSecond, 0, maxBitsPerSecond),
		syntax.ValidateRange(field+".packets_per_second", limits.PacketsPerSecond, 0, maxCountLimit),
		syntax.ValidateRange(field+".new_connections_per_second", limits.NewConnectionsPerSecond, 0, maxCountLimit),
		syntax.ValidateRange(field+".concurrent_connections", limits.ConcurrentConnections, 0, maxCountLimit),
	)
}
