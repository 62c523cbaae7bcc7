package packet

const (
	arpSize = 28
	// Hardware type Ethernet, protocol type IPv4, address lengths 6 and 4, operation.
	arpRequestPrefix = 0x0001_0800_06_04_0001
	arpReplyPrefix   = 0x0001_0800_06_04_0002
)

// An ARPRequest asks for the MAC of TargetIP.
type ARPRequest struct {
	SenderMAC          [6]byte
	SenderIP, TargetIP [4]byte
}

// ParseARPRequest parses a frame for which Header.Parse returned ErrARP.
// It returns false for replies and malformed frames.
func ParseARPRequest(frame []byte) (ARPRequest, bool) {
	arp := frame[EthernetHeaderSize:]
	if len(arp) < arpSize || byteOrder.Uint64(arp) != arpRequestPrefix {
		return ARPRequest{}, false
	}
	return ARPRequest{SenderMAC: [6]byte(arp[8:]), SenderIP: [4]byte(arp[14:]), TargetIP: [4]byte(arp[24:])}, true
}

// AppendReply appends the frame that answers r with targetMAC.
func (r *ARPRequest) AppendReply(buffer []byte, targetMAC [6]byte) []byte {
	buffer = appendEthernetHeader(buffer, targetMAC, r.SenderMAC, etherTypeARP)
	buffer = byteOrder.AppendUint64(buffer, arpReplyPrefix)
	buffer = append(append(buffer, targetMAC[:]...), r.TargetIP[:]...)
	return append(append(buffer, r.SenderMAC[:]...), r.SenderIP[:]...)
}
