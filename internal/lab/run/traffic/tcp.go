package traffic

import (
	"net/netip"

	"norvale.example/fabric/internal/lab/cluster/synthetic"
)

// A TCP flow repeats its SYN until a SYN-ACK has been delivered to its source. Both ends then retransmit their
// first segment of data, which is within the window whatever was lost.
const initialSequence = 1000

func setTCPHeader(packet *synthetic.Packet, flags uint8) {
	packet.TCPFlags, packet.Sequence, packet.Acknowledgment = flags, initialSequence, 0
	if flags&synthetic.FlagSYN == 0 {
		packet.Sequence++
	}
	if flags&synthetic.FlagACK != 0 {
		packet.Acknowledgment = initialSequence + 1
	}
}

// A socketKey identifies one end of a TCP connection.
type socketKey struct {
	portID                uint64
	remoteIP              netip.Addr
	localPort, remotePort uint16
}

// getSenderKey returns the end that sends datagram.
func getSenderKey(datagram *synthetic.Datagram) socketKey {
	return socketKey{datagram.PortID, datagram.DestinationIP, datagram.SourcePort, datagram.DestinationPort}
}

// selectTCPFlags returns the flags of the next packet that the end of f sends.
func (driver *Driver) selectTCPFlags(f *recordedFlow, isEstablished *bool) uint8 {
	if !*isEstablished && f.datagram.Protocol == synthetic.TCP {
		key := getSenderKey(&f.datagram)
		_, *isEstablished = driver.acknowledgedSockets[key]
		delete(driver.acknowledgedSockets, key)
	}
	switch {
	case *isEstablished:
		return synthetic.FlagACK
	case f.isReply:
		return synthetic.FlagSYN | synthetic.FlagACK
	default:
		return synthetic.FlagSYN
	}
}
