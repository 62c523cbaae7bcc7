package datapath

import (
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

// A sendRun gives a guest without TSO the cost of one with it: up to 64 KiB of
// consecutive TCP segments for the tunnel share one lookup and one window check.
type sendRun struct {
	segments packet.SegmentRun
	origin   flowcache.Origin
	// result is that of the first segment. trackJoinedSegments sets it to nil before the next lookup or flush.
	result *flowcache.Result
}

// startRun requires that the rules allow the direction of f, and that tracking has accepted its sequence numbers.
func (r *sendRun) startRun(f *frame, result *flowcache.Result) {
	if f.origin.IsTunnel || f.segmentSize > 0 || result.IsMigrating || !result.IsOnlyTunneled() {
		return
	}
	if r.segments.Start(f.data, &f.header) {
		r.origin, r.result = f.origin, result
	}
}

// appendSegment adds f to the run if it is the run's next segment.
func (r *sendRun) appendSegment(f *frame) bool {
	return r.result != nil && f.origin == r.origin && f.segmentSize == 0 && r.segments.Append(f.data, &f.header)
}
