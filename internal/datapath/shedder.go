package datapath

import "norvale.example/fabric/internal/netio"

const (
	// Under overload, one source port gets at most 1/overloadShareCount of a batch.
	overloadShareCount = 8
	// shedderBucketCount is prime, so that regularly spaced port ids do not collide.
	shedderBucketCount = 251
)

// A shedder keeps one port's flood from filling a socket that all ports share.
// A full socket drops every port's packets alike. Before that happens, the worker
// discards the packets of the heaviest ports, which is far cheaper than forwarding them.
type shedder struct {
	// portQuota is 0 unless the current batch is overloaded.
	portQuota    uint16
	packetCounts [shedderBucketCount]uint16
}

func isOverloaded(socket *netio.Socket) bool {
	queue := socket.GetQueueState()
	return queue.UsedBytes > queue.CapacityBytes/4*3
}

func (s *shedder) startBatch(isOverloaded bool, receiver *netio.Receiver) {
	s.portQuota = 0
	if !isOverloaded {
		return
	}
	datagramCount := 0
	for range receiver.Datagrams() {
		datagramCount++
	}
	s.portQuota = uint16(max(1, datagramCount/overloadShareCount))
	clear(s.packetCounts[:])
}

func (s *shedder) admit(sourcePortID uint64) bool {
	if s.portQuota == 0 {
		return true
	}
	packetCount := &s.packetCounts[sourcePortID%shedderBucketCount]
	*packetCount++
	return *packetCount <= s.portQuota
}
