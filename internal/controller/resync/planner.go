// Package resync computes the updates that take a reconnecting switch from the segments of its Hello to its target.
//
// A segment's digest selects the cheapest source that has it: a difference that was computed for another switch, the network's
// update log, or a comparison with the switch. The whole segment is sent instead if that is smaller.
//
// Invariants:
//   - A digest identifies content. It never counts as an acknowledged version.
//   - A replica compares a large segment with one switch for each distinct digest, unless that switch is slow.
//   - A switch that reports a digest mismatch gets nothing that another switch's answers have produced.
//   - The retained differences take bounded memory, and so do the comparisons that began within ReservationTimeout.
package resync

import (
	"context"
	"time"

	"norvale.example/fabric/internal/controller/updatelog"
	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

const (
	// minSharedSize is the size of a segment or of a part of a log from which a difference is worth retaining.
	minSharedSize = 4 << 10
	// maxSharingDelay bounds the total time for which a switch waits for the comparisons of others.
	maxSharingDelay = 4 * time.Second
)

// A Switch is the stream of a resync. Plan is called, and returns, with the right to compute.
type Switch interface {
	// RequestHashes sends request and waits for the answer.
	RequestHashes(request *protocol.EntryHashRequest) (*protocol.EntryHashes, error)
	// Suspend calls wait without the right to compute.
	Suspend(wait func() error) error
}

// A Plan is the content of a resync.
type Plan struct {
	// Updates are shared and read-only.
	Updates [][]byte
	// EntryCount is the number of entries that Updates put or delete.
	EntryCount int
	// RequestSize and ResponseSize are the bytes of the comparisons.
	RequestSize, ResponseSize int
	// SourceCounts has the number of segments by the source of their updates.
	SourceCounts [SourceCount]int
}

// A Source is where the updates of one segment come from.
type Source int

// The sources of updates.
const (
	SourceLog Source = iota
	SourceShared
	SourceComparison
	SourceSegment
	SourceCount
)

func (s Source) String() string {
	return [SourceCount]string{"log", "shared", "comparison", "segment"}[s]
}

// A Planner plans the resyncs of one replica. It is safe for concurrent use.
type Planner struct {
	cache       differenceCache
	comparisons Budget
}

// NewPlanner returns a planner that has computed no difference.
func NewPlanner() *Planner {
	return &Planner{cache: newDifferenceCache(), comparisons: NewBudget()}
}

// An outdatedSegment is installed with another digest than that of its target.
type outdatedSegment struct {
	log       *updatelog.Log
	installed flowtable.SegmentDigest
	// claim is set if other switches wait for this one's comparison, and awaited if it has waited for another's.
	claim, awaited *claim
}

type planning struct {
	*Planner
	plan   Plan
	hello  *protocol.Hello
	stream Switch
}

// Plan returns the resync of the switch that has sent hello, to the segments at the ends of logs.
func (p *Planner) Plan(ctx context.Context, hello *protocol.Hello, logs []*updatelog.Log, stream Switch) (Plan, error) {
	current := &planning{Planner: p, hello: hello, stream: stream}
	outdated := current.compareDigests(logs)
	for sharingEndTime := time.Now().Add(maxSharingDelay); len(outdated) > 0; {
		var own, awaited []outdatedSegment
		var awaitedClaim *claim
		for _, segment := range outdated {
			if current.addKnownDifference(segment) {
				continue
			}
			isClaimed := true
			if segment.log.Segment().Size() >= minSharedSize && !hello.DigestMismatch && time.Now().Before(sharingEndTime) {
				segment.claim, isClaimed = p.cache.claimComparison(segment.installed)
			}
			if isClaimed {
				own = append(own, segment)
			} else {
				awaitedClaim, segment.awaited, segment.claim = segment.claim, segment.claim, nil
				awaited = append(awaited, segment)
			}
		}
		// A switch waits only while it has no claim, so no two wait for each other.
		err := current.compareSegments(ctx, own)
		if err == nil && awaitedClaim != nil {
			err = stream.Suspend(func() error { return awaitedClaim.wait(ctx) })
		}
		if err != nil {
			return Plan{}, err
		}
		outdated = awaited
	}
	return current.plan, nil
}

// compareDigests plans the removal and the addition of whole segments, and returns the other segments that differ.
func (p *planning) compareDigests(logs []*updatelog.Log) (outdated []outdatedSegment) {
	installed := protocol.IndexDigests(p.hello.Segments)
	var missing []*updatelog.Log
	for _, log := range logs {
		networkID := log.Segment().NetworkID()
		if digest, isInstalled := installed[networkID]; !isInstalled {
			missing = append(missing, log)
		} else if digest != log.Segment().Digest() {
			outdated = append(outdated, outdatedSegment{log: log, installed: flowtable.SegmentDigest{NetworkID: networkID, Digest: digest}})
		}
		delete(installed, networkID)
	}
	for networkID, digest := range installed {
		p.addUpdate(flowtable.EncodeRemoval(flowtable.SegmentDigest{NetworkID: networkID, Digest: digest}))
	}
	for _, log := range missing {
		p.addSegment(log)
	}
	return outdated
}

func (p *planning) addUpdate(update flowtable.Update) {
	p.plan.Updates = append(p.plan.Updates, update.Encoded)
	p.plan.EntryCount += update.EntryCount
}

func (p *planning) addSegment(log *updatelog.Log) {
	p.plan.Updates = append(p.plan.Updates, log.ListAddition()...)
	p.plan.EntryCount += log.Segment().Len()
	p.plan.SourceCounts[SourceSegment]++
}

// addDifference plans known and then later, or the whole segment if that is smaller.
func (p *planning) addDifference(segment outdatedSegment, source Source, known difference, later flowtable.Update) {
	target := segment.log.Segment()
	const entryOverhead = 2 // An opcode and a length.
	if known.needsSegment || len(known.update.Encoded)+len(later.Encoded) > target.Size()+entryOverhead*target.Len() {
		p.addUpdate(flowtable.EncodeRemoval(segment.installed))
		p.addSegment(segment.log)
		return
	}
	p.addUpdate(known.update)
	p.addUpdate(later)
	p.plan.SourceCounts[source]++
}

// addKnownDifference plans segment and returns true, unless that needs a comparison.
func (p *planning) addKnownDifference(segment outdatedSegment) bool {
	target := segment.log.Segment()
	if known, isCached := p.cache.getDifference(segment.installed); isCached && !p.hello.DigestMismatch {
		// The known difference can lead to another state than the target: an earlier one, or a later one that the log lacks.
		switch later, isFound := segment.log.ListUpdatesFrom(known.result); {
		case known.needsSegment:
			p.addDifference(segment, SourceShared, known, flowtable.Update{})
			return true
		case isFound && len(later) < minSharedSize:
			p.addDifference(segment, SourceShared, known, target.CompactUpdates(later))
			return true
		case isFound:
			extended := difference{update: target.CompactUpdates(known.update.Encoded, later), result: target.Digest()}
			p.cache.putDifference(segment.installed, extended)
			p.addDifference(segment, SourceShared, extended, flowtable.Update{})
			return true
		}
	}
	if awaited := segment.awaited; awaited.hasResult() {
		// The other switch has a later target. A key differs from this one's only if it differs from that, or has changed in between.
		if later, isFound := awaited.log.ListUpdatesFrom(target.Digest()); isFound {
			earlier := difference{update: target.CompactUpdates(awaited.found.update.Encoded, later), result: target.Digest()}
			earlier.needsSegment = awaited.found.needsSegment
			p.cache.putDifference(segment.installed, earlier)
			p.addDifference(segment, SourceShared, earlier, flowtable.Update{})
			return true
		}
	}
	updates, isFound := segment.log.ListUpdatesFrom(segment.installed.Digest)
	if isFound {
		logged := difference{update: target.CompactUpdates(updates), result: target.Digest()}
		if len(updates) >= minSharedSize {
			p.cache.putDifference(segment.installed, logged)
		}
		p.addDifference(segment, SourceLog, logged, flowtable.Update{})
	}
	return isFound
}
