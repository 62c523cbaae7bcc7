package resync

import (
	"context"
	"fmt"
	"math/rand/v2"

	"norvale.example/fabric/internal/wire/flowtable"
	"norvale.example/fabric/internal/wire/protocol"
)

// compareSegments plans segments by an exchange with the switch, and releases their claims.
func (p *planning) compareSegments(ctx context.Context, segments []outdatedSegment) error {
	if len(segments) == 0 {
		return nil
	}
	size := 0 // A comparison takes memory in proportion to its segment.
	for _, segment := range segments {
		size += segment.log.Segment().Size()
		if segment.claim != nil {
			defer p.cache.releaseClaim(segment.installed, segment.claim)
		}
	}
	release, err := p.comparisons.Reserve(ctx, size, p.stream)
	if err != nil {
		return err
	}
	defer release()
	if p.hello.AcceptsRangeRequests {
		return p.compareRanges(segments)
	}
	return p.compareEntries(segments)
}

// compareRanges advances the comparisons of all segments with each round trip.
func (p *planning) compareRanges(segments []outdatedSegment) error {
	comparisons := make([]*flowtable.RangeComparison, len(segments))
	for index, segment := range segments {
		comparisons[index] = flowtable.NewRangeComparison(segment.log.Segment(), uint64(rand.Uint32()))
	}
	for {
		request := new(protocol.EntryHashRequest)
		var indexes []int
		for index, comparison := range comparisons {
			if !comparison.IsComplete() {
				indexes = append(indexes, index)
				request.NetworkIds = append(request.NetworkIds, segments[index].installed.NetworkID)
				request.RangeRequests = append(request.RangeRequests, comparison.EncodeRequest())
			}
		}
		if len(indexes) == 0 {
			return nil
		}
		responses, err := p.requestHashes(request)
		if err != nil {
			return err
		}
		for responseIndex, index := range indexes {
			comparison := comparisons[index]
			if err := comparison.AddResponse(responses[responseIndex]); err != nil {
				return err
			}
			if comparison.IsComplete() {
				update, isFound := comparison.EncodeDifference()
				p.addComparisonResult(segments[index], difference{update: update, needsSegment: !isFound})
			}
		}
	}
}

// compareEntries is for a switch of release 0.3.0, which can only send the hashes of all its entries.
func (p *planning) compareEntries(segments []outdatedSegment) error {
	request := new(protocol.EntryHashRequest)
	for _, segment := range segments {
		request.NetworkIds = append(request.NetworkIds, segment.installed.NetworkID)
	}
	responses, err := p.requestHashes(request)
	if err != nil {
		return err
	}
	for index, segment := range segments {
		update, err := segment.log.Segment().EncodeDifference(responses[index])
		if err != nil {
			return err
		}
		p.addComparisonResult(segment, difference{update: update})
	}
	return nil
}

func (p *planning) requestHashes(request *protocol.EntryHashRequest) (responses [][]byte, _ error) {
	hashes, err := p.stream.RequestHashes(request)
	if err != nil {
		return nil, err
	}
	if len(hashes.Segments) != len(request.NetworkIds) {
		return nil, fmt.Errorf("received entry hashes of %d segments, expected %d", len(hashes.Segments), len(request.NetworkIds))
	}
	p.plan.RequestSize += request.SizeVT()
	p.plan.ResponseSize += hashes.SizeVT()
	return hashes.Segments, nil
}

func (p *planning) addComparisonResult(segment outdatedSegment, found difference) {
	found.result = segment.log.Segment().Digest()
	if segment.claim != nil {
		segment.claim.found, segment.claim.log = found, segment.log
	}
	if segment.log.Segment().Size() >= minSharedSize {
		p.cache.putDifference(segment.installed, found)
	}
	p.addDifference(segment, SourceComparison, found, flowtable.Update{})
}
