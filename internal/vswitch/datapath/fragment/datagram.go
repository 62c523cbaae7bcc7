package fragment

import (
	"math"
	"slices"

	"norvale.example/fabric/internal/vswitch/datapath/conntrack"
	"norvale.example/fabric/internal/vswitch/datapath/flowcache"
	"norvale.example/fabric/internal/vswitch/datapath/packet"
)

const (
	// maxHeldCount bounds the work that one first fragment releases. The largest datagram has 119 fragments at an MTU of 576.
	maxHeldCount = 128
	maxGapCount  = maxHeldCount / 2
	// These approximate the memory of a datagram with its gaps, and that of a held frame beyond its length.
	datagramOverhead = 448
	frameOverhead    = 48
	// unknownEnd is the end of the last gap until the last fragment arrives. No IP payload is that long.
	unknownEnd = math.MaxUint16
)

type datagramKey struct {
	id                      uint16
	protocol                uint8
	sourceIP, destinationIP packet.Address
	origin                  flowcache.Origin
}

// A gap is a range of offsets in the IP payload that no fragment has covered.
type gap struct {
	start, end uint16
}

type datagram struct {
	key       datagramKey
	expiresAt conntrack.Seconds
	first     First
	sum       packet.DatagramSum
	// gaps is empty before the first fragment, and once all have arrived.
	gaps []gap
	// held has the frames that wait for the next first fragment.
	held     [][]byte
	heldSize int
	// distance counts the fragments of later datagrams between the same addresses that have passed since the last of this one.
	distance int
}

func (d *datagram) getSize() int { return datagramOverhead + d.heldSize }

func (d *datagram) isComplete() bool { return len(d.gaps) == 0 && len(d.held) == 0 }

// getRange returns the offsets that a fragment covers. The last one covers all that follow it.
func getRange(header *packet.Header) gap {
	covered := gap{uint16(header.FragmentOffset), unknownEnd}
	if header.MoreFragments {
		covered.end = uint16(header.FragmentOffset+header.End-header.TransportOffset) &^ 7
	}
	return covered
}

// begin replaces any earlier datagram with the same key, and returns the held frames.
func (d *datagram) begin(added Fragment, first First) (held [][]byte) {
	held = d.held
	d.first, d.held, d.heldSize = first, nil, 0
	d.gaps = append(d.gaps[:0], gap{getRange(added.Header).end, unknownEnd})
	d.sum = packet.NewDatagramSum(added.Frame, added.Header)
	return held
}

// fillGap reports whether a later fragment lies within a gap, and if so records it.
// One that would complete an invalid datagram belongs to another with the same id.
func (d *datagram) fillGap(added Fragment) bool {
	covered := getRange(added.Header)
	index := slices.IndexFunc(d.gaps, func(current gap) bool { return current.start <= covered.start && covered.end <= current.end })
	if index < 0 {
		return false
	}
	remaining := []gap{{d.gaps[index].start, covered.start}, {covered.end, d.gaps[index].end}}
	remaining = slices.DeleteFunc(remaining, func(current gap) bool { return current.start == current.end })
	gapCount, sum := len(d.gaps)-1+len(remaining), d.sum.Add(added.Frame, added.Header)
	if gapCount > maxGapCount || gapCount == 0 && !sum.IsValid() {
		return false
	}
	d.gaps, d.sum = slices.Replace(d.gaps, index, index+1, remaining...), sum
	return true
}

func (d *datagram) holdFrame(frame []byte) bool {
	if len(d.held) == maxHeldCount {
		return false
	}
	d.held = append(d.held, slices.Clone(frame))
	d.heldSize += len(frame) + frameOverhead
	return true
}
