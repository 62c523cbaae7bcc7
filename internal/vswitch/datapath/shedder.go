package datapath

import "norvale.example/fabric/internal/vswitch/datapath/netio"

const (
	// Under overload, one source port gets at most 1/overloadShareCount of a batch.
	overloadShareCount = 8
	// A backlog is sustained once the worker has read sustainedPacketCount packets without emptying the socket.
	sustainedPacketCount = 1 << 15
	// shedderBucketCount is prime, so that regularly spaced port ids do not collide.
	shedderBucketCount = 251
)

// A shedder keeps one port's flood from filling a socket that all ports share,
// where the kernel would drop every port's packets alike. It discards the packets
// of the heaviest ports, which is far cheaper than forwarding them.
//
// It acts only if the socket overflows during a sustained backlog. A queue that
// filled while the process was descheduled is forwarded in full.
type shedder struct {
	backlogPacketCount int
	dropCount          uint32
	isOverloaded       bool
	// portQuota is 0 unless the current batch is shed.
	portQuota    uint16
	packetCounts [shedderBucketCount]uint16
}

// endBacklog starts a batch that has emptied the socket.
func (s *shedder) endBacklog() {
	s.backlogPacketCount, s.isOverloaded, s.portQuota = 0, false, 0
}

// continueBacklog starts a batch of packetCount packets that has left queue behind.
func (s *shedder) continueBacklog(packetCount int, queue netio.QueueState) {
	s.isOverloaded = s.isOverloaded || s.backlogPacketCount >= sustainedPacketCount && queue.DropCount != s.dropCount
	s.backlogPacketCount += packetCount
	s.dropCount, s.portQuota = queue.DropCount, 0
	if s.isOverloaded && queue.UsedBytes > queue.CapacityBytes/2 {
		s.portQuota = uint16(max(1, packetCount/overloadShareCount))
		clear(s.packetCounts[:])
	}
}

func (s *shedder) admit(sourcePortID uint64) bool {
	if s.portQuota == 0 {
		return true
	}
	packetCount := &s.packetCounts[sourcePortID%shedderBucketCount]
	*packetCount++
	return *packetCount <= s.portQuota
}
