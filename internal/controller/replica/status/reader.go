// Package status answers where versions are pending, and in which state each host's switch is.
package status

import (
	"github.com/prometheus/client_golang/prometheus"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/replica"
)

// A Reader combines a replica's state with the acknowledgments that its tracker knows. It is safe for concurrent use.
type Reader struct {
	replica *replica.Replica
	tracker *enforcement.Tracker
	pending *pendingIndex
}

// NewReader also registers the metrics of hosts and of pending versions.
func NewReader(source *replica.Replica, registerer prometheus.Registerer) *Reader {
	r := &Reader{replica: source, tracker: source.Tracker(), pending: &pendingIndex{replica: source, tracker: source.Tracker()}}
	r.registerHostMetrics(registerer)
	r.registerPendingMetrics(registerer)
	return r
}
