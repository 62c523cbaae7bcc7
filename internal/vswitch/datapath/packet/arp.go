package packet

const (
	arpSize = 28
	// Hardware type Ethernet, protocol type IPv4, address lengths 6 and 4, operation.
	arpRequestPrefix = 0x0001_0800_06_04_0001
	arpReplyPrefix   = 0x0001_0800_06_04_0002
)

// An ARP message asks for the MAC of TargetIP, or tells TargetIP that of SenderIP.
type ARP struct {
	IsReply            bool
	SenderMAC          [6]byte
	SenderIP, TargetIP [4]byte
}

// ParseARP parses a frame for which Header.Parse returned ErrARP. It returns false for a malformed frame.
func ParseARP(frame []byte) (ARP, bool) {
	arp := frame[EthernetHeaderSize:]
	if len(arp) < arpSize || byteOrder.Uint64(arp) != arpRequestPrefix && byteOrder.Uint64(arp) != arpReplyPrefix {
		return ARP{}, false
	}
	return ARP{
		IsReply: byteOrder.Uint64(arp) == arpReplyPrefix, SenderMAC: [6]byte(arp[8:]), SenderIP: [4]byte(arp[14:]), TargetIP: [4]byte(arp[24:]),
	}, true
}

// AppendFrame appends a as a frame for targetMAC.
func (a ARP) AppendFrame(buffer []byte, targetMAC [6]byte) []byte {
	prefix := uint64(arpRequestPrefix)
	if a.IsReply {
		prefix = arpReplyPrefix
	}
	buffer = byteOrder.AppendUint64(appendEthernetHeader(buffer, a.SenderMAC, targetMAC, etherTypeARP), prefix)
	buffer = append(append(buffer, a.SenderMAC[:]...), a.SenderIP[:]...)
	return append(append(buffer, targetMAC[:]...), a.TargetIP[:]...)
}

// AppendReply appends the frame that answers the request a with targetMAC.
func (a ARP) AppendReply(buffer []byte, targetMAC [6]byte) []byte {
	return ARP{IsReply: true, SenderMAC: targetMAC, SenderIP: a.TargetIP, TargetIP: a.SenderIP}.AppendFrame(buffer, a.SenderMAC)
}
