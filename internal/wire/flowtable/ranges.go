package flowtable

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"
)

// A range comparison finds the difference between a switch's segment and its target with O(difference × log entries) bytes.
//
// The switch's entries are numbered in key order. Range i of size n holds the entries i×n to (i+1)×n-1, and covers the keys up to
// the first key of the next range. The switch reports each range's first key and digest, and the replica has it split those whose
// digest differs from that of the same keys in the target. The switch keeps no state between requests.
//
//	request:  seed, size of the ranges to split (0 for the whole segment), their ascending indexes as increments
//	response: for the whole segment its entry count; then the first key and the digest of each part
//
// The first part of a split range is omitted: it has the range's first key, and the digest that the other parts leave.
const (
	rangeFanOut = 4
	// maxRootPartCount is the number of parts of the whole segment. A smaller segment takes one round trip.
	maxRootPartCount = 64
	// rangeDigestSize lets one in 2^32 differing ranges pass as equal. The table's digest then rejects the delta, and the next
	// comparison has another seed.
	rangeDigestSize = 4
	maxRangeSize    = 1 << 40
)

// endKey follows every valid key.
var endKey = Key{Kind: kindCount}

func hashRangeEntry(entry Entry, seed uint64) uint32 {
	return uint32(xxh3.HashStringSeed(string(entry), seed))
}

// getRootPartSize returns the size of the parts of a whole segment.
func getRootPartSize(entryCount uint64) (size uint64) {
	for size = 1; size*maxRootPartCount < entryCount; {
		size *= rangeFanOut
	}
	return size
}

// scanKeys is All with the keys.
func (s *EntrySet) scanKeys(yield func(Key, Entry) bool) { s.ascend(Key{}, yield) }

// appendNextKey encodes key as an increment of previous, or as 0 and the whole key.
func appendNextKey(buffer []byte, previous, key Key) []byte {
	if key.Kind == previous.Kind && key.ID > previous.ID {
		return binary.AppendUvarint(buffer, key.ID-previous.ID)
	}
	return appendKey(append(buffer, 0), key)
}

func (d *decoder) readNextKey(previous Key) Key {
	if increment := d.readBounded(math.MaxUint64 - previous.ID); increment != 0 {
		return Key{previous.Kind, previous.ID + increment}
	}
	return d.readKey()
}

// AnswerRangeRequest returns the response to a result of RangeComparison.EncodeRequest.
func (s *EntrySet) AnswerRangeRequest(request []byte) (response []byte, _ error) {
	input, entryCount := decoder{input: string(request)}, uint64(s.Len())
	seed, size := input.readUvarint(), input.readBounded(maxRangeSize)
	isRoot, partSize := size == 0, size/rangeFanOut
	var start uint64 // The index of the first entry of the range to split.
	switch {
	case isRoot:
		size, partSize = entryCount, getRootPartSize(entryCount)
		response = binary.AppendUvarint(response, entryCount)
	case size%rangeFanOut != 0:
		input.fail("range size is not a multiple of the fan-out")
	default:
		start = size * input.readBounded(entryCount/size)
	}
	var index uint64
	var previous Key
	var digest uint32
	for key, entry := range s.scanKeys {
		offset := index - start
		if index++; index <= start {
			continue
		}
		if offset >= size || input.failure != "" {
			break
		}
		isReported := isRoot || offset >= partSize
		if offset%partSize == 0 {
			if isReported {
				response = appendNextKey(response, previous, key)
			}
			previous, digest = key, 0
		}
		if isReported {
			digest += hashRangeEntry(entry, seed)
			if (offset+1)%partSize == 0 || index == entryCount {
				response = binary.LittleEndian.AppendUint32(response, digest)
			}
		}
		if offset+1 == size && !isRoot && input.input != "" {
			start += size * (1 + input.readBounded(entryCount/size))
		}
	}
	if err := input.finish(); err != nil {
		return nil, fmt.Errorf("range request for network %d: %w", s.networkID, err)
	}
	return response, nil
}

// A keyRange is a range of the switch's segment. It covers the keys from first to before end.
type keyRange struct {
	first, end Key
	index      uint64
	digest     uint32
}

// A RangeComparison is the replica's side of the exchange for one segment.
type RangeComparison struct {
	target *EntrySet
	seed   uint64
	// entryCount and firstKey describe the switch's segment. firstKey is endKey if that is empty.
	entryCount uint64
	firstKey   Key
	// differing holds ranges of rangeSize in ascending order. rangeSize is 0 before the first response.
	differing []keyRange
	rangeSize uint64
}

// NewRangeComparison returns a comparison with target. seed should be random.
func NewRangeComparison(target *EntrySet, seed uint64) *RangeComparison {
	return &RangeComparison{target: target, seed: seed}
}

// IsComplete reports whether EncodeDifference needs no further response.
func (c *RangeComparison) IsComplete() bool {
	return c.rangeSize == 1 || c.rangeSize > 1 && (len(c.differing) == 0 || c.isMostlyDifferent())
}

// isMostlyDifferent bounds a comparison's memory and bytes by the size of the target, whatever the switch reports.
func (c *RangeComparison) isMostlyDifferent() bool { return len(c.differing) > c.target.Len()/2 }

// EncodeRequest returns the next request of an incomplete comparison.
func (c *RangeComparison) EncodeRequest() []byte {
	request := binary.AppendUvarint(binary.AppendUvarint(nil, c.seed), c.rangeSize)
	var nextIndex uint64
	for _, differing := range c.differing {
		request = binary.AppendUvarint(request, differing.index-nextIndex)
		nextIndex = differing.index + 1
	}
	return request
}

// AddResponse takes the response to the last request. The comparison is unusable after an error.
func (c *RangeComparison) AddResponse(response []byte) error {
	input := decoder{input: string(response)}
	var parts []keyRange
	if c.rangeSize == 0 {
		parts = c.readRootParts(&input)
	} else {
		parts = c.readSplitParts(&input)
	}
	for _, part := range parts {
		if part.first.compare(part.end) >= 0 {
			input.fail("keys are not in ascending order")
		}
	}
	if err := input.finish(); err != nil {
		return fmt.Errorf("range digests of network %d: %w", c.target.networkID, err)
	}
	digests := make([]uint32, len(parts))
	c.target.visitRanges(parts, func(partIndex int, _ Key, entry Entry) { digests[partIndex] += hashRangeEntry(entry, c.seed) })
	c.differing = parts[:0]
	for index, part := range parts {
		if part.digest != digests[index] {
			c.differing = append(c.differing, part)
		}
	}
	return nil
}

func (c *RangeComparison) readRootParts(input *decoder) (parts []keyRange) {
	c.entryCount, c.firstKey = input.readBounded(maxRangeSize), endKey
	c.rangeSize = getRootPartSize(c.entryCount)
	var previous Key
	for index := uint64(0); index*c.rangeSize < c.entryCount; index++ {
		part := input.readPart(previous, index, endKey)
		if index == 0 {
			c.firstKey = part.first
		} else {
			parts[index-1].end = part.first
		}
		parts, previous = append(parts, part), part.first
	}
	return parts
}

func (c *RangeComparison) readSplitParts(input *decoder) []keyRange {
	c.rangeSize /= rangeFanOut
	parts := make([]keyRange, 0, rangeFanOut*len(c.differing))
	for _, split := range c.differing {
		split.index *= rangeFanOut
		parts = append(parts, split)
		firstPart := &parts[len(parts)-1]
		for index := split.index + 1; index < split.index+rangeFanOut && index*c.rangeSize < c.entryCount; index++ {
			previous := &parts[len(parts)-1]
			part := input.readPart(previous.first, index, split.end)
			previous.end, firstPart.digest = part.first, firstPart.digest-part.digest
			parts = append(parts, part)
		}
	}
	return parts
}

func (d *decoder) readPart(previous Key, index uint64, end Key) keyRange {
	part := keyRange{first: d.readNextKey(previous), end: end, index: index}
	if digest := d.readBytes(rangeDigestSize); digest != "" {
		part.digest = binary.LittleEndian.Uint32([]byte(digest))
	}
	return part
}

// visitRanges calls visit for each entry in one of ranges, which are disjoint and in ascending order.
func (s *EntrySet) visitRanges(ranges []keyRange, visit func(rangeIndex int, key Key, entry Entry)) {
	index := 0
	for key, entry := range s.scanKeys {
		for index < len(ranges) && key.compare(ranges[index].end) >= 0 {
			index++
		}
		if index == len(ranges) {
			return
		}
		if key.compare(ranges[index].first) >= 0 {
			visit(index, key, entry)
		}
	}
}

// EncodeDifference returns the update that turns the switch's segment into the target, with a DigestChange of zero. It requires
// IsComplete. isFound is false if so much differs that the switch should get the whole segment.
func (c *RangeComparison) EncodeDifference() (_ Update, isFound bool) {
	if c.rangeSize > 1 && len(c.differing) > 0 {
		return Update{}, false
	}
	encoder := updateEncoder{networkID: c.target.networkID}
	for _, differing := range c.differing {
		if _, exists := c.target.Get(differing.first); !exists {
			encoder.addDelete(differing.first)
		}
	}
	c.target.visitRanges([]keyRange{{end: c.firstKey}}, func(_ int, _ Key, entry Entry) { encoder.addPut(entry) })
	c.target.visitRanges(c.differing, func(index int, key Key, entry Entry) {
		if installed := &c.differing[index]; key != installed.first || hashRangeEntry(entry, c.seed) != installed.digest {
			encoder.addPut(entry)
		}
	})
	return encoder.finish(Digest{}), true
}
