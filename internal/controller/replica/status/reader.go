// Package status answers where versions are pending, and in which state each host's switch is.
//
// The state only resolves a version to its span.Scope. Hosts come from a pending.Index and an intent.HostSet, so no read holds the
// state's lock for a time that grows with a span, with the history or with the number of hosts.
package status

import (
	"github.com/prometheus/client_golang/prometheus"

	"norvale.example/fabric/internal/controller/enforcement"
	"norvale.example/fabric/internal/controller/enforcement/pending"
	"norvale.example/fabric/internal/controller/replica"
)

// A Reader combines a replica's state with the acknowledgments that its tracker knows. It is safe for concurrent use.
type Reader struct {
	replica        *replica.Replica
	tracker        *enforcement.Tracker
	index          *pending.Index
	duplicateScans chan *duplicateScan // Holds the scan while no request uses it.
	expiredScans   chan *expiredScan   // Likewise.
}

// NewReader also registers the metrics of hosts and of pending versions with registerer, unless that is nil.
func NewReader(source *replica.Replica, registerer prometheus.Registerer) *Reader {
	r := &Reader{replica: source, tracker: source.Tracker(), index: source.Tracker().Index(), duplicateScans: make(chan *duplicateScan, 1)}
	r.duplicateScans <- new(duplicateScan)
	r.expiredScans = make(chan *expiredScan, 1)
	r.expiredScans <- new(expiredScan)
	if registerer != nil {
		registerer.MustRegister(&hostCollector{reader: r})
	}
	return r
}
