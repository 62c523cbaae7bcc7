package synthetic

import (
	"encoding/binary"
	"slices"
)

const (
	etherTypeARP = 0x0806
	arpSize      = 28
	arpRequest   = 1
	arpReply     = 2
)

// AnswerPoll returns the reply of a guest that has every virtual IP, or nil unless data is a datagram with an ARP request.
func AnswerPoll(data []byte) []byte {
	if len(data) < prefixSize+ethernetHeaderSize+arpSize {
		return nil
	}
	frame, arp := data[prefixSize:], data[prefixSize+ethernetHeaderSize:]
	if binary.BigEndian.Uint16(frame[12:]) != etherTypeARP || binary.BigEndian.Uint16(arp[6:]) != arpRequest {
		return nil
	}
	portID, version, guestMAC, requesterMAC := data[:8], make([]byte, 8), frame[:6], frame[6:12]
	requester, requestedIP := arp[8:18], arp[24:28]
	return slices.Concat(portID, version, requesterMAC, guestMAC, frame[12:14], arp[:6], []byte{0, arpReply}, guestMAC, requestedIP, requester)
}
