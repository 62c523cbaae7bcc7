package datapath

import (
	"time"

	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/pathmtu"
	"norvale.example/fabric/internal/vswitch/datapath/scheduler"
)

// maxAdmittedSize fits the frames of the largest datagram at pathmtu.MinMTU. A guest chooses its fragment
// headers, so only this bounds how long its frames wait.
const maxAdmittedSize = 128 * pathmtu.MinMTU

// overdueDelay is added to the due time of a fragment that exceeds scheduler.MaxDelay, so that the frames of the limiter's
// other queues precede it, on any worker. It costs no rate, because it is below scheduler.BurstTime.
const overdueDelay = scheduler.BurstTime / 10

type datagramKey struct {
	sourceIP, destinationIP packet.Address
	id                      uint16
	protocol                uint8
}

// An admittedDatagram is the last one of a source whose first fragment has passed a port limit in time. Its other
// fragments wait beyond scheduler.MaxDelay, because the loss of one would waste them all.
type admittedDatagram struct {
	key           datagramKey
	remainingSize int
	// deadline is the latest due time of the next fragment. It is 0 until that one exceeds scheduler.MaxDelay.
	deadline time.Duration
}

func parseFragment(data []byte) (key datagramKey, offset int, isFragment bool) {
	var header packet.Header
	isFragment = header.Parse(data) == nil && header.IsFragment()
	return datagramKey{header.SourceIP, header.DestinationIP, header.FragmentID, header.Protocol}, header.FragmentOffset, isFragment
}

// recordFrame takes each frame that passes the limit.
func (d *admittedDatagram) recordFrame(data []byte) {
	switch key, offset, isFragment := parseFragment(data); {
	case isFragment && offset == 0:
		*d = admittedDatagram{key: key, remainingSize: maxAdmittedSize}
	case isFragment && key == d.key:
		d.remainingSize -= max(len(data), pathmtu.MinMTU)
		d.deadline = 0
	}
}

// extendWait reports whether a frame that exceeds scheduler.MaxDelay may wait for dueTime. It blocks its queue,
// so other queues may postpone its due time by at most another scheduler.MaxDelay.
func (d *admittedDatagram) extendWait(data []byte, dueTime time.Duration) bool {
	if !d.containsFrame(data) {
		return false
	}
	if d.deadline == 0 {
		d.deadline = dueTime + scheduler.MaxDelay
	}
	return dueTime <= d.deadline
}

func (d *admittedDatagram) containsFrame(data []byte) bool {
	key, offset, isFragment := parseFragment(data)
	return isFragment && offset > 0 && key == d.key && len(data) <= d.remainingSize
}
