package checker

import (
	"slices"

	"norvale.example/fabric/internal/lab/check/history"
)

const (
	// packetsPerDrop is the most that one counted drop can stand for: the kernel counts once for a
	// datagram that holds this many segments of one sender.
	packetsPerDrop = 64
	// maxOverflowShare is the share of the allowed packets that socket overflows may lose.
	maxOverflowShare = 0.01
)

// An overflow is a count of drops, and the losses that it has explained.
type overflow struct {
	history.SocketOverflow
	usedDropCount      uint64
	lossCountsBySender map[int]int
}

// listOverflows returns the overflows during interval of the sockets that a packet passes on hosts.
func (p *packetChecker) listOverflows(interval history.Interval, hosts ...int) (overlapping []*overflow) {
	for _, host := range append(hosts, history.AllHosts) {
		for _, o := range p.overflows[host] {
			if o.Overlaps(interval) {
				overlapping = append(overlapping, o)
			}
		}
	}
	return overlapping
}

// attributeToOverflow reports whether a counted drop remains to explain the loss of a packet that the first of hosts sent.
func (p *packetChecker) attributeToOverflow(transit history.Interval, hosts []int) bool {
	sender, overflows := hosts[0], p.listOverflows(transit, hosts...)
	p.overflowMutex.Lock()
	defer p.overflowMutex.Unlock()
	index := slices.IndexFunc(overflows, func(o *overflow) bool { return o.lossCountsBySender[sender]%packetsPerDrop != 0 })
	if index < 0 {
		index = slices.IndexFunc(overflows, func(o *overflow) bool { return o.usedDropCount < o.DropCount })
		if index < 0 {
			return false
		}
		overflows[index].usedDropCount++
	}
	overflows[index].lossCountsBySender[sender]++
	return true
}

// attributeToOverload returns one of hosts on which a counted drop remains to explain the loss of a packet.
func (p *packetChecker) attributeToOverload(hosts []int) (host int, isCounted bool) {
	p.overflowMutex.Lock()
	defer p.overflowMutex.Unlock()
	for _, host := range hosts {
		if p.overloadDropCounts[host] > 0 {
			p.overloadDropCounts[host]--
			return host, true
		}
	}
	return 0, false
}

func (p *packetChecker) checkOverflowShare() {
	counts := p.report.PacketCounts
	lostCount := counts[outcomeNames[outcomeLostToOverflow]]
	if allowedCount := lostCount + counts[outcomeNames[outcomeDelivered]]; float64(lostCount) > maxOverflowShare*float64(allowedCount) {
		p.results[CheckAllowedTraffic].addViolation("full socket buffers lost %d of %d allowed packets, expected at most %v%%",
			lostCount, allowedCount, 100*maxOverflowShare)
	}
}
