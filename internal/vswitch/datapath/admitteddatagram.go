package datapath

import (
	"norvale.example/fabric/internal/vswitch/datapath/packet"
	"norvale.example/fabric/internal/vswitch/datapath/pathmtu"
)

// maxAdmittedSize fits the frames of the largest datagram at pathmtu.MinMTU. A guest chooses its fragment
// headers, so only this bounds how long its frames wait.
const maxAdmittedSize = 128 * pathmtu.MinMTU

type datagramKey struct {
	sourceIP, destinationIP [4]byte
	id                      uint16
	protocol                uint8
}

// An admittedDatagram is the last one of a source whose first fragment has passed a port limit in time. Its other
// fragments wait beyond scheduler.MaxDelay, because the loss of one would waste them all.
type admittedDatagram struct {
	key           datagramKey
	remainingSize int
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
		*d = admittedDatagram{key, maxAdmittedSize}
	case isFragment && key == d.key:
		d.remainingSize -= max(len(data), pathmtu.MinMTU)
	}
}

func (d *admittedDatagram) containsFrame(data []byte) bool {
	key, offset, isFragment := parseFragment(data)
	return isFragment && offset > 0 && key == d.key && len(data) <= d.remainingSize
}
